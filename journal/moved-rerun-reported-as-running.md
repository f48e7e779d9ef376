# A lookup said `running` for a rerun that had not started

**Found by** an independent tester (a model). After the compute processes had crashed with 12 long jobs, `lookup` said `running` for 3 to 8 of the 9
that waited for another rerun, for as long as they waited.

**Cause.** A node reported every job that it had handed off as running. That was nearly true while only idle workers received jobs, but the receiver of a
rerun may now defer it for a whole run.

**Fix.** It reports such a job as queued. A query already follows the hand-off, and the receiver's `running` outranks that answer.

**Cost.** A job that runs on a silent receiver is reported as queued.

**Tests.** `moved_rerun_is_reported_as_running_only_once_it_has_started`, and for jobs after a crash of the nodes
`lookup_reports_a_handed_off_rerun_as_running_only_once_it_has_started`.
