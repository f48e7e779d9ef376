# First-seen p99 on one host

## Problem

At port load the baseline kept 28 of 32 cores busy, and requests waited for a core at each of ten hops
([baseline.md](baseline.md)). The goal was a p99 of 25 ms. Every comparison below is three alternating rounds of 6 to 15 s
on an otherwise idle machine. Steal varied from 0 to 5 cores between runs and moved p99 more than most changes did, so I
compared cores used as well, and runs of similar steal.

## Kept

| Change | Gain by itself |
|---|---|
| `SCHED_BATCH` for the nodes of a crowded `up`, so that a woken node does not preempt its waker | p99 116, 47, 40 → 37, 34, 32 ms. Only `up` sets it: on its own machine a node should preempt functions. |
| [Asking a quorum first](hedged-quorums.md) | Compute 17.6 → 15.5 cores |
| Growing the descriptor table at start | The first second's p99 was 59 to 80 ms against 25 later; now it is within 3 ms of the next seconds'. |
| mimalloc | Compute 15.0, 15.1 → 14.7, 14.9 cores in the two quiet rounds |
| Change log polls from memory, integer key comparison, and re-evaluating one copyset per gap report (measured together) | Nothing at port load. At 150,000/s on 15 nodes, p99 48, 40, 39 → 42, 30, 29 ms. |
| Connecting all compute nodes in advance, and P-256 in place of rcgen's default P-384 (measured together) | With TLS at port load, p50 284 to 3,098 ms with failures → 27 to 65 ms with none. At half load, p99.9 32 → 25 to 28 ms. |

The slow first second vanished with 16 slots, so I first blamed queueing. The real chain was longer. A full node's request
runs on a neighbour, which dials three new peers. Its descriptor table doubles, and in a process with threads the kernel
waits for an RCU grace period to do that. The same dialing later sank TLS: thousands of handshakes under load filled more
slots, which caused more dialing.

## Tried and dropped

| Idea | Result |
|---|---|
| Pin each node to one core | 2 fewer cores, but p99 51 and 53 ms against 43, and one collapse: no idle core can help a busy one. |
| Separate core sets for compute nodes and routers | Within noise |
| `SCHED_IDLE` for the stores' flush threads | Within noise in 15 s runs. Not tried on long runs, where it might help. |
| Lower priority for edges and compute nodes | Send lag 1.1 → 0.8 ms, but p99 26.5 → 28.5 ms |
| Twelve load processes, not six | Within noise |
| Fat LTO with one codegen unit | Within noise, for three times the build time |
| Huge pages for glibc's heap | At most 2% of compute CPU |
| Huge pages for the code | Inconclusive: the benchmark machine did not map them. |
| No address randomization, so that processes share branch history | 4% of compute CPU. Not worth the protection. |
| A direct epoll or io_uring loop | Left for the second pass. tokio was 6% of a compute node and 13% of an edge, about 2 cores in all. |

## Trade-offs

| Choice | Default | Alternative | Why |
|---|---|---|---|
| Placement (`router.placement`) | In-zone replica: p99 26.5, 26.5 ms, 15.0 to 15.4 compute cores | Least-loaded: 32.9, 32.7 ms, 18.0 cores | A non-replica needs three remote replicas. |
| Grants (`compute.sync_grants_first`) | Overlap, as above | Sync first: 26.8, 27.0 ms, 17.5 cores on tmpfs | It asks all three replicas, and on a disk adds a second sync to the path. |
| Copyset width (`control.copyset_width`) | 10: p99 30.6, 28.5 ms, 16.1, 15.8 cores | 2: 29.1, 25.4 ms, 15.1, 15.0 cores | Narrow is faster, though its second run also had less steal. But then a node's data has two sources and one copyset to move, and one pair of failures takes all of it offline. [copyset-width.md](copyset-width.md) has the repair times. |
| `compute.hedge_delay` | 4 ms | 20 ms: about 0.2 fewer cores | On [separate machines](separate-machines.md) 20 ms had the worse p99. |

## The first release

Short quiet runs reached 25 ms, and the 120 s run 29. Compute nodes used a core more once their stores held flushed
tables. The host sustained five times the traffic: at 120,000/s on 15 nodes the profile was 37% socket calls, 13% lookups of
absent keys on three replicas, 13% flush and compaction, and flat otherwise.

## Second pass

[Our own event loop](event-loop.md), [the outcome index](outcome-index.md) and [code layout](code-layout.md) each have their own
gain. Together with the first pass they take the host from the baseline's 28.7 cores to 22.5, and p99 from 31 to 22 ms. Batching
and [the adaptive hedge](hedged-quorums.md) then carried ten times the traffic. Latency is very sensitive to the last cores: 2.5 more
add over 3 ms at p99, and so does a fraction of a core of steal.

| Idea | Result |
|---|---|
| Affinity groups of four cores | No gain |
| Normal scheduling for the busiest processes only | No gain |
| ring instead of aws-lc, whose key contexts are 4% of the samples with TLS | Compute 1.72, 1.81 → 1.86, 1.87 cores, beside 1.55 and 1.59 without TLS. I had expected its inline keys to save a cache miss per record. |
| rustls's unbuffered interface with one shared buffer | Not built. rustls's own code is 5% of the samples, so it could save at most half of the cost of TLS. [tls-records.md](tls-records.md) corrects that. |

## A stall of 200 ms

In most 120 s runs a few plans took 210 to 290 ms beyond their runtime, and the slowest OCR request took about 175 ms, which is a
failover. Short runs never showed it, because their plans are small. Polling `ss` caught a node's link in the persist state with one
64 KiB segment unsent and `rwnd_limited:216ms`. The link had carried only small packets, so its receive buffer had never grown. My
reading is that its window was below one loopback packet, and the sender waited for its probe timer. Two Python reproductions failed
to trigger it.

