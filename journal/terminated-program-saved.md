# A terminated reaper became the function's saved error

An independent tester (a model) sent SIGTERM to a program and its reaper, as signalling by name does. All 6 requests kept
"the program exited with code 1" for ever.

**Cause.** The reaper exited with 1 after any SIGTERM and any error of its own, and the node took that for the program's
code. A failed read of stdout, a wrapper's code 143, and code 127 for an interpreter that one host lacks were saved too. A
failed write to stdin was ignored, and a reaper without descriptors failed the function's `setsid`.

**Fix.** The reaper exits only with the command's code or a start failure, and otherwise dies by SIGKILL, also after a
panic. Pipe errors are crashes, as are a shell's codes for the signals that an operator or a host may cause. Codes 126 and
127 are transient.

**Alternatives.** As a crash, 127 would use up the request's attempts on the faulty host. As a start failure, it could
repeat a script's earlier side effects on every node.

**Cost.** A program that chooses one of these codes itself no longer has its error saved. A mistyped command in a script
gives `unavailable`, with the shell's message.

**Tests.** `a_status_that_the_program_did_not_choose_is_a_crash` and `exit_codes_mark_transient_errors_and_crashes`. No test
injects a pipe error or a panic.
