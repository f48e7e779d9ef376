# A signal failed a function's `chmod` under Landlock

**Found by** an independent tester (a model). A Python worker with a SIGCHLD handler saved `InterruptedError` for up to 4 of 60 requests.

**Cause.** The call waits for the reaper in a seccomp notification, which a handler without `SA_RESTART` interrupts.

**Fix.** `InterruptedError` is transient in the Python worker, so it is not saved.

**Still open.** The call still fails, and a program that then exits with 1 saves that. `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` protects
only the time after the reaper has received the call, so it was not added.

**Tests.** `test_an_interrupted_call_and_an_unopened_database_are_transient`. `a_signal_does_not_interrupt_chmod_under_landlock` is expected to fail.
