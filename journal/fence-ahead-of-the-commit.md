# A fence arrived ahead of its cutoff

**Found by** a kill test on real processes: after 1 of 135 successful cancels, an earlier call restarted the work 42 ms after the reply.

**Cause.** The node that stops a run sends its fence to the job's donor at once, but the other nodes learned their
[cutoffs](cancel-during-failover.md) only from the commit. A node that asked the replicas in between concluded that the fence had no cutoff, and
then took any pending call for a later one. Release 0.6.0 has the same code, with the commit directly after the stop; the kill test passed on it (276 successful
cancels). The [job register](job-register.md) put two syncs between them. That this interleaving caused the one failure is inferred, not traced.

**First fix.** The commit discarded that conclusion. This missed a query that was still in flight: its answers preceded the commit, and its
timeout followed it. A sweep of the executor's failure, the syncs' delay and the confirmation's delay showed a second run after a successful cancel in 6 of 112 schedules.
All six had a node that missed the first round, and a paused replica.

**Fix.** A fence is sent with the lock times that its cancellation has named, and so is a query for the cutoff. A named node thus knows the cutoff
whichever message arrives first. The first round names a quorum of replicas, so every quorum of answers has one, unless replicas have restarted
or changed. The first fix is deleted, and no schedule has a second run.

| Rejected | Why |
|---|---|
| The commit also restarts a query in flight | The commit can reach the asking node before it reaches the replicas. |
| A locked replica answers "not yet" | Locks end after 3 s, and a confirmation may take 30 s. |
| No fence before the commit | The coordinator may fail after the stop. |

**Cost.** Each stored or sent fence has 16 bytes more for each named node and job, and a node stores up to 65,536 fences. Not measured.

**Tests.** `earlier_call_starts_no_run_whenever_the_executor_fails_after_the_stop` and
`earlier_call_that_arrives_between_the_stop_and_the_commit_starts_no_run` in the executor's `cutoffs.rs`.
