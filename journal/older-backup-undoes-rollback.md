# An older backup undid the activations of a newer one

**Found by** an independent tester (a model), by reading.

**Symptom.** A backup was restored, the operator rolled a function back, and made a second backup. After another loss, `restore` of the second
and then of the first activated the abandoned version again.

**Cause.** `restore` [ordered backups](repeated-restore.md) by cluster ID and map version. A backup of a restored cluster has another ID, or
version numbers that were used again.

**Fix.** A backup lists the backups that had been restored into its map, and the history of restorations keeps that list.

**Rejected, by argument.** Ordering by time alone would let a backup of disks that were never restored supersede a complete one.

**Cost.** About 100 bytes in the backup for each earlier one. `backup` now reads `restore-history-v1.txt`, and fails if that is damaged.

**Test.** `an_older_backup_undoes_no_rollback_of_one_that_followed_its_restoration`, which fails with 0.7.0.
