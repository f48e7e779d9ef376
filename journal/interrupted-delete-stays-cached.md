# An interrupted `delete` left the deleted results in the routers' caches

## Symptom

An independent tester (a model) found it. `delete` was waiting for a silent compute node, and got Ctrl-C after its commit.
Twenty seconds later no replica had the outcomes, and an edge router still served 19 of 20.

## Cause

Only the command cleared the caches. Routers never learned of a deletion from the map.

## Fix

Each announced function now has the number of its latest deletion. A router that sees a higher one clears its cache and
passes the number on. A next hop that announces a lower one can still return deleted bytes, so the router gives that hop's
results the age at which no router caches them. It does the same for requests that were pending at the deletion.

The command still clears the caches itself, as its confirmation and for routers of earlier releases.

## Cost

Every deletion causes an announcement from each compute node, and empties the content stores once more. Results from a
node are not cached while it lacks a deletion. The number follows the announcement, where earlier releases ignore it.
Speed was not measured.

## Tests

`routers_learn_of_a_deletion_from_the_map`, `announced_deletion_clears_every_cache_once` and
`no_router_caches_a_result_from_a_node_that_lacks_a_deletion`.
