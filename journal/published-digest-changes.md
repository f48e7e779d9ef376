# A log file changes a version's digest, and loses its results and jobs

**Found by** an independent tester (a model), on release 0.7.0. Release 0.6.0 does not have it.

**Symptom.** An installed version pinned no file, and its `command` named a log. After the log had appeared, one node restarted. All 20 saved
results were computed again, and all 10 accepted jobs became `not-found`. An upgrade from 0.5.0 did the same to a version whose script was behind a link.

**Cause.** One node's proposal could replace a published version that had no files, so that code could be installed after the first start.
That was harmless until [keys began to include the digest](qualified-versions.md). The rule that ignores logs applied only to versions
with 1 to 63 files and no `files` key, and it also took a late script for a log.

**Fix.** The replacement is deleted, in the controller and in the node. The rule for logs now covers any number of files, with or without
`files`, and under `nearfield up`. It no longer covers scripts: a version that lacks one serves only its saved outcomes. So that code can still be
installed after the first start, a node proposes no version whose script is missing.

| Option | Why not |
|---|---|
| Require a majority for the replacement | The second restart would lose the same results. |
| Keep the old keys for the new digest | Two codes would share a key. |

A first version also took the value of `--log=FILE` for a script, if it had a script's extension or followed a word such as `node`. A second tester found that, and
such a value is now always data. An output with a script's extension that is an argument of its own still stops its version.

**Cost.** A data file that `command` names, and that is installed after the version was pinned, is no longer added to it.

**Tests.** `a_version_without_files_keeps_its_digest` in the membership tests, and `late_files.rs` in the package's. The simulator compares the digests
at every commit. Its nodes do not change their files, so it does not find this trigger by itself.
