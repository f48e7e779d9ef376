# `memory_bytes` counted a subprocess's parent twice

**Found by** an independent tester (a model). A worker of 309 MB with a limit of 500 MB called `subprocess.run` in a loop, and was killed for "618 MB" one to
three times a minute. One request got `attempts-exhausted`.

**Cause.** Between `vfork` and `exec` a child has its parent's address space, and both report all of it as their proportional share.

**Fix.** A process that has not called `exec` is skipped if its resident and virtual sizes equal its parent's, read just before and after. A real fork differs,
since it starts without its parent's pages of files. `kcmp` would be exact, but Docker's default profile forbids it.

A real fork had a similar race, found by reading: if it exited or called `exec` after its measurement, its share counted again for the parent. Each
measurement is now limited to the process's resident set at the end of the sample.

**Test.** `a_child_counts_nothing_between_vfork_and_exec` holds such a child in the `open` of a named pipe.