Every connection now starts with a buffer of at least 1 MiB. In two clusters side by side on Linux 7.3, each with 420 plans of up to
40 s, stalled plans fell from 9 to 0, and the slowest OCR request from 175 to 43 ms. On an idle machine with plans of up to 30 s,
neither build stalled in 630 plans, so that comparison confirms nothing.
In one 120 s run at port load afterwards, no plan was over 68 ms late and the slowest OCR request took 66 ms.

## After 0.4.0

A 125 s run on main had saturated the host with a p50 of 0.7 s ([cpu-over-time.md](cpu-over-time.md)), so we compared 0.4.0 with
b8098da on one idle 32-core host. Every request got a result. At port load, in runs of 12 s with 2 s of profiling:

| Build | p50, ms | p99, ms | Compute cores | Edge cores | Load cores |
|---|---|---|---|---|---|
| 0.4.0 | 25, 36 | 47, 152 | 20.1, 20.0 | 6.5, 7.0 | 2.2, 2.2 |
| b8098da | 41, 41 | 153, 192 | 19.6, 19.3 | 7.8, 7.8 | 2.5, 2.4 |
| Without heartbeats or probes ahead of calls | 30 | 137 | 19.8 | 7.4 | 2.3 |
| Without the claim time in load reports | 109 | 530 | 19.4 | 8.1 | 2.4 |

Both versions are at this host's limit, where single runs say little. So the rest ran at two thirds of the port's size, with the
same load on each node: `benchmarks/port.py --edge-routers 267 --compute-nodes 100 --devices 20000 --rate 40000 --duration 8
--bench='--longest-plan 100ms'`. The variants alternated, and each removed one thing with a temporary switch.

| Build | p99, ms | p99.9, ms | Compute cores | Edge cores | Load cores |
|---|---|---|---|---|---|
| 0.4.0 | 26.3, 25.9, 25.6, 25.7 | 28 to 29 | 16.0 to 17.0 | 5.48, 5.35, 5.27, 5.30 | 1.95 to 2.00 |
| b8098da | 40.7, 35.9, 39.3 | 50 to 71 | 15.8 to 16.7 | 6.27, 6.10, 6.01 | 2.24 to 2.27 |
| Without heartbeats | 37.0, 40.2, 35.9 | 53 to 72 | 16.5 to 16.7 | 6.01, 5.97, 5.93 | 2.11 to 2.12 |
| Without heartbeats or probes ahead of calls | 34.4, 33.5, 35.9 | 42 to 57 | 16.1 to 16.5 | 5.83, 5.68, 5.77 | 2.04 to 2.06 |
| Without the result log | 30.8, 30.5, 30.3 | 34 to 35 | 16.1 to 16.5 | 6.05, 5.96, 5.94 | 2.27 to 2.29 |

The p50 was 23.2 to 23.9 ms throughout. The regression is real, and has two parts.

- **CPU.** Edge routers use 15% more, or 19 µs per request, and the load generator 15% more. Heartbeats and probes are about half
  of the first and most of the second. The result log is a fifth of the first. We did not attribute the rest: the profile is flat.
  Compute nodes and context switches did not rise, so the guess that load reports and work stealing were the cause was wrong.
- **The tail.** The result log causes two thirds of the rise at p99, with only 0.14 cores. Our reading is that all edge routers get
  their first record when the load starts, so they all compress a batch at the same moment every 2 s, on the same 32 cores.
  The remaining 4.5 ms may be the keepalives of idle links, which are periodic too: TCP segments per second now alternate between
  345,000 and 366,000. Neither explanation was tested.

Nothing was changed. The probes are what lets a device leave a silent or slow edge router ([device-failover.md](device-failover.md)).
A random phase for the batches and keepalives would remove no work, and would help only where many nodes share a host.
`router.result_log_bytes = 0` turns the result log off. Runs of 12 s did not reproduce the p50 of 0.7 s, and we did not compare long runs.

## The collapse was the load generator's

On a slower host, 120 s at the port's size collapsed in 0.4.0 and in main alike, with a p50 of 8 and 13 s. Nearly all of that was send
lag, and in main's run seven cores were idle or stolen. Each of the six load processes needs almost half a core. Among 562 event loops it
gets less, and since those ask for a 100 µs slice, each node that it wakes preempts it. Once it is late, its devices probe and fail over,
which costs it more.

One run of 10 s each, in this order, with thin LTO and `--longest-plan 100ms`:

| Load processes | Their slice | The nodes' slice | p50; p99, ms | Send lag p99, ms | Steal, cores |
|---|---|---|---|---|---|
| 6 | 100 µs | 100 µs | 2,199; 10,704 | 10,649 | 4.7 |
| 24 | Default | 100 µs | 83; 3,028 | 2,901 | 2.1 |
| **24** | **100 µs** | **100 µs** | 38; 99 | 24 | 1.8 |
| 24 | Default | Default | 33; 76 | 15 | 2.0 |
| 6 | `SCHED_BATCH` | `SCHED_BATCH` | 65; 736 | 667 | 3.0 |
| 6, as before | Default | 100 µs | 2,674; 11,326 | 11,271 | 5.0 |

Steal differs between the rows, and a collapsed run may attract it by idling. On another machine, with fat LTO, six load processes and
15 s, p99 was 2,659 ms unchanged, 348 without the nodes' slice and 44 under `chrt --batch 0`, at a steal of 0.2, 0.3 and 1.0.

The generator now has the third row's settings. The nodes keep their slice, which protects them from functions on their own machine
([blob-transfer.md](blob-transfer.md)). Whoever crowds a host can start `up` under `chrt --batch 0`.
