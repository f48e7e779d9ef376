# Nodes that were given up return with stale controllers

**Found by** a developer (a model); see finding 11 of `review-of-recovery.md`. **It is not fixed.**

**How it shows.** Nodes are given up with `--force`, and the rest save a result. The controllers then start from old disks, the
given-up nodes return, one remaining node has an old disk too, and the other remaining nodes are down. The request runs again.

**The evidence.** Every remaining node has synced the removals before it votes. One of them with an intact disk stops the stale
controllers as soon as it connects, even if their map does not list it.

**Tried.** After a start, the controllers waited for every member instead of a majority plus one. That passed the original expected
failure, and failed six tests that expect a majority to confirm a map. It was not kept, for two reasons:

- It is no fix. Give up two of three nodes, and add a fourth. If the three then return, one with an old disk, every member of the stale
  map is present, and each running process has the state that it would have after a plain power loss. The only evidence is on a node
  that none of them has heard of. A rule that waits here would never let a cluster restart.
- One node that is down would stop every lease whenever a controller and another node restart together.

A fix needs a witness outside these disks. The given-up nodes cannot be one, since they are down when they are given up.

**Tests.** In `crates/nearfield-replication/tests/cluster/known_issues.rs`, `result_outlasts_the_return_of_every_member_of_a_stale_map`
is the expected failure for that history. `one_node_with_the_forced_removals_stops_stale_controllers` passes with the fourth node running.
