# A zone that was cut off stopped serving once a router restarted

## Symptom

An independent tester (a model) found it. After an edge router restarted, or the zone routers in turn, the zone served 0
of 20 saved results. Release 0.5.0 serves all 20.

## Cause

[The fix for old versions after an activation](old-version-after-activation.md) made a restarted router ignore
unconfirmed routes, also those of zone routers that had kept running.

## Fix

An activation reaches all zone routers of a zone, or else all of its edge routers and at least one zone router.
`activate` now waits for that one. So a restarted zone router may take a sibling's routes, which cannot mislead a
running edge router. A restarted edge router takes the highest epoch once every zone router announces the function and
has had a confirmed route since it started.

Trusting any one running zone router was rejected, because it may have missed the activation. Making `activate` wait for
every zone router would fail it whenever one host is off.

## Cost

One more flag per function follows an announcement. `activate`, `deploy` and `retire` fail while a compute node and all
zone routers of a zone are silent. Speed was not measured.

In a zone without a lease, an edge router still answers `unavailable` if it restarts while a zone router is down or
after one has restarted. So does the zone after all its zone routers were down at once. The remaining nodes cannot tell
those cases from a missed activation.

## Tests

`a_restarted_edge_takes_unconfirmed_routes_once_every_zone_router_has_announced_them`,
`a_restarted_zone_router_takes_unconfirmed_routes_from_a_sibling_for_running_edges_only` and
`one_zone_router_of_each_zone_must_confirm_while_a_compute_node_is_silent`.
`a_partitioned_zone_keeps_its_routes_after_all_its_routers_restart` is an expected failure.

## Designs rejected for the remaining cases

Neither was implemented.

- **Trust all of a zone's compute nodes together.** `activate` would have to fail while all of them are silent, even if the
  zone's routers confirm. With one compute node per zone, that is any silent node. A router whose cluster file lacks a newer
  node would also trust the wrong set, and serve the old version.
- **Save on each zone router the epoch that it has confirmed.** An activation succeeds while zone routers are stopped, and a
  router may start with an old disk, so the saved epoch proves nothing unless `activate` fails in those cases too.
