# A node that returned after `bootstrap --recover --offline` stopped the controllers

**Found by** a developer (a model), when an independent tester's script failed after [another fix](fork-returns-other-code.md).

**Symptom.** A node joined while the others were down, and was offline during a recovery. When it returned, the controllers
renewed no lease until a second `bootstrap --recover`.

**Cause.** Every fork that no recovery had merged was a conflict, even if its versions held only a join and evictions.

**Fix.** The leader asks a registering node for such a map. It records the fork as merged in a new map version if the fork continues
a recovery's base, most members follow the recovered map, and the lost versions have no new function version, deletion,
longer retention, seal or opened configuration. A recovery would take nothing else from the fork.

**Rejected.** Running the whole recovery automatically. It restarts every holder of a shard that has moved since, needs every node,
and would hide a lost deletion from the operator, who has to run `restore`.

**Cost.** No format changes. A node whose fork cannot be merged sends its map after each registration attempt. It still stops the
controllers until a recovery, as the manual says.

**Tests.** `a_newer_map_that_has_affected_no_outcome_needs_no_second_recovery`,
`a_newer_map_that_has_affected_outcomes_needs_a_second_recovery` and
`controllers_with_an_abandoned_recovery_merge_no_map_of_most_nodes`.
