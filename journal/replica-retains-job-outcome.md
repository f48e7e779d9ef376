# A replica retains the outcome of a pending job

**Problem.** A job's outcome and its end are two writes. If every node that waits for the outcome crashes between them, and the outcome expires or is
deleted or reset before a replica takes the job over, the job looks as if it had never run. The [first fix](job-register.md) made the outcome name the
job's generation. Three expected failures showed that an executor often cannot know it: a submit joins on another node, is accepted after the run, or joins
a plain call. That fix also read each outcome at its removal, which rules out dropping results by the file.

**Change.** The replica decides, since the two quorums intersect. When it has a pending job and a live outcome together, it copies the outcome's header
into its index of pending jobs, and ends the job when that header's lifetime ends or a reset supersedes it. An outcome's write costs one hash lookup, and its
removal nothing. The outcome's header and the executor's save path no longer know of jobs.

**What makes it safe.** A replica that has missed a reset, a deletion or an expiry has an old outcome that looks live, beside a job that was submitted
since. Ending that job would lose it. So the replies to a submit's prepare report what each replica has removed, and the record keeps the maximum.

| Option | Why not |
|---|---|
| End the job when a replica stores the outcome | One replica would spread the end of a job whose outcome was never saved. |
| End it only if two replicas have had both | That needs no horizon, but the two quorums may share only one replica. |
| Compare the dates of job and outcome | They are whole seconds, and an outcome is dated before it is saved, so it can predate a job that it answers. |
| Let a reset end the job first, and compare only map versions and ages | A replica that has missed the reset would still end a later job when the old error expires. |
| Take the horizon from the reservations | They are no votes: a node that is still copying the shard answers too. |
| Keep the header in the job's record, under a higher ballot | It would spread by itself, but rewrites up to 32 KiB of inputs at each completion, and makes reads disagree. |
| Retain an outcome that has already ended | A disk that returns with an unsaved, expired error would fail a later job with it. |

**Found on the way.**

- A reader that had seen the pending record could store it again over a replica's end. A generation now stays ended on that replica.
- That end has the ballot which follows the pending record's, and the coordinator's next incarnation can create the same one. The replica would have
  acknowledged such a submit without storing it. It now refuses.
- A job that an upgrade has converted has no horizon, and its disks may disagree about old resets. Its first read stores one.

**Limit.** Some replica must have had both, and be heard. If the job is on two replicas and the outcome on another two, because catch-up has not run in
the second since, and the one that they share fails as well, the other two have no evidence. Closing that needs a trace of every removed outcome.

**Tests.** `model/job_outcomes.rs` tries 720 orders for each kind of removal. The simulator's `jobs` suite crashes the executor at the outcome's second copy
and deletes the outcome. Speed was not measured.

## A restart erased the retained outcome

An independent reviewer (a model) found this by reading. A start updates every key that has a claim record before the
first map is known. If the job's end had been prepared, the replica then cannot show that the outcome follows the job's horizon, and drops it.

Keeping it whenever the map is behind was rejected. A repeated submit can rewrite the same generation with a newer horizon, and a kept outcome would then end an
accepted job. So the retained outcome records its horizon, and a start keeps it for the same generation and horizon.
`removed_outcome_ends_a_job_whose_replicas_restart_during_its_end` failed before that change. The model check has no such restart.
