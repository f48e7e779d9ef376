# Two more runs after a cancel

Both were known without a test. Each now has one in `job_records.rs`, which failed before its fix.

## A cancelled call of a failed job

A cancel that found no pending job stored the state `Cancelled`, from which [a start restores its fence](fences-after-a-restart.md). A failed
job keeps its error, so it stored nothing there, and a repeated detached call ran after all three replicas had restarted.

Replacing the error would lose a job's answer. The record now has the time of such a cancel beside its state. A finished job therefore also stays `Finished`,
and no longer takes an entry in a backup's list of cancelled jobs.

## A submit that had timed out

The simulator had once shown a submit at a paused node that ran after another device had submitted and cancelled the same job. That seed no longer
reproduced it, nor did 4,000 seeds of a nearby commit, so the cause comes from reading and from the new test.

A device may cancel only its own work, so a fence spares the detached calls of other devices. A submitter counted as one from its arrival, although
nothing had accepted its job, and its run started without a confirmation. Now only a call with `detach` is spared. A submitter must confirm that it still waits, and a replica
restarts a job that the register has as pending.

## Found on the way, and not fixed

One of those 4,000 seeds failed otherwise. An evicted executor that could not save its outcome answered a cancel with "the request has finished", then exited, and
the job ran again. Nothing was reported as cancelled, and the rerun is that of any crash before a save. An exact reply must wait for the save. The first round has 100 to 300 ms,
so deferring the executor's answer would turn slow saves into `unavailable`, and the lookup round ends as soon as it attaches to a holder.
`cancel_reports_a_job_as_finished_only_once_its_outcome_is_saved` is expected to fail.
