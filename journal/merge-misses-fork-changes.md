# The leader merged forks that needed a recovery

**Found by** an independent tester (a model), as a regression of [the automatic merge](offline-node-stops-controllers.md).

**Symptoms.** A fork had completed shard moves that were pending in the recovery's base. The leader merged it, and 9 of 200 results that
only the returning disk held ran again. It also merged a fork that had shortened a retention, and had expired results and run them again.
Each merge made the controllers forget another node's fork until that node registered again.

**Causes.** A configuration has the number of the map version that proposed it, which does not tell when it opened. The map records only
lengthened retentions. A merge is committed as a recovery, which forgets the forks of offline nodes.

**Fix.** A recovery records whether its base had no pending reconfiguration, and the leader merges only the forks of such a base. The
fork's retentions must equal those of the map. Only a recovery that starts a new lineage forgets forks.

**Rejected.** Comparing the fork's shard holders with those of the current map. The offline node's shards have usually moved, so almost no
fork would qualify.

**Cost.** The map has the optional field `stable_base_versions`, which follows the trailers in messages. More forks need a second
`bootstrap --recover`, including those of a map whose retentions have changed since the recovery.

**Tests.** `a_newer_map_that_has_opened_a_pending_configuration_needs_a_second_recovery`,
`a_newer_map_with_a_shorter_retention_needs_a_second_recovery` and `the_merge_of_a_newer_map_forgets_no_other_fork`.
`a_newer_map_that_has_affected_no_outcome_needs_no_second_recovery` used a shorter retention as its harmless change, and now uses an activation.
