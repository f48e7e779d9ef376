# Replies without a route did not count for their function

**Found by** an independent tester (a model). The dashboard showed no failures for a function while an edge router refused its calls.

**Cause.** A reply counted for the version in its identity. A call that waited for a route had none, or whichever its device
named, so a device could also create entries for functions that do not exist. A call that was refused at once had no identity.

**Fix.** Both count for the last announced active version, or for the named one if that was announced. Other names count for nothing.

**Cost and limits.** A canary's share counts for the active version. An edge router that has had no route since it started knows
no function. It reports the failed calls of its last 32 names separately, and the overview counts those that the map has. Its
metrics have them only in the totals, so that devices cannot create series. Speed was not measured.

**Tests.** `failure_at_an_edge_without_routes_counts_for_its_function` and
`failure_at_an_edge_that_never_had_a_route_counts_for_its_function`.
