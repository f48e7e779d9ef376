# Secrets: copies in a directory that one sandbox exposes

**Problem.** Secrets belonged in the node's environment, which every function inherits. An independent tester (a model) read a database password from an
unrelated function. A rotation also needed a restart of the node.

**The constraint.** Both sandbox mechanisms attach to inodes. Careful tools rotate a file by renaming another over it, and Kubernetes swaps a
link `..data` to a new directory. Either gives the name a new inode.

| Option | Why not |
|---|---|
| A bind mount or a Landlock rule for each original | The mount keeps the old content or is detached, and a Landlock ruleset cannot be extended. The namespace could be repaired from outside, as for the binary, but Landlock would need a restart of the worker. |
| One subdirectory of originals for each function | Changes the interface, and two functions could not share a file without a copy or a link that leaves the subdirectory. |
| A memfd for each secret, and links to `/proc/self/fd/N` | Nothing reaches a disk, but a subprocess that closes descriptors loses it, and a rewrite is not atomic. |
| Copies in `/dev/shm` | Under Landlock, hiding a path denies new files in its ancestors, which would break every function's POSIX shared memory. |
| **Copies in the node's own directory** | Chosen. That directory is already hidden from every function, and the subdirectory that one function gets is never replaced. |

These were compared by reading the mechanisms' rules; only the last was built. Its cost is a plain copy on the data disk, with mode 600, which the docs state.

**Polling, not inotify.** A link can change at any step of the path, and a user has only 128 inotify instances. Each version with secrets reads them
twice a second on a blocking thread. Functions without the key have no such task.

**Two equal reads.** `echo new > file` first empties the file. One check in that instant would publish an empty password for half a second, and the resulting
error would be saved for a minute. So a change, including a deletion, is copied only when two consecutive checks agree.

**What is refused.** Without the sandbox nothing separates functions, so the cluster file may not have both. A secret that links to a file outside the directory
is readable there by every function. A pinned file is too, so a version may not pin a file of the directory, as `files = ["**"]` could.
