# Forwarding from the edge straight to the executor

## Problem

Every image crossed a zone router, which cost a round trip, two TLS operations and about a quarter of the servers' CPU. At
the port's load it would put 2 GB/s through a dozen single-threaded processes.

## Design

Zone routers list their compute nodes, and edge routers dial them. A short function's Interest goes to the identity's replica,
then to one other node, then to a zone router, whose search is unchanged. Long functions always use zone routers: a round trip
is nothing to them, and one router tracks scarce slots better than a hundred edges that each see a few replies.

## Direct against tiered

`router.max_direct_links = 0` selects the tiered path. Microseconds of CPU per distinct image request at 2,400 requests/s, with
TLS, three zones and 24 edge routers. One run each, on a 32-core host with a load average of 60 to 155, so latency says nothing.

| Compute nodes per zone | Direct: edge + compute | Tiered: edge + zone router + compute |
|---|---|---|
| 2 | 789 + 1,123 = 1,912 | 817 + 490 + 1,049 = 2,356 |
| 16 | 840 + 1,970 = 2,810 | 751 + 479 + 1,761 = 2,991 |
| 48 | 727 + 2,263 = 2,990 | 857 + 556 + 2,668 = 4,081 |

The guess was that the tiered path would win once direct links are too sparse to batch. It did not up to the port's zone size,
where each link carried two requests a second: a sparse link costs one wake-up, and the tiered path has that one too. No
crossover in CPU was found. What grows is the number of links, edges times compute nodes, and the time that an edge needs to judge
a slow node from its own few results. The default limit of 128 bounds those; it is a judgement, not a measured crossover.

One effect is missing on loopback. Linux restarts slow start after 200 ms of idleness, and a direct link at the port's load carries
about three images a second. At an MTU of 1,500 an image then needs two more round trips, where a busy link to a zone router needs none.
That is where the tiered path should win, unless `tcp_slow_start_after_idle` is off. It was not measured.

## What broke

- **The version lease.** An activation may complete while an edge router is silent, provided that its zone routers are not. An edge
  that is cut off together with a compute node would have renewed its lease there, and served the old version for ever. Only zone
  routers now renew it, and direct forwarding needs it. Probing them every 2 s at all times made idle traffic grow with the
  zone, which a simulator test caught. So only a busy edge probes, and an idle one sends its next request through a zone router.
- **Two detections in series.** A zone router that carries no traffic suspects nobody. After the edge's 160 ms it would have
  tried the same silent replica for another 160 ms. The edge now sends `SUSPECTED`, on which the zone router avoids the replica and
  probes all idle nodes. In the forwarder's tests a request leaves a silent node in 165 ms, and a silent zone in 250 ms.
- **The progress margin.** An edge waited 40 ms longer than 3 s, for the zone router's notice. With no zone router on the path, the
  device's timer came first (simulator seed 118). The margin now applies only behind a zone router.
- **Overload multiplies transfers.** Two direct refusals and a zone router's search would each carry the image. After one busy reply
  from a zone router, the edge goes straight to the replica's queue for 250 ms. A direct busy reply does not renew that, or a node
  with a full disk would keep its share for ever.

A hot identity reaches its node once per edge router, since each merges and then caches it.
