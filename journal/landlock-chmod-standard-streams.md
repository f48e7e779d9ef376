# `chmod /dev/stdout` changed nothing under Landlock

**Found by** an independent tester (a model). `chmod 600 /dev/stdout >file` succeeded and left the file's mode as it was.

**Cause.** [The reaper makes the call](landlock-chmod-evasion.md), and `/dev/stdin`, `/dev/stdout` and `/dev/stderr` named its own descriptors.

**Fix.** These three paths are resolved in the caller's `/proc` directory, like `/dev/fd`. [A later fix](landlock-chmod-path-resolution.md)
covers a function's own link to one of them.

**Test.** `changes_to_a_functions_own_files_behave_alike_in_both_mechanisms` has a call for each.
