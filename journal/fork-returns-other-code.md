# A node that was off during a restore brought back other code's results, or its whole map

**Found by** an independent tester (a model).

**Symptom.** Five of six compute disks went back to copies, and version 2 was deployed again with other code. After the sixth node
returned, 24 of 60 requests got the lost code's results. If its map had been through a recovery, that map replaced the five others,
and the lost code answered every request. Controllers with such a map also overrode current compute nodes.

**Causes.** An outcome names its version, not the digest, and a recovery merged a fork's disk as it was. A recovered map also counted
every lower version as an ancestor, on any branch.

**Fix.** A node that gets a map which does not descend from its stored one deletes its outcomes of each version that has another digest
there, or none, and those bound to such a callee. It does so when it starts, before it stores the new map or answers a peer. A recovery keeps a deployed
version that only a fork has as retired, so its results stay. The map records the forks that it has merged. Any other fork is a
conflict, and does not count for that map in the choice of a base.

**Rejected.** A deletion in the map. Forks reuse version numbers, so it would also erase the new code's delivered results.

**Cost.** One optional field in the map. Such a node reads all its outcomes once before it serves. A node that returns with a newer map
after `bootstrap --recover --offline` now stops the controllers until another recovery, [unless its map has affected no outcome](offline-node-stops-controllers.md).

**Limit.** A recovery by a release up to 0.5.0 recorded no base. Its map still counts a fork with a version up to that base's number as
an ancestor, unless the fork has a running incarnation or a deployed version that it lacks. So if most nodes restart before the
recovery, it can undo an activation, a setting or a deletion;
`known_issues` in the membership crate's `lineage.rs` shows the first. A node of such a release deletes nothing.

**Tests.** `a_disk_from_a_fork_keeps_only_the_outcomes_of_the_same_code`,
`a_fork_with_a_recovery_does_not_replace_the_map_of_most_nodes`,
`controllers_with_an_abandoned_recovery_do_not_replace_the_map_of_the_nodes`,
`a_fork_that_was_offline_during_a_recovery_is_merged_by_another` and `a_recovery_reserves_a_version_that_only_a_fork_has`.
