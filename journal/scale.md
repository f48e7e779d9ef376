# Ten times the port

`nearfield-sim scale` ran 1,500 compute nodes and 4,000 edge routers, with one second of 200 new requests per node. All 300,000
requests had a result in each layout. A run takes about 25 CPU minutes and 14 GB. Figures are means per node, from one run each.

| Compute nodes; zones | Compute: links | Idle frames/s | Loaded frames/s | MiB | Edge: links | KiB | Zone router: links | Loaded frames/s |
|---|---|---|---|---|---|---|---|---|
| 150; 3 | 297 | 54 | 2,856 | 0.4 | 53 | 259 | 188 | 421 |
| 300; 6 | 309 | 54 | 4,727 | 0.6 | 53 | 255 | 194 | 415 |
| 600; 12, before the change below | 603 | 54 | 5,403 | 0.9 | 54 | 251 | 206 | 412 |
| 600; 12 | 424 | 54 | 5,596 | 1.0 | 53 | 253 | 206 | 412 |
| 1,500; 30 | 537 | 54 | 6,074 | 1.9 | 53 | 252 | 242 | 413 |
| 1,500; 12 | 513 | 54 | 5,418 | 2.0 | 128 | 365 | 481 | 1,037 |
| 1,500; 3 | 29 | 54 | 2,862 | 1.8 | 3 | 146 | 1,838 | 197,399 |

## Why links grew

With more than three zones, most shards have no replica in a request's zone. The router then ranked the zone's nodes by the
identity, so every node executed requests of every shard, and dialed all replicas: the whole cluster.

It now ranks them by the shard. A node of a zone of *z* executes 4,096 / *z* shards, and has links to their three replicas and from
about as many executors. That is at most about 6 × 4,096 / *z*, or 490 for zones of 50, whatever the cluster's size. The edge
routers of its zone add 133. The cost is an uneven load, by calculation 11% in a zone of 50, which hand-offs even out.

Closing idle links was not built. The other end takes a closed link for a suspected replica, which would change recovery.

## What still grows

- Requests that move to another node, after a fault or by a hand-off, open further links, and nothing closes them. One second of
  steady load does not show that.
- Each compute node holds the map, about 1.2 KiB per node of the cluster, and indexes each new one. That indexing took most of the
  first attempts at this size, so the simulated start now commits slowly, which batches the registrations into fewer maps.
- The controllers' leader has a link to each compute node, and two frames a second with it.
- Three zones of 500 exceed `max_direct_links`, so every image passes a zone router. Two per zone cannot carry that. A cluster of
  this size needs zones of at most 128 nodes.
