# A function could evade the check of `chmod` under Landlock

**Found by** a developer (a model), when the check was designed. A link to `/proc/self/fd/N` changed the mode of a protected
file, and so did the 32-bit system call. A link that changes after the check, and io_uring, were open by reading.

**Cause.** The reaper checked a path, and then let the kernel resolve it again. Its filter ignored the architecture.

**Fix.** The reaper opens the target, checks that descriptor, and makes the change itself, without effective capabilities. Its
own filter lets a call pass that has a random key as its sixth argument. A call that the reaper cannot read now fails.
io_uring, `setxattrat`, `removexattrat`, the x32 ABI and the 32-bit forms of the checked calls fail with `ENOSYS`.

**Cost.** Only under Landlock: no io_uring, and no `chmod` in a 32-bit program or in a process whose memory its reaper may not
read, as with Yama's `ptrace_scope` 2 on a node that is not root. A link to `/proc/self` names the reaper. Speed was not measured,
and only x86-64 was run.

**Tests.** `a_function_cannot_evade_the_check_of_chmod_under_landlock` replaces the expected failure.
`changes_to_a_functions_own_files_behave_alike_in_both_mechanisms` compares 18 calls with the kernel's own handling.
