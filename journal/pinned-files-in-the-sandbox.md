# A version ran its originals

Independent testers (models) found that `python /app`, `node /app`, `java -cp /app`, `env -C /app`, a shell variable and the `.pth` file of
an editable install all reached the originals. After an edit, 10 of 10 results of version 1 came from the new code, and after a
rollback 30 of 30 did. They were saved.

**Cause.** Pinning predicted from the text of `command` which paths a process would open. A `.pth` file, or a path in the function's own
code, is in no such text.

**Fix.** When a node installs a version, it lists the paths of the originals (`nearfield-package/src/redirections.rs`). A namespace
mounts the copy on each, and Landlock denies reading them. The reaper's guard mounts a copy again when an editor's rename has detached it.
It now stays in the function's user namespace, so that it needs no `fork` for that.

- A subdirectory takes one mount, unless it has entries that `files` does not match, such as live data or a virtual environment. One mount
  also hides the modules that a later version has added, and no rename inside can detach it.
- A pinned link is covered by a link. Mounting on its target would cover another release's files once the link has been switched.
- `__pycache__` is hidden, since Python never opens a source whose bytecode seems current.

| Option | Verdict |
|---|---|
| Another rule on the command's text | It cannot see a `.pth` file. |
| Hide `directory` | It holds the virtual environment, the cluster's data and logs, which the manual allows. Not built. |
| A private directory in its place, with a mount for each entry | No rename could detach those. But a function could not create a log there. Not built. |
| Landlock rules in the namespace too | No window, but new files in `/tmp` or the home directory would be unreadable on every host. Not built. |
| An overlay whose upper layer is `directory` | It needs a work directory on that file system, and Linux leaves changes below an overlay undefined. Not built. |
| Replace the workers, and discard their running requests, at each rename | Every save in an editor would rerun long jobs of functions that never use such a path. Not built. |
| **Mount on each original, and again after a rename** | Chosen |

**What remains.** Linux detaches a mount when another namespace replaces its mount point, and notifies only afterwards. Until the guard has
run, a file that has its own mount shows the new bytes (`a_replaced_original_is_covered_before_the_guard_reacts`). A worker that read
such a file by its original path 200 times a second, on a host at load 45, gave 16 wrong results during 144 renames. A faster guard cannot close that: the
kernel detaches the mount before it moves the name.

The refusals on a command's text stay. `compute.sandbox = false` has nothing else, and they also catch at deployment a command that would fail on
nodes without the originals. A command that names a directory with files and pins nothing is refused too, because there is no copy to mount.

**Cost.** Starting `/bin/true` under a reaper, in ms. These are the medians of three rounds of 40 alternating starts, with the test
profile, on four cores of a host at load 60. A node without the originals mounts nothing.

| Pinned files | Namespace | Landlock |
|---|---|---|
| No redirections | 12.7, 17.0, 15.1 | 12.5, 11.5, 13.4 |
| 3 | 12.8, 17.7, 16.8 | 12.4, 11.1, 12.8 |
| 5,000 in a subdirectory | 12.2, 16.6, 13.7 | 12.0, 10.5, 13.9 |
| 5,000 directly in `directory` | 103, 131, 112 | 41, 42, 43 |

Under Landlock, a function that used an original's path now fails, and a running one cannot read the files that appear beside an original.
That broke programs, so Landlock [now denies only edited originals](unedited-originals-under-landlock.md).

**Tests.** `crates/nearfield/tests/functions/originals.rs` makes five kinds of edit under both mechanisms, with programs and with a running worker.
