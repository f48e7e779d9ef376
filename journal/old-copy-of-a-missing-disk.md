# An old copy counted as a missing disk whose generation was unknown

**Found by** an independent tester (a model), who confirmed the open case of [an earlier fix](one-accepted-disk.md).

**Symptom.** Release 0.5.0 had listed two disks as missing. After the upgrade one node started with an old copy, the operator gave up only
the other, and 4 of 4 saved results were computed again.

**Cause.** Without a recorded generation, the map took the last one before the disk's first use, which finds only an empty disk. It ignored
later ones because `bootstrap --recover` advances a node's generation by 1,000, to one that no disk has.

A test of the same mistake after `bootstrap --recover` showed a wider hole. That advance also overwrote the node's last real generation, so
no disk was ever found to lack it. Two replicas that started with old copies during a recovery opened their shard without the results.

**Fix.** The recovery keeps the last real generation. A missing disk without a record must have the node's latest absent generation, not
counting those that a recovery has skipped to.

**Cost.** After a recovery, a shard with two old disks waits for the previous ones or for `node accept-disk`, as it does without a recovery.

**Tests.** `old_copy_does_not_replace_a_missing_disk_of_an_unknown_generation` and
`two_old_disks_wait_for_the_previous_ones_after_a_recovery_of_the_map`. Both ran a saved request again without the fix.
