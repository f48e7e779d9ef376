# Pacing a busy event loop

## Problem

At 3,750 first-seen requests a second on each of three nodes, the slowest requests waited before the node had read them
([where the time goes](where-the-time-goes.md)). The guess was the protocol thread's work per request, whose profile is flat.

All figures are from one virtual machine with 32 AMD EPYC cores, with `benchmarks/dense.py --seconds 8` and three runs of each variant in turn.
One binary had all variants of a table behind temporary switches. Times are p99s in ms, and the floor is 24 to 27.

## Where the requests waited

Temporary probes timed each large frame in the busiest compute node's socket, and then in its inbox.

| Variant | Crops | Frames | In the socket | In the inbox |
|---|---|---|---|---|
| Unchanged | 153, 96, 104 | 596, 434, 443 | 52, 40, 38 | 16, 14, 14 |
| Huge pages for the heap | 146, 79, 142 | 407, 324, 321 | 109, 27, 79 | 16, 12, 15 |
| 12 edge routers instead of 6 | 101, 109, 156 | 207, 226, 450 | 30, 42, 74 | 22, 24, 24 |
| **A face may have 8 MiB in the inbox, not 1** | 106, 87, 93 | 331, 308, 214 | 32, 14, 32 | 56, 32, 44 |
| That, and inbox turns of 1 ms, not 0.25 | 86, 66, 118 | 210, 132, 293 | 33, 18, 29 | 34, 29, 50 |

Three threads in series were near saturation: the edge router's for the link (61%), the compute node's for the link (65%) and its protocol thread (85%). Each also
waited for a core for a tenth of the time. Portals make the busiest node's load vary by about a quarter between intervals of 100 ms (derived from the mix), so each was often overloaded.

A face's share of 1 MiB was 2 ms of a busy link. Every longer turn of the protocol thread stopped that link's thread, and its time was lost. The share now counts frames,
which is what the protocol thread's time depends on. I expected huge pages to help a flat profile with many cache misses, and they changed no thread's CPU time.

## Options

Each row changes one thing from the second, which has the larger share. The runs of one column have the same seed. CPU is µs per first-seen request, in the median run.

| Variant | Crops | Frames | Protocol threads | Compute | Edge |
|---|---|---|---|---|---|
| Attachments hashed on the link's thread | 88, 55, 64 | 299, 109, 112 | 196 | 660 | 743 |
| Attachments hashed in a lane, under a backlog | 66, 75, 125 | 149, 147, 402 | 203 | 673 | 736 |
| Placement every 5 ms, not 25 | 64, 68, 120 | 122, 134, 414 | 200 | 671 | 760 |
| No purge of free memory | 61, infinite (0.6% `busy`), 57 | 155, infinite, 102 | 203 | 658 | 733 |
| Replica links on I/O threads, with an inbox of their own | 71, 57, 58 | 137, 119, 107 | 182 | 721 | 722 |
| Batches extended to 1.5 ms while input keeps coming | 62, 50, 52 | 107, 102, 93 | 200 | 665 | 732 |
| **One window for a whole frame** | 65, 68, 56 | 112, 119, 99 | 202 | 672 | 735 |
| **Sleeping until 0.5 ms after the last batch, on all nodes** | **51, 46, 46** | **92, 81, 79** | 172 | 619 | 700 |

- **The kernel's fifth of the protocol thread was not a cost per request.** It is paid per batch, in a write to each replica and a wake-up of the log's and the I/O threads, and a thread
  that is not saturated simply makes more batches. The least loaded nodes were almost as busy as the busiest. Each batch also starts one on every peer. With the sleep, the busiest thread
  went from 81% to 70% of a core, and its wait for a core from 9% to 4%. The generator's send lag halved too.
- Moving the replica links took 20 µs off the protocol thread and put 65 on the I/O threads. It was not kept.
- The lane for attachments took the link's thread from 64% to 57%, but gained nothing while the protocol thread was the limit.
- A first version of that lane left short frames to the link's thread. A later frame in the lane could then overtake one of the same turn, which a test found. The choice is now made once for each turn.
- The slowest requests were not those of the first second, in which the threads start. That second's p99 was the lower one in most runs.

## When to sleep

A fixed sleep had been [tried and reverted](io-threads.md#fewer-wake-ups), since it cost latency at the normal load and a threshold on the thread's load could not tell the two loads apart.
An interval that grows with the load can: it lowers the load until the two agree, which is at a short interval for the normal load. A router's interval follows its I/O threads, since its protocol thread is mostly idle.

In the series that compared these rules, other tenants took 8% to 21% of the CPU time in 20 of 24 runs. At 3,750/s those runs lost up to 6.6% of the requests, with no violation. The others:

| Load | Paced | Crops | Frames |
|---|---|---|---|
| 3,750/s | Compute nodes only | 73 | 131 |
| 3,750/s | And routers, by 0.5 ms | 50 | 78 |
| 3,750/s | The same, with attachments hashed on the link's thread | 91 | 160 |
| 1,875/s | None | 33 | 45 |

Those are single runs, and the only evidence for the lane.

## Less work per request

These are shares of the protocol thread's samples, in one local profile each on a busy Intel host.

| Change | Load | Before | After |
|---|---|---|---|
| Claims and grants are counted as they change, where each request scanned them about six times | 9,000 crops/s on one process | Scheduler 9.1% | 6.1% |
| That, and a cheap bound shows when the pool cannot limit a function | 60 functions, 1,875/s | Scheduler 16.1% | 10.0% |
| The map is compared with the declarations on another thread | The same, with three deployments a second | 2.5%, in stalls of 2 ms | 0.8% |

The rest of the profile is flat and looks like cache misses: `memmove` into cold buffers has 9%, and no other function 3%. These remain:

| Candidate | Share | Why it was not built |
|---|---|---|
| The acceptor on a thread of its own | About 22%, and its links | The coordinator, repair and jobs read its state synchronously. Each such read would become a message, in the model check too. |
| The exchange with workers on another thread | 12% | The runner and the gateway share state without locks. |
| A commit that does not read and write the whole result again | 5% | It changes the log's format. A flush also compresses both copies before it drops one. |
| A write buffer that outgrows twice its size is copied | One stall of 13 ms | It needs a flush that lags, and was seen only on the busy host. |
| Sending part of the busiest zone's 44% to another zone | Up to a quarter of its load | An edge router has no link to another zone's nodes, and a hand-off would cost the busy node more than the request. |

A closed loop of crops against one process reached 0.56 and 0.60 of one core's SHA-256 rate with pacing, and 0.57 and 0.61 without, on that busy host.
Pacing should cost most where a few callers wait for each cached reply from a busy router. That was not measured.
