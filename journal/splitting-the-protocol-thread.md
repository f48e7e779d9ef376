# Splitting the protocol thread, and four other designs for dense nodes

## Problem

At 3,750 first-seen requests a second on each of three nodes, crops' p99 was 2.1 to 2.7 times the floor and frames' 3.3 to 5.2
([where the time goes](where-the-time-goes.md)). The aims are 1.5 and 2. One process served about 15,000 crops/s of 18,000, and 930 frames of
2 MiB of 1,000. Five designs were untried. **All four aims remain missed.**

All figures are from virtual machines with 32 Zen 3 cores, with thin LTO and `benchmarks/dense.py --seconds 6`. One binary had every variant behind a
switch, and the variants ran in turn with equal seeds. Times are in ms, the floor's p99 is 24 to 27, and CPU is µs per first-seen request. The commit "Prototype
five designs for dense nodes" has the switches, and the next one reverts it. A first series was useless, because other tenants took 10% to 30% of the CPU time.

## Where the tail is

Temporary probes timed each wait in one run with 2% stolen.

| Wait | p50 | p99 |
|---|---|---|
| A large frame from a device, until its edge router's event loop has it | 0.6 | **21** |
| A segment in the edge router's send queue for the link | 2.0 | **42** |
| A large frame from an edge router, until the busiest node's event loop has it; the least busy node's | 1.6; 0.9 | **18; 46** |
| A replica message, until the busiest node's event loop has it | 0.4 | 1.4 |
| One batch of that event loop; its CPU time | 1.3; 1.0 | 3.8; 2.5 |
| A sync of the log | 0.5 | 2.1 |

I expected the tail at the busiest protocol thread. **That thread sets the median, and the threads that carry bytes set the tail.** A request passes about eight of its batches, so a
crop's median of 35 ms is already within 3 ms of the aim for its p99. The tail is as long on the least busy node. The I/O threads wait for a core
for 5% to 20% of the time although 30% of the host is idle, which is not explained. Pinning the protocol threads to cores of their own cut the claim's p99 from 9.6 to 6.2 ms,
and lengthened the upload's from 82 to 149, since all other threads then had 26 cores.

## Options

Each cell has seeds 1, 2 and 3. Other tenants took at most 2%.

| Variant | Crops' p50 | Crops' p99 | Frames' p50 | Frames' p99 | Compute CPU |
|---|---|---|---|---|---|
| Unchanged | 36.9, 35.1, cut off | 67, 53, cut off | 45.5, 42.4, cut off | 123, 111, cut off | 667, 650, 653 |
| **The replica role apart** (`KA`) | 37.0, 35.1, 35.5 | 78, 66, 69 | 47.0, 44.0, 44.1 | 138, 121, 123 | 779, 778, 785 |
| **The claim during the upload** (`KO`) | 39.6, 35.0, 34.6 | 81, 52, 55 | 46.3, 39.1, 38.5 | 144, 84, 86 | 675, 644, 648 |
| **Even zones** (`KZ`) | 36.5, 35.2, 35.5 | 62, 53, 58 | 44.9, 42.7, 43.2 | 106, 91, 105 | 664, 648, 665 |
| **Segments of 254 KiB** (`KG`) | 35.9, 35.3, 35.5 | 56, 53, 59 | 44.0, 43.0, 43.5 | 103, 116, 114 | 629, 621, 635 |
| A completed sync interrupts the pacing (`KV`) | 35.5, 35.0, 34.8 | 60, 57, 60 | 43.6, 43.3, 42.7 | 101, 112, 103 | 679, 671, 682 |

"Cut off" figures were lost from the output. In a second series, the unchanged run of seed 2 lost 5% to other tenants, and no other more than 3%.

| Variant | Crops' p99 | Frames' p99 | Compute CPU | Edge CPU |
|---|---|---|---|---|
| Unchanged | 59, 89, 64 | 115, 159, 110 | 660, 648, 653 | 739, 710, 732 |
| **A second connection for segments** (`K2`) | 64, 69, 70 | 97, 115, 115 | 659, 653, 660 | 748, 728, 742 |
| That, and the claim during the upload | 55, 86, 64 | 81, 133, 103 | 667, 656, 663 | 747, 726, 743 |
| I/O threads filled to 30%, not 50% (`KU`) | 53, 70, 66 | 85, 125, 122 | 658, 649, 660 | 758, 743, 762 |
| Large frames always hashed in lanes (`KH`) | 55, 96, 63 | 101, 178, 127 | 676, 676, 678 | 732, 718, 730 |

