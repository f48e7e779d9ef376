# Requests left a site that had forbidden it

**Found by** an independent tester (a model), as two cases. A misspelled first address was a known form of the second.

| Symptom | Cause |
|---|---|
| South had `failover = false` and north `true`. 10 of 10 requests from south ran in north. | The edge router read the destination's scope. A destination whose active version had a home took everything, jobs included. |
| A device listed a new edge router first, and started while that was down. Its calls and a job ran in another site. | That site's cluster file lacked the address, and an unknown address counted as local. |

**Fix.** One function, `may_answer`, asks what the device's site has deployed. The FIB keeps a function's description after its last next hop, so
the answer survives the loss of that site, which is when a failover needs it. A description is forgotten only when the site's list of functions
lacks it. For a device of an unknown edge router, the router allows only what it would allow from every site. A cluster of one site and a device
with one address are unaffected.

A router that has started since the site fell silent has no description, and refuses. Taking the destination's key there would keep the bug for
each restart.

Refusing alone left the device of a new edge router with `unavailable` even in its own site, whose other files lacked the address too. So an edge router
states its addresses to its zone routers, which pass on those that their file lacks. It uses the device's message, which routers of release 0.7.0 ignore.

**Cost.** After a site's loss, a router that restarts stops the failover for that site's devices. An ending of `failover`
during a cut is unknown to the routers on the other side until it heals.

**Tests.** `the_devices_site_decides_whether_its_requests_leave`, `a_job_of_a_site_with_failover_does_not_move_to_a_home`,
`a_device_of_an_unknown_edge_router_gets_only_what_every_site_allows`,
`routers_learn_the_site_of_an_edge_router_that_their_cluster_file_lacks` and `a_single_site_serves_a_device_of_an_unknown_edge_router`.
