# An idle edge router stayed ready while its zone routers were paused

**Found by** a developer (a model), as a limit of [an earlier fix](ready-without-zone-routers.md).

**Cause.** A router probed a next hop only for a request, and a paused process keeps its connections open.

**Fix.** Each second, an edge router whose versions have expired probes its zone routers. The timer is in the daemon, so an
idle forwarder still has none, and the simulator does not cover it.

**Cost.** One probe for each zone router and expiry on an idle edge router. Speed was not measured.

**Test.** `idle_edge_is_not_ready_while_its_zone_router_is_paused`.
