# A returning node ran a submission that no peer had seen

**Found by** an independent tester (a model). A node was cut off while it received a `submit`, and then its host went down. The router
failed over, and another node accepted the job. When the first node returned it ran the job, although that had been cancelled (5 of 5 jobs),
or had finished and been deleted (6 of 6).

**Cause.** The first node had synced a submission with an identifier of its own. Tombstones and cancellation records name identifiers, and
no other node knew that one. After a restart the copy looked like the last one of an accepted job.

**Fix.** The node that creates a submission writes the inputs at once, but the header only after a peer has synced a copy. A restart deletes
inputs without a header. The node acknowledges nothing as synced before that, so no acceptance rests on a copy that it could drop.

| Option | Why not |
|---|---|
| Mark the header as unaccepted | Clearing the mark needs a third sync before the reply. |
| A tombstone for the whole identity | It cannot tell an earlier submission from a later one, and would end accepted jobs. |

**Cost.** A first `submit` waits for two syncs in sequence instead of two at once. No format changed.

**Limit.** If the creator and the one peer that had synced its copy are both away until the job has ended, it still runs when they return.

**Test.** `copy_that_no_peer_has_synced_does_not_outlast_its_process`.
