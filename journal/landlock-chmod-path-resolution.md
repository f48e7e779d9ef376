# Under Landlock, `chmod` failed beyond `PATH_MAX` and missed its target through a link

**Found by** a model, in an earlier review of [the reaper's check](landlock-chmod-evasion.md).

**Cause.** The reaper put `/proc/PID/cwd` before the caller's path, which could make it too long, and it could not read the name of
a file that lies deeper than `PATH_MAX`. It replaced `/proc/self` and `/dev/stdout` only at the start of a path, so a link to
them named the reaper's own descriptor.

**Fix.** The reaper resolves a path one component at a time, and takes `self` in `/proc` for the caller. A file whose name exceeds
`PATH_MAX` counts as unprotected: a node creates none, and a function cannot move a protected file.

**Cost.** Two more system calls for each component. That was not measured.

**Still open.** The kernel closes `/proc/PID/mem`, `cwd` and `fd` of a non-dumpable process to a reaper without capabilities. Letting
the call continue unchecked would give every function a way around the check, and ignoring `PR_SET_DUMPABLE` would expose
the memory that the process wants to protect. [`EINTR`](landlock-chmod-interrupted.md) also remains.

**Tests.** `changes_to_a_functions_own_files_behave_alike_in_both_mechanisms` has 17 more calls.
`a_non_dumpable_process_can_call_chmod_under_landlock` is expected to fail.
