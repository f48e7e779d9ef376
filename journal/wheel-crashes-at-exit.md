# The portable wheel crashed a process that exited during a daemon thread's call

**Found by** an independent tester (a model): 35 of 40 such processes died of SIGSEGV, and a program's requests became `attempts-exhausted`.

**Cause.** CPython ends such a thread with `pthread_exit`, which unwinds with libgcc_s. Zig had linked LLVM's unwinder into the module,
and Rust's personality routine read one unwinder's state with the other's functions.

**Fix.** The wheel links libgcc_s, as `pip install ./python` does. The manylinux2014 policy allows it.

**Cost.** A host needs `libgcc_s.so.1`.

**Test.** `test_process_exits_while_a_daemon_thread_is_in_a_call`, which CI runs with that wheel.
