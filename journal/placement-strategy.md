# Which compute node a zone router asks

## Problem

Running on the identity's in-zone replica makes one of the three claim and store exchanges local. But
hashing ignores load, so a replica is sometimes full while its neighbours are idle.

## Options

Both are built; `router.placement` selects one. The runs used 3 zones, 6 edge routers and 12 compute
nodes of 8 slots on tmpfs, with `bench --workload distinct` for 8 s, alternately, on a shared host. No
run had a refusal, failure or violation.

| Requests/s (slots in use) | Placement | Cluster CPU per request, µs | p99, ms | Executions in the requester's zone |
|---|---|---|---|---|
| 2,400 (half) | `in-zone-replica` | 805, 841, 768 | 21.6, 22.2, 21.6 | 99.96% or more |
| | `least-loaded` | 933, 886, 910 | 21.7, 21.6, 22.5 | 99.97% or more |
| 4,000 (five sixths) | `in-zone-replica` | 840, 884, 722 | 26.9, 28.0, 27.1 | 87 to 88% |
| | `least-loaded` | 869, 922, 625 | 28.1, 28.4, 28.3 | 87 to 89% |

The replica is the default: 12% less CPU at half load, and no worse latency. With four nodes per zone,
the least-loaded node is the replica a quarter of the time, so the gap should be wider in a larger zone.

## Limiting the search

The first plan always asked the replica, then neighbours, then other zones, then queued. Each refusal
costs a lookup, so at three times capacity most of the cluster's work would be refusing. A report of no
free slot is now trusted for 10 ms, and an overloaded zone sends one Interest per request.

## What failed

- A request that had spilled to another zone met a paused node and then a busy one, and went back to
  waiting for the paused node, as a local request must. In 3 of 7 fault runs up to 8 requests waited
  until their deadline. A spill now answers busy, and its own zone queues it.
- Each zone retried `unavailable` on four nodes, so the attempts multiplied and the reply took a median
  of 745 ms. A spill now makes one attempt.
