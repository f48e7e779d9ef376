# A function renamed the cluster's directory and read its keys

**Found by** an independent tester (a model). In the namespace sandbox, one run renamed the directory above `credentials`. The next
read `token.key` under the new name.

**Cause.** Only the protected paths were mount points, so their ancestors could be renamed, and a later sandbox hid the old paths.

**Fix.** Every ancestor is a mount point in a second, covered view of the file system, so a rename fails with `EBUSY`. Mounts in
place were rejected, since a rename from `/tmp` into such a directory would fail with `EXDEV`.

**Second fix.** A function could still create its own user and mount namespace, detach all mounts there and rename through an open
descriptor. The sandbox now sets `user.max_mnt_namespaces` to 0 in its user namespace, which binds the nested ones too. Other kinds of
namespace remain, and headless Chromium ran with its own sandbox in a function of an unprivileged node. Refusing only `pivot_root`
would stop the same programs, and depend on there being no other way to a namespace without the mounts.

Programs that need a mount namespace, such as bubblewrap and rootless containers, now need `compute.sandbox = false`, as under Landlock.

**Still open.** With a read-only `/proc/sys` the limit cannot be set. Falling back to Landlock there would deny files to functions that
work today.

**Tests.** `a_function_cannot_rename_an_ancestor_of_a_protected_path`, `a_nested_namespace_cannot_rename_an_ancestor_of_a_protected_path`
and `a_function_can_create_the_namespaces_of_a_browsers_sandbox`. `a_nested_namespace_cannot_rename_an_ancestor_if_proc_sys_is_read_only` is
expected to fail.

**Cost.** Each function process copies the mount table twice. Starting `true` under a reaper took a median of 15.1 ms instead of
14.7 ms (200 alternating runs, development build, load average 49).

**Closed in 0.7.0.** A namespace that cannot set the limit now fails, so the probe selects Landlock. So does one whose second view lacks an
ancestor, as below an unbindable mount, which used to be skipped in the same way. Functions on such hosts get Landlock's restrictions on new
files beside the cluster's directory. That is a smaller cost than readable keys. The test is `a_function_reaches_no_key_if_proc_sys_is_read_only`.
