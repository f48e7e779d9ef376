# A function renamed the cluster's directory and read its keys

**Found by** an independent tester (a model). In the namespace sandbox, one run renamed the directory above `credentials`. The next
read `token.key` under the new name.

**Cause.** Only the protected paths were mount points, so their ancestors could be renamed, and a later sandbox hid the old paths.

**Fix.** Every ancestor is a mount point in a second, covered view of the file system, so a rename fails with `EBUSY`. Mounts in
place were rejected, since a rename from `/tmp` into such a directory would fail with `EXDEV`.

**Still open.** A function can create its own user namespace, detach all mounts there and rename through an open descriptor.
Forbidding nested namespaces would close that, and break browsers and other programs with their own sandbox. The hole needs a node
whose user may write the directory above the cluster's.

**Tests.** `a_function_cannot_rename_an_ancestor_of_a_protected_path`. `a_nested_namespace_cannot_rename_an_ancestor_of_a_protected_path`
is expected to fail.

**Cost.** Each function process copies the mount table twice. Starting `true` under a reaper took a median of 15.1 ms instead of
14.7 ms (200 alternating runs, development build, load average 49).
