# Removing a function failed while a node was paused

**Found by** an independent tester (a model). `retire --force` and `restore` failed after 30 s.

**Cause.** A router lists a function while any next hop does. A paused next hop keeps its link and its last announcement, and a
removal has no epoch that could supersede it.

**Fix.** Once a next hop withdraws a function, the router probes those that still list it, and ignores their routes to it after
5 s without an answer. That is what the end of their links would do, and an answer undoes it. Inferring the removal from the
epochs of the other functions was rejected: it fails for the last function, and an epoch of a lost map would hide a real one.

**Cost and limits.** One probe a second to each such next hop, also while a neighbour has merely lost its own routes. The command
still waits for the paused node's version TTL or eviction. No format changes. Routers of earlier releases keep the function.
`restore` still fails while a router is paused, on purpose: that router must empty its cache.

**Tests.** `restore_removes_a_function_while_a_compute_node_is_paused`,
`function_removal_completes_while_a_zone_router_is_paused`, `function_is_removed_while_a_zone_router_is_paused` and
`function_is_removed_while_a_compute_node_is_paused`.
