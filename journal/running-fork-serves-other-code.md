# A node that was paused during a restore served other code's results

**Found by** an independent tester (a model).

**Symptom.** One of six compute nodes was paused while all other disks went back to copies, and version 2 was deployed again with other
code. After it resumed, 24 of 60 lookups got the lost code's results until `bootstrap --recover`.

**Cause.** A node deletes a fork's outcomes only when it starts. A running node with a conflicting map keeps serving, because the
controllers may be the stale side.

**Fix.** If most members have exactly the leader's map, the leader asks a conflicting node for its map. If the two give a published
version different digests, it tells the node to restart. The node then waits for the recovery, like one that was off. Controllers that
are stale or on a fork themselves lack that majority, and restart nobody. A fork without such a version keeps serving.

**Cost.** No format changes. Until the recovery, a conflicting node in the minority sends its map after each heartbeat. A restarted
one serves none of its other results either.

With real processes, 0 of 60 lookups got the lost code's results 2 s after the node resumed, in two runs.

**Still open.** The node serves the other code's results until it reaches the leader, and routers may cache them. Routers know no
map, so they cannot tell a fork's node from the others. A second review found no safe fix. None of these was built:

| Option | Why not |
|---|---|
| A node without a lease serves no saved result | A zone that is cut off must keep serving them, and the node cannot tell the two cases apart. |
| A peer with another map stops the node | Either side may be the abandoned one. Only the leader counts a majority. |
| A resumed node waits for the leader for a few seconds | It covers no node that reaches routers but no controller, and delays every node after a pause. |
| Routes carry each version's digest | It changes the routes' format and the choice of every next hop, and a router cannot tell which digest is right while both sides have leases. |

**Tests.** `a_running_fork_restarts_only_if_it_has_other_code_than_most_nodes` and
`controllers_on_a_fork_with_other_code_restart_no_node`. `known_issues::a_running_fork_with_other_code_stops_without_a_controller`
shows the open case.
