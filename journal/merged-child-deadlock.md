# Nested calls deadlocked when a device had made the same call

**Found by** an independent tester (a model).

**Symptom.** Parents held every slot until their deadlines while nothing ran: 16 of 16 calls when a device called the callee with a higher
priority, and all 12 callers with two slots and hand-offs.

**Cause.** A job had the rank of its highest caller, which hid a child of lower priority. And a node sent a job's options only once, with
the hand-off.

**Fix.** A job is a child if any caller is, and takes a new ticket when it becomes one. A node passes changed options on to the node
that has the job, as routers do. Releases up to 0.5.0 ignore that message.

**Cost.** One message for each call that merges with a handed-off job.

**Test.** `child_runs_although_it_merges_with_a_direct_call_of_higher_priority` and
`child_runs_although_it_merges_with_a_job_that_another_node_has_queued`.
