# A cancelled job runs from restored disks (open for cancels after the last backup)

**Found by** the developers (models), and reproduced by an independent tester (a model): submit a job, stop the cluster, copy every disk, start it, cancel the job, run `backup`,
put the copies back, and run `restore`. The job runs.

**Cause.** A cancellation is recorded on the compute nodes' disks, and the copies predate it.

**Why the disks alone cannot prevent the run.** Take two histories that are equal until the copies are made. In the first, the disks are lost at once, and the cluster starts from
the copies, or simply restarts. In the second, the job is cancelled first. Every node starts from the same bytes and receives the same messages in both. In the first, the
job was accepted and must run without an operator, as after a power loss. So it also runs in the second, about 3 s after the start, and `restore` needs a running cluster.

| Option | Assessment |
|---|---|
| Hold loaded jobs until an operator releases them | After every power loss, accepted jobs would wait for a person. |
| Recognize a copy by its inode or change time | Block and volume snapshots keep both. |
| `restore` ends every job that the backup does not list | Loses accepted jobs: those after the backup, and those whose results were rolled back. |
| `backup` saves the cancellations, and `restore` applies them | Safe, but ends only jobs that are still queued by then, and that were cancelled before the backup. Devices cancel without the operator's log. Built. |
| The same, and nodes read the records from a file outside their disks at their start | Covers every cancel before the backup. Built. |
| `restore` sends them before the controllers start | Until then, a node with credentials admits no caller. |
| The same, with a start option that holds jobs until `restore` | Covers cancels before the backup if the operator remembers the option, and no later ones. Not built. |

**Fix.** `backup` collects the cancellation records, and saves them in the backup and in `cancelled-jobs-v1.txt`. A compute node applies that file as
soon as it has registered, and `restore` sends the records to running nodes. Records name submissions, so a later `submit` of the same request is not affected.

**Cost.** The backup's index has a further field, which earlier releases ignore, of up to 13 MB. `backup` waits up to 10 s for a silent compute node. On separate
machines the operator must copy the file. Nodes of earlier releases list no cancellations.

**Still open.** For a cancel after the last backup no record survives anywhere, so no procedure can tell its job from an accepted one. If one node keeps its current disk, it sends its
records to the replicas.

**Tests.** `job_that_was_cancelled_before_a_backup_stays_cancelled_on_older_disks` in `calls/submissions.rs` shows the fix. The open case is `cancelled_job_stays_cancelled_when_every_disk_is_rolled_back` in the executor's `redundancy.rs`, which is expected to fail.