| Design | What was built | Finding |
|---|---|---|
| The replica role apart | Three more processes held all shards and ran no function. That is the split with TLS on loopback for a channel, so it overstates the cost. | The busiest protocol thread fell from 73% to 63% of a core, and the claim's median by 0.8 ms. The p99 rose, with 19% more CPU on a host that has none to spare. A thread would save part of that CPU, but cannot shorten waits that are elsewhere. |
| The claim during the upload | A claim starts with the pull, without a time limit. That is the most that an overlap can gain. | Frames' median falls by one claim, 3 to 4 ms, and crops gain nothing. It is the only clear gain. It was not kept: a crash during an upload would use an attempt, and a bound on that needs a predicted end, a release and a model check. |
| A second connection | Each edge router dials its compute node twice, and both ends send bulk frames on the second connection. | The link's threads fell from 58% to about 40% each, and the send queue's p99 from 124 to 20 ms in one pair of runs. The waits before and after the link stayed, and so did the total. In a zone of eight nodes a link has an eighth of this load. |
| Spreading the busiest zone | The generator gave all zones equal load, which is spreading at no cost. | Frames gain about a sixth and crops nothing. Real spreading would carry each moved image through two zone routers, so [shares](../docs/internals/routing.md#next-hop-selection) stay within a zone. |
| Larger segments | Four times the size | Compute nodes save 4%, none of it on the protocol thread, and 14% with only frames. The latency is the same, and a segment would take a second on a link of 2 Mbit/s. |
| The exchange with workers on a thread | Not built | It is about 13% of the thread. Its state cannot move between threads, so a small node would pay two more wake-ups for each request. |

The first prototype of the second connection made frames' p99 infinite. A connection moves to an I/O thread when it is read, and that one only writes.

## One process

These are single runs on eight cores, as the share of the requests that got a result. The others got `busy`.

| Load | Unchanged | Variant |
|---|---|---|
| 16,000 crops/s, and as many duplicates | 91.8%; 97.5% with another seed and one probe of a filter less | The replica role apart: 100%, 100% |
| 15,000; 18,000 crops/s | 98.5% at 15,000 | The replica role apart: 99.0% at 18,000 |
| 1,000 frames of 2 MiB a second | 93.3%, 95.7%, 96.1% | A link may queue 112 MiB, not 64: 98.0%, 99.3%, 99.0%. Twelve edge routers: 97.7%. Larger segments: 94.3%. |

So the replica role is worth about a fifth of this ceiling, and is the design to build for it. The replicas' processes did not share the eight cores. It was not built as a thread,
because the coordinator, repair and jobs read the acceptor's state synchronously, and it gains nothing in the frame mix.

Frames are refused by the edge router's limit on a link's queue, while the process uses under six of its cores. A portal sends up to 78 MiB within 50 ms through one link. A higher
limit leaves too little room below the 256 MiB at which a link closes, and raised the upload's p99 from 275 to 403 ms to between 381 and 585.

## What was kept

| Change | Share of the protocol thread's user time, in two local profiles each |
|---|---|
| The tables of executions use foldhash, not SipHash | 3.6%, 3.8% before; 2.7%, 3.3% after |
| The job table holds boxes, so a new job reuses warm memory | 4.1%, 3.9% before; 3.3%, 3.5% after |

Neither shows in a request's latency.

A [restarted node's catch-up](catch-up-saturates-the-event-loop.md) was the one large cost that could be removed.

## A room's loss at full load

`benchmarks/dense.py --compute-nodes 4 --up=--witness --lose zone-0 --node-rates 1875` ran for 60 and for 54 s. The room is killed for the middle third, which
leaves 3,750/s for each of the other two nodes. Neither run had a violation or a `busy`.

| Period | First-seen requests without a result | Crops' p99 ÷ floor (aim 2) | Frames' (aim 2.5) |
|---|---|---|---|
| Before | 0, 1 | 1.45, 1.51 | 1.83, 1.89 |
| The room is down | 53,298 and 53,361, all within 13 s | Infinite | Infinite |
| After its return | 0, 0 | 2.39, 2.77 | 3.30, 3.41 |

Half of the shards have two replicas in the lost room, and [wait for its leases to end](two-rooms.md), so no speed can meet the aim in those 13 s. From the 15th second on, each second's p99 of all
images was 40 to 47 ms. After the return, the catch-up raised it to between 53 and 128 for 7 to 9 s.

An earlier run seemed to collapse for good. My own probe had filled the generator's stderr pipe, which blocked it for 36 s.

## The profile beside the roofline

These are the busiest protocol thread's samples at 3,750/s per node, where it used 75% of a core for 4,950 requests/s.

| By task | Share | Across tasks | Share |
|---|---|---|---|
| Replica links: votes, peers' requests, and the replies that follow | 30% | The acceptor and the store | 17% |
| The inbox: Interests, segments, admission and the claims' start | 29% | The kernel; of that, waking other threads | 16%; 6% |
| Workers: requests, replies, and the stores' start | 21% | The allocator; `memmove` | 8%; 7% |
| The end of a batch: starting runs, encoding and writing | 14% | The coordinator; the scheduler | 6%; 5% |

| | [Roofline](where-the-time-goes.md#the-limit) | Measured | Ratio |
|---|---|---|---|
| A crop's median, ms | 22, the floor's median | 35 | 1.6 |
| Of that, the claim; the store | About 0.6 each, for a round trip and a sync | 3.4; 3.2 | 5 |
| Compute nodes' CPU | 230, for the bytes with real TCP | 650: protocol threads 180, I/O threads 255, and the rest hashing, copying and the store | 2.8 |
| Edge routers' CPU | 313 | 730 | 2.3 |
| One process's protocol thread, per crop | 55 for 18,000/s | About 60 | 1.1 |

The final build ran three times for 8 s at each load. Every request got a result.

| First-seen/s per node | Crops' p99 | ÷ floor | Frames' p99 | ÷ floor |
|---|---|---|---|---|
| 1,875 | 38, 39, 37 | 1.52, 1.55, 1.55 | 50, 55, 53 | 1.83, 2.14, 2.08 |
| 3,750 | 54, 54, 71 | 2.12, 2.15, 2.72 | 98, 89, 137 | 3.74, 3.38, 5.24 |

Earlier builds had 1.4 and 1.7 to 1.8 at the lower load, with other seeds and on another machine. They did not run beside this one, so the cause of the difference is unknown.

On this host the aim needs about half of the CPU time per request, since the same build is near it at half the load. No single part is that large.
