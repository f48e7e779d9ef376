# A program's truncated output was saved

An independent tester (a model) ran a script that logs with `exec > >(tee FILE)`. In 8 of 200 requests, only part of its
output was saved as the result.

**Cause.** The reaper killed all descendants as soon as the program exited, `tee` among them. The node took the resulting
end of file for the end of the result.

**Fix.** The reaper gives up its own write end of stdout, and after exit code 0 polls a read end until no writer is left.
After 5 s it kills the writers and reports a crash. Pauses, and time in which the node has output to read, do not count.

**Alternatives.** An idle daemon cannot be told from a slow writer, so succeeding after the timeout could still truncate.
Waiting for `max_runtime` would hold a slot for minutes and save an error that does not name the cause.

**Cost.** A program that leaves a daemon with its stdout used to succeed. It now fails, with a message that says what to
change.

**Tests.** `a_result_includes_what_descendants_write_after_the_program_exits` and `killing_a_writer_of_stdout_is_a_crash`.
