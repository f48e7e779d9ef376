# A request timed out in a zone whose last node was removed

**Found by** the simulator's `planned` suite, in 1 of 1,000 seeds. A call got `progress-timeout` during a removal, over a second after its result was saved.

**Cause.** The request had crossed into a zone whose only compute node then left. It may not cross again, so that zone's router withdrew the route and waited.
Only edge routers reacted to a withdrawal; the zone router that had sent the request did not.

**Fix.** Zone routers also move the entries of a router that has withdrawn their route. Without an alternative the entries stay. Failing them in the other zone
would have ended requests that can outlast a restart there.

**Cost.** On a route change, a zone router scans its entries at each router that lacks some route. Not measured. No format changes.

**Test.** `zone_router_leaves_another_zone_that_withdraws_its_routes`.
