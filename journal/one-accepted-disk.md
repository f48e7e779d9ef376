# Giving up one missing disk gave up the other

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two replicas saved results that the third missed, and crashed. One started with an unmounted volume, and the
operator gave up only the other's disk. 10 of 10 delivered results ran again, and the new bytes won after the volume was
back. Two old copies did the same without any command.

**Cause.** `missing_disks` names only nodes. A node that was given up left the list, so the empty one looked like the
shard's only lacking disk and counted as returned. An old copy counted too, since the voter's generation was unknown.

**Fix.** While a node is in `missing_disks`, the map records its voter's generation, which a returned disk must have. It
also records when another disk of such a shard is given up or salvaged. The node's disk is then awaited even alone.

**Also considered.** Keeping the given-up node in `missing_disks` would block its removal and delay the merge of its
salvaged outcomes. Awaiting every replaced disk would need an operator even after the other disk has returned intact.

**Cost.** The records are per node, so a node that is awaited for one shard is awaited for all that miss it. They are
flagged entries of `disk_generations`, which earlier releases decode and ignore. Speed was not measured.

**Not covered.** If release 0.5.0 or `bootstrap --recover` listed the missing disk, its generation is unknown. An empty
disk is then recognised, but an old copy is not.

**Tests.** `giving_up_one_missing_disk_keeps_the_wait_for_the_other`,
`two_missing_nodes_that_return_with_old_copies_do_not_end_a_doubt` and the model check
`two_holders_that_return_with_other_disks_or_are_given_up`, in `nearfield-replication`. Each fails without the fix.
