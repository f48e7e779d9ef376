# `load_dotenv()` read the project's `.env`

An independent tester (a model) ran `nearfield up` in a project with an unpinned `.env`. One version answered 30000, and after an edit 24000.

**Cause.** `nearfield-data` is in the project by default, so the project is an ancestor of the node's copy. python-dotenv searches the
ancestors of its caller's file, as Node.js does for `node_modules`.

**Fix.** If the copy and `directory` share an ancestor other than `/`, a namespace mounts the packages again at `/proc/fs/nearfield`, and the
function's directory, command and variables use that path. The startup module of `requirements` follows it, since a wheel may search too.
The function then finds what it would find on a node without the project. Landlock cannot mount, so it denies the hidden files of the shared
ancestors, and the search fails loudly. It still lets a search find other names there, because a function may open those by absolute paths.

| Option | Verdict |
|---|---|
| An empty `.env` above the copy | It stops one library. |
| Hide the project's hidden files in a namespace too | `load_dotenv("/app/.env")` would silently load nothing. |
| A mount point in `/tmp` | Any user could put a `.env` or a module above it. |
| A new root with an entry for the packages | Each top-level directory would become a mount, and renames between them would fail. |

None of those was built. The two mounts are included in [the measured cost](pinned-files-in-the-sandbox.md). Tracebacks show the new path, and
processes outside the sandbox cannot open it.

[Later changes](regressions-of-covered-originals.md) moved the mount out of `/proc`, and deny only `.env`.

**Test.** `a_search_above_the_copy_reads_no_file_of_the_project`.
