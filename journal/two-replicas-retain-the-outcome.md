# Two replicas retain the outcome of a pending job

**Problem.** A replica that has [both a job and its outcome](replica-retains-job-outcome.md) ends the job when the outcome is removed. The
quorums of the two records may share only one replica. If that one failed too, the other two ran a job again whose result a device had seen.

**Change.** A vote for either record says whether its replica has both, and for which generation. Only two equal votes make a record
saved. The record that reaches the shared replica last has that mark in its vote there, so it waits until a second replica has both. Any
quorum then has one of those two. A replica whose map is older than the job's horizon cannot tell whether the two belong together, and its vote
equals no other. It used to drop the outcome then, and did not look again when the map arrived.

**Cost.** Of three votes for one generation, two are equal, so without a fault a race costs at most the wait for the third. Beside a failed
replica, a record waits for the round's repetition after 50 ms, or for catch-up, about 1 s, if one of the two has missed the other record. A replica with an older
map delays the record until the map arrives, unless the other two agree. A request without a job pays two lookups in a hash table for each vote, and no byte.
Speed was not measured.

| Option | Why not |
|---|---|
| Keep each removed outcome until a poll of a peer has brought any missing job | It ties the dropping of files to catch-up. It also ends a job with an outcome that was never saved, which loses that job. |
| Wait for the third replica before a job runs, if a removal may have happened | An error lives for 60 s, so every job that has queued for longer would stop with one replica. |
| Send the job with the outcome's store | The executor of a plain call does not know that a submit has joined it. |
| A field of its own in every reply | One more byte for each request. It also redrew the simulated threefold overload, whose seed 7 then kept a backlog: 45% of the highest rate instead of 80%. That relapse involves no job, and was not examined. |

**What no system can decide.** Suppose that the job is on replicas 1 and 2, that the executor has sent its outcome to 0 and 1 and crashed, that the outcome is
deleted, and that 1 fails. Replicas 0 and 2 have the same state whether or not the store had reached 1. If it had not, nothing was
saved, and the job must run. So it runs in both histories. The change makes sure that no device has had that outcome, which makes this a
crash before the save. The earlier expected failure built exactly this state and demanded no run. Two tests replace it: a delivered outcome ends the job, and in
this state no reply has been sent and the job is not lost.

**Tests.** `every_quorum_ends_a_saved_job_whose_saved_outcome_is_removed` combines every order of the two stores on three replicas, each with or without the latest
map, for each kind of removal. It and `job_whose_outcome_was_delivered_does_not_run_again_when_one_replica_fails` fail without the rule `QuorumRetainsOutcome`.

Of 3,000 further seeds each, none of the suite `cancellations` failed, and two of `jobs`. Seed 3014 is [a cancel's early refusal](runs-after-a-cancel.md#found-on-the-way-and-not-fixed).
Seed 2840 fails with and without the rule. Its scenario crashes all three replicas 0.2 ms after the outcome has reached the second, before that one has
acknowledged it, and expects no rerun. Nothing had been saved, so the scenario appears to be wrong: it counts copies that are not synced. It was not changed.
