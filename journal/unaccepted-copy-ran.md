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

**Test.** `copy_that_no_peer_has_synced_does_not_outlast_its_process`.

## Still open

An independent tester (a model) found two ways in which a cancelled job still runs. In both, a returning disk has a submission whose
identifier no other node knows, and `review_loaded_copies` counts the cancel's fence as earlier than that submission.

| Case | Trigger | Measured |
|---|---|---|
| Host outage | The creator and the one peer that has synced its copy are both away until the job has ended. One fault suffices if they share a host or zone and the creator is no replica, as with a function that has `nodes`. | 6 of 6 such jobs ran. Release 0.5.0 has the bug too. |
| Upgrade | A node of 0.5.0, which writes the header at once, is cut off, receives the `submit` and crashes. It returns with this release. | 7 of 8 jobs ran, and 0 of 4 if it returned with 0.5.0. The fix above caused this. |

No fix was attempted. The former rule, that any higher fence removes a loaded copy that no peer has,
[lost accepted jobs](old-cancel-dropped-later-job.md). It would lose them for headers of 0.5.0 too, so it does not come back.

`cancellation_ends_a_submission_that_only_a_failed_host_has` is expected to fail. The upgrade has no test of its own: it reaches the same
state, a loaded header that no peer knows.
