# Files were missing from a version unnoticed

Independent testers (models) found two cases. With `files = ["calibration"]`, an array's `.zattrs` was left out, so its scale factor was
ignored, and an edit to it gave no new version. A script with an optional `threshold.json` that `files` did not list answered 0.5
in the cluster and 0.9 by itself.

## Hidden files of a listed directory

**Cause.** The walk of a named directory skipped hidden entries, as wildcards do.

**Fix.** A new version is refused until each such file is pinned or excluded. Pinning them unasked would change the digest of every installed
version that has one, make nodes of two releases disagree during an upgrade, and send `.env` files to every node. The files of Git, editors
and caches are exempt, since an open editor would otherwise stop `nearfield up`.

## Files that were never listed

The first attempt made them fail loudly, with an unreadable placeholder for each in a copy. Four programs ran there without capabilities:

| Program | Outcome |
|---|---|
| Reads `threshold.json` if it exists | `PermissionError`, as intended |
| Reads `rules/*.json`, of which one is omitted on purpose | `PermissionError`, although it follows the manual |
| `load_dotenv()`, with a developer's `.env` that is not meant to be deployed | `PermissionError`, likewise |
| `configparser`, which skips what it cannot open | Silently read nothing, as before |

The placeholders would also be part of the version. Either each new log or note in the directory would change the digest, or one version
would behave differently by the day of its deployment. So `deploy` and `up` name what they omit instead, until it is pinned or excluded. The
function's result is unchanged.

**Cost.** A scan walks the listed directories twice, which was not measured.

**Tests.** `crates/nearfield-package/tests/files/omissions.rs`.
