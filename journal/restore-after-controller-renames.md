# Disk copies from before two controllers were renamed could not be restored

**Found by** an independent tester (a model). After the copies were put back, every command failed with "found no leading
controller" and advised `--trust-disk`, which changed nothing. None of 8 saved results was served.

**Cause.** A starting controller waits for a majority of the voters in its log, and two of those three no longer existed.
Empty disks and `bootstrap --recover` restored the cluster, but nothing said so.

**Fix.** The controller's status and the backup guide name that step. The status of an unconfirmed map now also names the
missing compute nodes, which the cluster file may no longer list.

**Also considered.** Taking the voters from the cluster file. A controller with an outdated file could then form a second group.

**Cost.** None. The operator still erases the disks.

**Tests.** `status_names_the_recovery_of_a_disk_from_before_two_renames` and
`a_minority_with_old_maps_does_not_confirm_a_stale_controller`.
