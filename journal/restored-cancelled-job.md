# A cancelled job runs from restored disks (open)

**Found by** the developers (models), and reproduced by an independent tester (a model): submit a job, stop the cluster, copy every disk, start it, cancel the job, run `backup`,
put the copies back, and run `restore`. The job runs.

**Cause.** A cancellation is recorded on the compute nodes' disks, and the copies predate it.

**Why no node can prevent the run.** Take two histories that are equal until the copies are made. In the first, the disks are lost at once, and the cluster starts from
the copies, or simply restarts. In the second, the job is cancelled first. Every node starts from the same bytes and receives the same messages in both. In the first, the
job was accepted and must run without an operator, as after a power loss. So it also runs in the second, about 3 s after the start, and `restore` needs a running cluster.

| Option | Assessment |
|---|---|
| Hold loaded jobs until an operator releases them | After every power loss, accepted jobs would wait for a person. |
| Recognize a copy by its inode or change time | Block and volume snapshots keep both. |
| `restore` ends every job that the backup does not list | Loses accepted jobs: those after the backup, and those whose results were rolled back. |
| `backup` saves the cancellations, and `restore` applies them | Safe, but ends only jobs that are still queued by then, and that were cancelled before the backup. Devices cancel without the operator's log. Not built. |
| The same, with a start option that holds jobs until `restore` | Covers cancels before the backup if the operator remembers the option, and no later ones. Not built. |

For a cancel after the last backup no record survives anywhere, so no procedure can tell its job from an accepted one. If one node keeps its current disk, it sends its
records to the replicas.

**Test.** `cancelled_job_stays_cancelled_when_every_disk_is_rolled_back` in the executor's `redundancy.rs`, which is expected to fail.
