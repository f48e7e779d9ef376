# A next hop that is slow but not silent

## Problem

Twice on [separate machines](separate-machines.md#one-slow-machine), one slow machine doubled the whole port's p99. Probes notice only
160 ms of silence, and the congestion detector only a lasting backlog of 100 ms, so a node that added 30 ms to everything kept its share.

## Options

| Option | Outcome |
|---|---|
| Hedge every request after its function's usual time | Not built. The second node would find the first one's claim and wait for it, so it helps only against routers, and it adds load when all are slow. |
| Measure each link with frequent probes | Not built. Four a second on 800 edge links cost 6,400 messages a second, and a probe does not see a slow function or disk. |
| Compare the latency of results between next hops | Built. Hashing gives every next hop the same mix of requests, so it needs no message and no knowledge of the function. |

The first version kept one slowly moving 90th percentile per function. It passed its tests, which all began with a healthy zone. With two
zone routers of which one is slow from the start, that percentile settles inside the slow router's latencies, and nothing is ever late. Each next
hop now has its own percentile, and their lower median is the reference.

## One host

Two clusters of 30 compute nodes with TLS ran at once on the same cores, one with and one without the change:
`benchmarks/port.py --duration 40 --rate 12000 --edge-routers 80 --compute-nodes 30 --devices 6000 --slow NODE`. One run each.

| Slow from 20 s on | First-seen requests over 50 ms | p99 of a typical second, ms |
|---|---|---|
| A zone router | 13,996 → 1,451 | 80 → 23 |
| A compute node | 1,686 → 330 | 53 → 40 |
| None | 73 → 47 | 22 → 22, with 4.82 → 4.83 cores |

## Separate machines

18 compute machines with two nodes each, six zone routers on their own 2-vCPU machines and 48 edge routers served 10,000 requests/s for 30 s,
with TLS. One machine delayed everything that it sent by 20 ms. Release 0.2.0 alternated with 8edd5b8, which also has the
[new record layer](tls-records.md). Every request got its result.

| First-seen p90; p99, ms | 0.2.0 | 8edd5b8 |
|---|---|---|
| No delay | 41, 44, 37; 52, 53, 44 | 41, 39, 39; 49, 46, 46 |
| A compute machine | 51, 48, 51; 94, 96, 104 | 48, 43, 42; 63, 58, 55 |
| A zone router's machine | 75, 76; 85, 85 | 46, 50; 78, 75 |

Three runs missed their start time and sent no load, so the last row has two pairs, and the third run of 0.2.0 without a delay came last.

The zone router's p99 hardly moved. It carries a sixth of all requests, and 30 s contain its first detection and four trials. The other
router of its zone also became slower with twice the load. When a trial began, the slow router had a score of zero and so counted as a
timely alternative to that one. It now starts its trial half-way to being slow; on one host that gave 1,306 → 1,097 requests over 50 ms.

## What remains

A slow compute node is still a replica, and no result is reported before each of its three replicas has answered the claim or the store.
That keeps a lone survivor's record complete, and costs one slow round trip for a fiftieth of the port's new requests. Bypassing the node would need a
[gap report](two-replica-recovery.md), which disqualifies it as a survivor, so I left that to silent nodes.

In one run of the full port, p99 stayed near 95 ms after a machine was lost, and 6% of executions left their zone. I suspected that avoiding
nodes had filled the other nodes' slots. Three alternating pairs against 0.2.0 on [other machines](measurements-0.3.0.md) showed no
such effect at p99, though the median was up to 2 ms higher. That run has no floor probe, so its cause is unknown.
