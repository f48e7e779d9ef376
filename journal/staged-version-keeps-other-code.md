# A node whose map had a version only as staged brought back other code's results

**Found by** an independent tester (a model), as a gap in [an earlier fix](fork-returns-other-code.md).

**Symptom.** A node lost its links to the controllers between the staging and the publication of version 2. The other disks went
back to copies, and version 2 was deployed with other code. After the node returned, 24 of 60 requests got the lost code's results.

**Cause.** The node assumed that a staged version has no outcomes. But a replica accepts outcomes from executors with a newer map.

**Fix.** A starting node deletes its outcomes of a version that its stored map has as staged, unless the new map has published the same
digest. It does so if the stored map is a fork, and also if it precedes a recovery, which may have lost the publication. The leader
restarts a running fork that has staged other code, and does not merge a fork with a staged version that its own map has not published.

**Cost.** No format changes. Such a node reads all its outcomes once before it serves.

**Limit.** An outcome still names no digest. From reading, a node keeps the outcomes of a version that its stored map lacks entirely,
although a deployment waits until every running node has the staged version. It also keeps them if it runs on through a recovery that
starts from its own map. Either matters only if every map with the publication is lost, and the version's name is then given other code.
`known_issues` in `forked_outcomes.rs` shows the first.

**Tests.** `a_version_that_a_fork_has_as_staged_keeps_only_the_outcomes_of_the_same_code`,
`a_staged_version_loses_its_outcomes_if_a_recovery_has_lost_its_publication`, `a_running_fork_restarts_if_it_has_staged_other_code` and
`a_newer_map_with_a_staged_version_needs_a_second_recovery`.
