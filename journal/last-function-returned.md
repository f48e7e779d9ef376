# A site's last function was served after its retirement

**Found by** an independent tester (a model), after [the first fix](router-served-a-superseded-version.md).

**Symptom.** A host was cut off while its site's only function was retired. When the cut healed, all edge routers of the site served the retired version
until that host's compute node had the map.

**Cause.** The current nodes announced no route, and so no epoch. The zone routers adopted the outdated node's route, and formed a majority with it.

**Fix.** A node without functions [states its lease](lease-without-functions.md). While it is responsive, a router ignores its site's routes from nodes without one.

**Cost.** None was measured.

**Test.** `a_node_with_a_lease_and_no_function_overrules_the_last_function`. `known_issues::retired_last_function_is_not_served_in_a_zone_without_leases`
shows the open case, in which no node has a lease.
