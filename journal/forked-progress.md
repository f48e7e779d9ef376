# A forked child's progress line inside a result

**Found by** an independent tester (a model). A handler's `multiprocessing` solvers reported progress while its 4 MiB result was being
written. 19 of 20 saved results contained a progress line, and lacked their tail.

**Cause.** A thread lock guarded the worker's socket, and a forked child has its own copy of that lock and of the pending requests.

**Fix.** Senders also take a POSIX record lock on the socket, which the kernel releases if they die. A reply count in shared memory tells a
child that its request has been answered. Dropping children's reports would have been simpler, but would stall functions with
`progress = "reported"` that rely on them. Two siblings are fixed too: a child that left the handler, as by an exception, answered the
request in its parent's place, and a report from a signal handler deadlocked on the lock.

**Cost.** Three more system calls for each reply: 47 to 50 µs of worker CPU per request, against 43 to 50 (three alternating runs of
10,000, on a busy machine).

**Tests.** `test_a_forked_child_reports_progress_only_before_the_result`, `test_a_forked_child_cannot_answer_the_request` and
`test_a_signal_handler_may_report_progress_while_the_result_is_sent` fail on 0.5.0.
