# Routing between sites

## Problem

A zone that was cut off computed nothing, and zones 40 ms apart raised the p50 from 22 to 102 ms. An independent reviewer (a model)
split one cluster file by hand into one cluster for each zone, under shared routers. That survived the cuts, and showed two hazards:

1. After a failover, 33 to 100% of repeated requests got other bytes for the same identity.
2. An activation in one cluster switched the others, because routers adopt the highest epoch.

[The internals](../docs/internals/routing.md#sites) describe the result. Only the chosen options were built, so the others have no numbers.

## Options

**Where the site goes in the identity.**

| Option | Verdict |
|---|---|
| A fourth field | It changes the storage key, the Data packet and references, and devices of 0.6.0 would not compare it. |
| In the version's digest | Devices see only labels, so the first hazard would remain for them. |
| A last part of the version, in the form of a callee: `3,site@north` | Chosen. PITs, caches, keys, references, deletions and old devices already compare it. A caller can name it, which gives lookups and cancels an address with no new option. |

**Which maps hold a function that has a home.**

| Option | For | Against |
|---|---|---|
| Every site's | A site knows the function while its home is cut off. Calls between functions could cross sites. | Rollouts, pinning and `status` all assume that some node runs each version. A deployment would need every site. |
| Only the home's | Nothing changes in the controllers. | Routers must keep routes for each site, and say which sites they do not know. A callee must run in its parent's site. |

The second was chosen, since a failover needs routes for each site anyway. Calls across sites are refused at `deploy`: a site would
otherwise retire a callee without seeing the other site's jobs that are bound to it.

**Caching another site's results.** A deletion would have to wait for every site's routers, or for a lease of theirs. Without
the cache, a repeated call from outside the home costs one round trip between the sites, and no command waits for another site.

**Who fails over.** A zone router cannot, because the identity changes and only the edge router has the device's request. The client
library alone would leave HTTP callers out. So the edge router chooses the site, and the library only chooses edge routers.

**When a site counts as lost.** The first idea was the existing "at least half of the zone's nodes can serve". It is false for ever in a
zone where only two of six nodes have the function's GPU, which would have sent that site's calls away permanently. The test is now for each
function: no responsive next hop can start it.

**How a device knows its site.** A client option would have to be added to five libraries and to every device's configuration. Taking the site of the first
edge router that answers is wrong for a device that starts while its own site is down, as each `nearfield call` does. So the
device sends its first edge router's address, and the other site looks it up.

**References across sites.** The executor would have to read another cluster's replicas, or call through routers while it holds a job.
They get `missing-blob`, with a message that names the cause.

## What failed

- A nested call of a site-scoped function never worked: the exact pattern appended `#` to the site. The test with real processes found it.
- The simulator's seed 159 of 2,100 found a device whose timer was always due while it searched for an edge router of its own site.
- Seed 716 was the checker's race: it required an edge router's reply that was still crossing between the sites.
- With all of a site's compute processes paused, calls failed over for 8 s and then timed out again, up to 59% of them. The likely cause, which a test of the forwarder reproduces: the zone routers had lost those links and
  so no longer reported the function as unserved, while the edge routers' direct links stayed open. After the fix, only the calls of the first 0.5 s failed.
- An independent tester (a model) found that a call whose work had reported progress before a cut waited 2.8 s, not 2 s. Such entries had been spared on purpose.
- Seed 118 of a later sweep got `unknown-function` during a cut: a paused zone router's routes had expired, but it still counted as knowing the home's functions.
- A site with no function of its own reported that it could not serve, because its nodes report no load.

## Measurements

Network namespaces on one busy host (load average 25 to 100 on 32 cores), a debug build, TLS, three hosts for each site, 20 ms of work:

| Situation | Without a result | p99 in the worst 5 s |
|---|---|---|
| One of three sites is cut off for 60 s, and loses a host meanwhile | 0.00% in each site | 284 ms |
| Either of two sites loses power, with `failover` | 0.00% from 15 s on, and under 0.5% in every 5 s | 732 ms |

First-seen latency at 600 requests/s, in five alternating runs. The host's load decides the p99, so these runs cannot show a difference of 10% either way:

| | p50, ms | p99, ms |
|---|---|---|
| A lone cluster | 29.9, 29.9, 23.0, 22.9, 23.0 | 43.4, 54.7, 91.1, 56.8, 37.3 |
| Three sites, 40 ms apart | 29.1, 30.2, 23.2, 23.1, 22.9 | 40.3, 50.8, 70.3, 120.7, 45.1 |
| Three sites, 200 ms apart | 29.7, 27.4, 25.7, 25.2, 22.7 | 42.2, 97.5, 52.4, 58.4, 37.9 |

A home that is 300 ms away answered 64 KiB images with a p50 of 336 ms and no failure. After a cut, every call got `unavailable`, the
slowest after 1.75 s. Results resumed within 2 s of the repair.

`nearfield-sim sites`, with sites 40 ms apart, one core for each node, and distinct requests without images. The history keeps every promise.

| Sites × compute nodes | Offered, per second | Results from the own site | p50 | p99 | Frames per compute node, zone router |
|---|---|---|---|---|---|
| 1 × 250 | 50,000 for 1 s | 50,000 | 25.88 ms | 31.72 ms | 2,844, 42 |
| 4 × 250 | 200,000 for 1 s | 200,000 | 25.87 ms | 32.35 ms | 2,846, 402 |
| 1 × 48 | 28,800 for 4 s, 1.5 times the workers | 76,687 | | | 36,936, 323 |
| 4 × 48 | 115,200 for 4 s | 306,885, or 4.00 times | | | 36,938, 1,763 |

Only the zone routers do more: each probes the 18 of the other sites five times a second.

The `sites` suite then passed 2,500 seeds. Its mutation `DropSites` removes the site from the identities in the history, not from the product, and fails
at the first seed with `changed_result` and `duplicate_execution`.
