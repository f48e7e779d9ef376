# Accepted jobs starved after their node stopped

An independent tester (a model) ran a function on two of six nodes, and stopped one of the two. Eight of 14 accepted
high-priority jobs stayed `queued` for as long as low-priority calls kept the other node busy.

**Cause.** A holder that cannot run a job asked for a work-stealing offer. A node makes one only when its queue is
empty, so the job never entered a queue in which its priority would count.

**Fix.** The holder also sends `HolderQuery`, which any node that can run the function answers at once. The first to
answer gets a copy, and queues the job. Making offers depend on priority was rejected, because a job would still starve
behind calls of its own priority.

**Cost.** One more message to each peer for each attempt, behind a capability. The chosen node may be the busier one,
in which case work stealing moves the job again.

**Test.** `accepted_job_joins_the_queue_of_a_busy_node_if_no_holder_can_run_it` in the executor's tests.
