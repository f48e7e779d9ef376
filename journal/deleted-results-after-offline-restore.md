# Deleted results returned after `restore --offline`

**Found by** an independent tester (a model).

**Symptom.** The node with the latest disk copy was off during `restore`. After its return, `bootstrap --recover` and a second
`restore`, 24 of 60 deleted results were served.

**Cause.** A deletion spares outcomes whose map version is at least its number. The restored deletion had a number from the
old map, and the node's outcomes came from a fork with higher versions. The second `restore` saw the entry and did nothing.

**Fix.** A recovery gives each deletion with a time bound the new map's version. It also keeps such deletions, and lengthened
retentions, that only a fork has. `restore` no longer trusts a bounded entry that precedes the last recovery, which repairs
clusters that earlier releases recovered. A `delete` logs whether a node was off, and `restore` then treats it likewise.

**Rejected.** Renumbering a deletion without a time bound erases later results. Such a deletion reaches another fork's outcomes
only through `restore`.

**Cost.** One optional field in the log, which earlier releases ignore. A `delete` probes the compute nodes first, which takes
up to 1 s if a host is silent. If an earlier release gave a deletion a bound that lay in the future, a recovery now deletes
up to that bound. Nothing was timed.

**Tests.** `a_recovery_applies_time_bounded_deletions_to_the_outcomes_of_every_branch`,
`a_recovery_keeps_a_retention_that_only_a_fork_has_lengthened`,
`a_restored_deletion_is_repeated_if_a_recovery_has_not_renumbered_it` and
`a_deletion_that_a_node_has_missed_gets_a_time_bound_after_a_recovery`.
