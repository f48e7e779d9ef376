# A restarted router served the old version after `activate` had succeeded

## Symptom

The manual admitted it, and an independent tester (a model) reproduced it in release 0.5.0: 10 of 10 replies had the old
version. A compute node was silent during the activation. Its zone's routers then restarted, and reached only that node.

## Cause

`activate` did not wait for a silent compute node, because routers ignore older epochs. They keep the epoch in memory only.

## Fix

The node's lease now bounds the time in which it can teach a router. `activate` waits until a silent compute node answers,
is stopped or is dead in the map, by when its lease has expired. A node without a lease marks its routes as unconfirmed,
and so does a zone router that has no others. A router takes its first description of a function only from a confirmed
route. Running routers keep using unconfirmed ones, so a zone that is cut off still serves its saved results.

Saving the epoch on the routers' disks was rejected. It misses a router that was down during the activation, and would
pin a router to a version that no longer exists after a new `bootstrap` or a return to older disks.

## Cost

`activate`, `deploy` and `retire` wait for the eviction of a node that has just fallen silent, and fail after 30 s if the
controllers cannot evict it. A router that restarts in a zone without any lease answers `unavailable`, also for saved
results, unless [the zone routers remember the versions](cut-off-zone-router-restart.md).
The mark follows the announcement, where earlier releases ignore it. Speed was not measured.

From reading, one case remains. A zone router that was silent during the activation too can pass on the old version as
confirmed, until it hears from that compute node again or the link closes.

## Tests

`restarted_routers_ignore_a_compute_node_that_missed_the_activation`,
`a_router_takes_no_first_version_from_a_node_without_a_lease` and
`a_silent_compute_node_delays_an_activation_while_it_may_hold_a_lease`.
