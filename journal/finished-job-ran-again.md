# A returning node ran finished jobs again

**Found by** an independent tester (a model). A node was stopped with 20 pending jobs. They finished, 66,000 other jobs followed, and the
results were deleted or expired. The node ran all 20 again when it returned.

**Cause.** A finished job leaves a tombstone on its holders, which kept their last 65,536. With neither a tombstone nor an outcome, a loaded
copy cannot be told from the last copy of a pending job.

**Fix.** A second table of 65,536 retains the tombstones that a holder may have missed, and ordinary jobs do not evict them. Those are the
tombstones of copies that have lost a holder or come from the disk, and, when a holder's face closes, those that were sent to it in the last
30 s, at most 8,192. The highest bit of a tombstone's sequence number marks it on the disk, so earlier data reads as before.

| Option | Why not |
|---|---|
| Drop a copy that no live replica has | It [lost accepted jobs](submitted-jobs.md#copies-on-disk). |
| A cancellation record, which moves with the shard | It ends every copy, also one that a later `submit` has renewed. |

**Cost.** Up to twice as many tombstones in memory and on disk, and up to 8,192 small writes when a compute node disconnects.

**Still open.** Tombstones do not move with the shards. A finished job whose outcome is gone still runs again if every other holder has been
removed or has a new disk, or has retained 65,536 later tombstones, before the node returns.

**Tests.** `tombstone_that_a_holder_has_missed_outlasts_later_jobs`. `tombstone_of_a_finished_job_outlasts_the_disks_of_its_holders` is expected to fail.
