# A delayed copy stayed pending for 30 s

**Found by** `random_faults_break_no_promise_and_the_cluster_recovers`, in one run: 30 s after the last fault, a node still had one job, which was neither
queued nor running. The status does not name a job's phase, so the cause comes from reading, and directed tests reproduce it.

**Cause.** A [delayed copy](answered-call-ran-again.md) waits up to 30 s for a confirmation, and reports progress meanwhile. If its call had failed on another
path, no lookup ended it. The router, device or node that no longer had the call ignored each check, and the progress kept the entries between them pending.

**Fix.** Each of the three answers such a check with the withdrawal that callers already send. The node then drops the job at its next sweep.
A withdrawal starts no further check, or the two would alternate without a pause.

A shorter timeout was rejected: it would fail calls whose confirmation is queued on a slow link, and routers would repeat the wait on other nodes.

**Cost.** One message for a check that used to have no answer. A library before 0.7.1 still ignores the check, so its copy stays until its deadline, the end of
its connection or the 30 s.

**Tests.** `delayed_handoff_that_its_sender_has_ended_leaves_the_table`, `router_withdraws_a_checked_interest_whose_entry_has_ended` and
`withdraws_a_checked_call_that_has_ended`.
