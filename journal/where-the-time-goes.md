# Where the time goes in the frame mix

The job is 3,750 first-seen requests a second on each of three compute nodes, with the
[frame mix](../docs/reference/bench.md#the-frame-mix): 22,500 requests/s in all. The aim is a p99 within 1.5 times the floor for
crops and 2 times for frames, with 99.99% results. One command prints every table of a run:

```sh
benchmarks/dense.py --seconds 8 --node-rates 500 1000 1875 3750 5000 [--binary OTHER_SERVERS]
```

## Before any work on dense nodes (commit b355f7fc)

One quiet virtual machine with 32 AMD EPYC cores ran the three compute nodes, six edge routers, 96 workers and the generator, with
TLS, ext4 and thin LTO. This is a fifth of the port's 60,000 requests/s by node count, and 38% by load. Each load ran three
times for 8 s, on a new cluster with a new seed. Times are milliseconds, and a request without a result counts as infinite.

| First-seen/s per node | Requests with a result, % | Crops' p50 | Crops' p99 | Frames' p99 | Floor, crops; frames | Host busy |
|---|---|---|---|---|---|---|
| 500 | 100, 100, 100 | 26, 25, 25 | 44, 39, 35 | 72, 67, 56 | 24; 25 | 12% to 14% |
| 1,000 | 100, 100, 100 | 29, 26, 27 | 83, 44, 60 | 459, 81, 117 | 24 to 27; 26 to 27 | 21% to 23% |
| 1,875 | 94.7, 95.7, 93.6 | 65, 50, 43 | Infinite | Infinite | 26; 26 to 27 | 34% to 36% |
| **3,750** | **59, 66, 65** | Infinite, 131, 77 | Infinite | Infinite | 26 to 27; 26 to 28 | 46% to 47% |
| 5,000 | 53, 49, 49 | Infinite | Infinite | Infinite | 25 to 26; 26 to 30 | 50% |

No answer was wrong or late in these runs. The send lag's p99 was 0.8 to 1.2 ms at every load. A node completed 1,710 to 1,760
first-seen requests a second at 1,875, and 1,780 to 2,050 at 3,750.

### The limit

**Latency.** The floor is sampled in each run: 20 ms of work, one upload, one SHA-256, four round trips and two syncs. Its median is 21 ms for a
crop and 22 ms for a frame. Its p99 is 24 to 27 ms, so the aim is about 39 ms for crops and 53 ms for frames.

**CPU.** On the same machine, one core hashes at 1.55 GB/s and runs AES-128-GCM at 3.02 GB/s (`openssl speed`, 16 KiB blocks), and copies 512 MiB
at 13 GB/s. A TCP send or receive is counted as one such copy. A first-seen image has 157 kB on average. With the duplicates that
carry their bytes, which are crops and frames of up to 256 KiB, devices send 220 kB for each. The limit has only the first copy cross to a
compute node.

| µs per first-seen request | Counted as | Limit | Measured at 1,875/s | Ratio |
|---|---|---|---|---|
| Compute node | Receive 12, decrypt 52, hash 101, copy to the worker 12 | 177 | 595 to 610 | 3.4 |
| Edge router | Receive 17 and decrypt 73; encrypt 52 and send 12 | 154 | 580 to 662 | 3.9 |
| Generator | Encrypt 73, send 17 | 90 | 537 to 546 | 6.0 |
| Worker | Read every byte once | 12 | 106 to 115 | 9 |
| All, and the cores that 11,250/s would need | | 433; 4.9 | About 1,850; 21 | 4.3 |

The limit omits all work per request and per packet, and is generous about TCP: a bare loopback stream of 256 KiB writes cost
this machine 0.62 s/GB to send and 0.41 to receive, against the copy's 0.077. With those costs the limit is 230 µs for
a compute node, 313 for an edge router and 208 for the generator. So even at the limit, the target needs 0.7 to 0.9 of a
core on the average compute node, and 0.9 to 1.1 on that of the busiest zone. One thread cannot do it with a short queue.

### Phases of a request

Each table is the run with the median result among its three. The last two columns are the mean of the slowest 1% of the results, and how often
that phase was their main delay. The 20 ms of work are omitted. A device's own hashing precedes the scheduled time. By the floor's
samples it would add 0.04 ms to a crop, and 0.3 ms to the median frame or 1.8 at the p99.

| 500/s per node | Crops' p50 | p90 | p99 | Slowest 1% | Cause | Frames' p50 | p90 | p99 | Slowest 1% | Cause |
|---|---|---|---|---|---|---|---|---|---|---|
| Send lag | 0.1 | 0.2 | 0.9 | 0.2 | | 0.1 | 0.2 | 0.9 | 0.2 | |
| To the node | 0.6 | 2.6 | 12.3 | **15.0** | **98%** | 0.5 | 2.9 | 12.8 | 9.1 | 4% |
| Upload | 0 | 0 | 0 | 0 | | 3.3 | 11.0 | 32.4 | **39.9** | **96%** |
| Queue | 0.1 | 1.2 | 4.3 | 1.5 | | 0.1 | 1.0 | 4.0 | 0.6 | |
| Claim | 1.0 | 2.0 | 3.7 | 1.9 | 1% | 1.1 | 2.1 | 3.9 | 1.3 | |
| Hand-off | 0.5 | 1.3 | 3.2 | 1.5 | 1% | 0.7 | 2.1 | 4.3 | 2.3 | |
| Store | 1.0 | 2.0 | 3.7 | 1.6 | | 0.9 | 2.0 | 3.6 | 1.0 | |
| Reply | 0.5 | 1.6 | 3.5 | 1.4 | | 0.5 | 1.5 | 3.1 | 0.5 | |
| Total | 24.6 | 29.7 | 38.8 | | | 28.5 | 39.3 | 66.6 | | |
| Floor | 21.1 | 21.8 | 23.5 | | | 21.7 | 23.0 | 24.7 | | |

At the target, the phases are those of the requests that got a result.

| 3,750/s per node | Crops' p50 | p90 | p99 | Slowest 1% | Cause | Frames' p50 | p90 | p99 | Slowest 1% | Cause |
|---|---|---|---|---|---|---|---|---|---|---|
| Send lag | 0.1 | 0.2 | 0.9 | 0.2 | | 0.1 | 0.2 | 0.8 | 0.2 | |
| To the node | 22.3 | 36.2 | 64.2 | **82.7** | **99%** | 21.7 | 36.1 | 61.0 | 23.2 | |
| Upload | 0 | 0 | 0 | 0 | | 699 | 1,434 | 1,707 | **1,784** | **100%** |
| Queue | 0.8 | 3.5 | 5.4 | 1.7 | | 0.7 | 3.1 | 5.1 | 1.0 | |
| Claim | 2.6 | 3.7 | 5.9 | 2.7 | | 2.6 | 3.6 | 5.8 | 2.6 | |
| Hand-off | 1.2 | 2.3 | 4.7 | 1.4 | | 1.3 | 2.6 | 5.7 | 2.1 | |
| Store | 2.9 | 3.9 | 6.1 | 2.9 | | 2.8 | 3.8 | 6.0 | 2.7 | |
| Reply | 2.1 | 7.0 | 21.9 | 17.1 | 1% | 1.8 | 4.0 | 13.7 | 1.6 | |
| Floor | 21.6 | 22.6 | 25.6 | | | 22.3 | 24.3 | 27.5 | | |

### What the threads did

These are the same two runs. The shares are those of each row's busiest thread. Kernel time includes TCP.

| Load | Threads | Cores | User | Kernel | Disk | Waiting for a core | Idle |
|---|---|---|---|---|---|---|---|
| 500/s | Compute event loops | 1.17 | 28% | 18% | 0% | 5% | 50% |
| | Compute sync threads | 0.33 | 1% | 10% | 12% | 18% | 59% |
| | Edge event loops | 0.99 | 13% | 9% | 0% | 5% | 73% |
| | Generator | 0.78 | 6% | 4% | 0% | 5% | 85% |
| 3,750/s | Compute event loops | 2.99 | **74%** | **26%** | 0% | 0% | **0%** |
| | Compute sync threads | 0.45 | 1% | 14% | 13% | 24% | 48% |
| | Edge event loops | 4.85 | 53% | 36% | 0% | 0% | 11% |
| | Generator | 4.90 | 19% | 12% | 0% | 6% | 62% |

### Why the slowest were slow

- **They waited for one thread.** All three compute event loops were saturated at the target, and the busiest already at 1,875/s, while
  half of the host or more was idle. The busiest edge router followed at 89% to 92%. Queue, claim, hand-off and store each stayed under 10 ms at the p99 at
  every load, so neither workers, replication nor disks were the limit.
- **Crops waited before the node had read them,** in the sockets and routers that they share with frames. Even at 500/s, half of the slowest 1% fell into
  one or two intervals of 100 ms.
- **Frames waited for their upload.** At 500/s the slowest had 1.0 to 1.2 MiB on average, and their upload took 32 to 48 ms where the
  floor's took about 3.
- **They were mostly in the busiest zone.** At 1,875/s its node had 34% to 38% of the results, and 61% to 100% of the slowest 1%.
- Not explained: a sync thread waited for a core for about a fifth of the time, even on a host that was 88% idle.

### The next limit is the host's CPU

To see what parallelism alone would give, the target's total load went to twelve compute nodes and eighteen edge routers
(`--node-rates 938 --compute-nodes 12 --edge-routers 18`). The host was then 81% busy, and the event loops waited for a core
for 21% to 33% of the time. In three runs 92.5%, 99.7% and 100% of the requests got a result, and the best p99 was 281 ms for crops and
900 for frames. The generator waited too: its send lag's p99 was 20 to 48 ms, and two runs had 4 and 3 violations. Those that were
printed were timeouts delivered up to 46 ms after their deadline. So on one host the target needs less CPU time per request, and not only
more threads. Such a run's send lag shows when the host, and not a node, is the limit.

## The generator

It must send 2.5 GB/s beside the cluster, so the options differed in what a new image costs during the run.

| Option | Cost at the target | |
|---|---|---|
| Generate and hash each request's bytes on a thread, ahead of its time, as `port-images` did | 2.3 cores for SHA-256 alone (derived), and an allocation for each request | Replaced |
| One fixed body with a new suffix, continuing a saved hash state | A copy for each request | Not built: a chunked store could deduplicate such images |
| Slices of a random pool at distinct offsets, hashed before the run | Nothing. The run starts a few seconds later. | Kept |

The slices overlap, at shifted offsets. Nearfield addresses a blob by the digest of all of it and compresses no input, so it cannot gain from that. A
design that deduplicates by content-defined chunks would need another generator. Each process has its own pool of 80 MiB, so the bytes come from memory and not
from a cache. In a profile on a busy Intel host, the generator's own functions were a few percent of its time. Copies in the
client library and TLS took 18%, encryption 8% and the kernel 32%.

The first version's median send lag was 0.9 ms, which was the 1 ms resolution of the runtime's timer. With a `timerfd` it is 0.06 to 0.09 ms.

Crops' and frames' sizes and functions depend on an image's index and not on the seed, since the most repeated image is about 6% of all repeats. The bursts
still differ between seeds, which probably explains much of the spread at 1,000/s: with half of the slowest requests in two or three
bursts, 8 s is a small sample of a p99.

## Sixteen machines

**The question, written before the run.** Three nodes share one host's cores with their routers and the generator, and have no network. Does a node's load hold
on 16 separate machines at the port's 60,000 requests/s, and if not, is the limit the network, one slow machine or coordination?

The servers were commit 3047cc17, which has the I/O threads, shared inputs and result files. There were 16 compute machines, 16 machines with two edge
routers each and 12 generators, all virtual with 8 cores, in two zones with 59% and 41% of the load, and 30,000 devices. Their network is a user-space tunnel with a round trip
of 2 ms, which uses the machines' own cores. Processors differ between machines by up to a factor of two, and clocks by up to 13 ms. Each load ran **once**, for 10 to 12 s.

**The limit** is the network. Bare TCP carried 5.6 GB/s from the generators to the edge machines, and 208 to 622 MB/s from each edge machine. The port's load
needs 6.6 GB/s on the first hop, and 3.9 of them on half of the edge machines. So this hardware could carry at most about 45,000 requests/s, if every machine were
an average one. The least latency is the floor, sampled in each run.

| Requests/s | Share of that limit | With a result | Crops' p50; p99 | Floor's | Frames' p50; p99 | Floor's | Late replies |
|---|---|---|---|---|---|---|---|
| 16,000 | 36% | 100% | 42; 113 | 31; 76 | 60; 201 | 36; 93 | 0 |
| 32,000 | 71% | 97.3% | 50; infinite | 32; 163 | 74; infinite | 37; 177 | 874 |
| **60,000** | 133% | **78.0%** | 517; infinite | p99 1,074 | 939; infinite | p99 2,784 | 388 |

No answer was wrong and nothing ran twice. The late replies that were printed were timeouts, up to 23 ms after their deadline.

| Phase, ms | Crops at 16,000/s: p50 | p99 | At 32,000/s: p50 | p99 | Frames at 16,000/s: p50 | p99 | At 32,000/s: p50 | p99 |
|---|---|---|---|---|---|---|---|---|
| Send lag | 0.1 | 2.5 | 0.1 | 7.4 | 0.1 | 2.5 | 0.1 | 6.8 |
| To the node | 6.1 | **50** | 9.3 | **1,074** | 5.6 | 51 | 8.7 | **767** |
| Upload | | | | | 18.8 | **115** | 22.8 | **687** |
| Queue | 0.0 | 3.1 | 0.2 | 3.5 | 0.0 | 3.0 | 0.2 | 3.5 |
| Claim | 3.7 | 18.7 | 4.1 | 17.5 | 3.8 | 18.6 | 4.1 | 17.0 |
| Hand-off | 0.6 | 6.1 | 0.6 | 4.7 | 0.7 | 7.5 | 0.7 | 4.8 |
| Store | 3.7 | 19.6 | 4.1 | 17.6 | 3.7 | 18.4 | 4.0 | 17.1 |
| Reply | 6.2 | 29.8 | 8.3 | 64.1 | 5.7 | 27.2 | 7.8 | 59.5 |

| Across machines, at 32,000/s | Lowest | Half | 90% | Highest |
|---|---|---|---|---|
| Generators: last reply, s after the start of a 12 s run | 12.1 | 12.2 | 12.3 | 13.6 |
| Compute: crops' p99 of the results, ms | 1,069 | 1,117 | 1,223 | 1,327 |
| Compute: p99 of the claim, ms | 8 | 14 | 23 | 51 |
| Compute: computing in user space, % of cores | 8 | 10 | 15 | 15 |
| Compute: kernel, which includes TCP | 23 | 27 | 31 | 32 |
| Compute: waiting for the disk | 4 | 6 | 7 | 7 |
| Compute: taken by the hypervisor | 1 | 7 | 18 | 30 |
| Compute: idle | 30 | 47 | 59 | 61 |
| Edge: user space; kernel; idle | 5; 20; 44 | 6; 23; 58 | 8; 26; 70 | 9; 28; 72 |
| Generators: taken by the hypervisor | 4 | 13 | 38 | 54 |

**Why the last were last.**

- At 16,000/s it was one slower machine: a compute node with 4% of the results had 44% of the slowest crops and 34% of the slowest frames.
  Its p99 was 231 ms, against 99 for the median node. Shares follow a node's queue, and so miss a node that is slow to *receive*.
- At 32,000/s the tail was before the compute nodes, and equal on all of them. One generator lost 54% of its CPU time to the hypervisor, and only one
  reported late replies. That it caused the 2.7% without a result is likely, but the records were not split by generator.
- At 60,000/s the links were full, and even the floor took seconds. The event loops still had room: the busiest was 19% idle on a compute node, and 54% on an edge router.
  **Overload control did badly here:** 103,474 requests failed, and only 28,762 got `busy`. The edge routers' window measures the time after
  the router, so it probably did not see the queues on the devices' side.

So the question is answered only in part. Coordination is not the limit: claim and store stayed at about two round trips each. The network is, and
these machines cannot show the port's load with whole frames.

## After I/O threads, shared inputs and result files (commit deee1a30)

The same quiet 32-core EPYC and command as in the first table, with three runs of 8 s that alternated with b355f7fc and shared its generator. No run lost over 3 s
to waiting virtual CPUs. The output was filtered to fit, and the filter dropped the line with the count of violations; every run exited with 0.

| First-seen/s per node | Servers | First-seen requests without a result | Crops' p99 | ÷ floor | Frames' p99 | ÷ floor | Server CPU, µs |
|---|---|---|---|---|---|---|---|
| 1,875 | Before | 4,617; 4,911; 2,717 of about 45,000 | Infinite | | Infinite | | 1,368; 1,168; 1,219 |
| 1,875 | After | 0; 0; 0 | 35, 35, 33 | 1.49, 1.43, 1.43 | 50, 50, 48 | 1.96, 1.97, 1.88 | 1,749; 1,721; 1,713 |
| 3,750 | Before | 46,523; 44,265; 40,781 of about 90,000 | Infinite | | Infinite | | Saturated |
| **3,750** | After | **338**; 0; 0 | 136, 65, 70 | **5.4, 2.5, 2.7** | 419, 153, 165 | **16, 5.9, 6.2** | 1,450; 1,466; 1,443 |

The limit is unchanged: a floor of 23 to 27 ms, and 331 µs of server CPU, or 543 with real TCP. So the latency at the port's normal load is within twice
the limit, and the CPU time is 2.7 times the higher limit at the target. The rest is the run with the median p99 at 3,750/s.

| Phase, ms | Crops' p50 | p99 | Main delay of the slowest 1% | Frames' p50 | p99 | Main delay |
|---|---|---|---|---|---|---|
| To the node | 1.8 | **35.9** | **100%** | 1.8 | 35.6 | |
| Upload | | | | 6.9 | **109** | **100%** |
| Queue | 1.2 | 4.1 | | 1.2 | 4.0 | |
| Claim | 2.0 | 7.1 | | 2.0 | 7.2 | |
| Hand-off | 1.2 | 5.1 | | 1.3 | 5.1 | |
| Store | 2.0 | 7.2 | | 2.0 | 7.1 | |
| Reply | 2.1 | 12.1 | | 2.0 | 10.8 | |

| Threads; the shares are the busiest one's | Cores | User | Kernel | Disk | Waiting for a core | Idle |
|---|---|---|---|---|---|---|
| Compute protocol threads | 2.4 | **62%** | **22%** | 0% | 9% | **8%** |
| Compute I/O threads | 3.1 | 44% | 18% | 0% | 9% | 28% |
| Edge protocol threads | 1.4 | 19% | 8% | 0% | 19% | 53% |
| Edge I/O threads | 7.1 | 40% | 21% | 0% | 9% | 30% |
| Generator | 4.9 | 17% | 15% | 0% | 14% | 55% |

**What stands in the way.** The slowest requests still wait before the node has read them. The busiest node's protocol thread is idle for 8% of the time, so a burst
queues in front of it. It needs less work per request or a second thread, and its [profile is flat](io-threads.md#what-limits-it-now). The edge routers' I/O threads are the
largest CPU cost, at 630 µs a request against a limit of 313.

## After pacing and a larger inbox share (commit b6fe6a44)

[Paced event loop](paced-event-loop.md) has each change's own gain. The same kind of machine ran three runs that alternated with 35e7f2e0, each side with its own generator and with equal seeds.
No run had a violation. "Stolen" is the share of CPU time that other tenants took, and it decides the first two pairs at 3,750/s, so only the third compares like with like.

| First-seen/s per node | Build | Results, % | Crops' p99 | ÷ floor | Frames' p99 | ÷ floor | Compute and edge CPU, µs | Stolen, % |
|---|---|---|---|---|---|---|---|---|
| 1,875 | Before | 100 | 33, 36, 32 | 1.39, 1.43, 1.36 | 47, 52, 46 | 1.86, 1.99, 1.79 | 1,645; 1,696; 1,651 | 0, 1, 0 |
| 1,875 | After | 100 | 34, 35, 33 | 1.41, 1.43, 1.37 | 45, 48, 44 | 1.70, 1.82, 1.72 | 1,597; 1,568; 1,565 | 0, 0, 0 |
| 3,750 | Before | 99.3, 99.6, 100 | Infinite, 132, 76 | Infinite, 4.7, 3.0 | Infinite, 808, 171 | Infinite, 28, 6.2 | 1,375; 1,366; 1,383 | 8, 6, 0 |
| **3,750** | After | 100 | 66, 109, 53 | **2.7, 3.7, 2.1** | 107, 223, 85 | **4.2, 7.4, 3.2** | 1,335; 1,337; 1,339 | 0, 8, 0 |

Pacing adds about 1 ms to the median at both loads. This is the third pair at 3,750/s:

| Phase, ms | Before: p50 | p99 | After: p50 | p99 |
|---|---|---|---|---|
| Crops: to the node | 1.9 | **39** | 1.6 | 13 |
| Queue | 1.1 | 4.0 | 1.1 | 4.1 |
| Claim | 2.1 | 8.4 | 3.3 | 8.5 |
| Hand-off | 1.2 | 5.9 | 1.5 | 5.4 |
| Store | 2.1 | 8.4 | 3.1 | 8.5 |
| Reply | 2.1 | 14 | 2.4 | 10 |
| Frames: upload | 6.4 | **111** | 7.0 | **39** |

| Busiest thread of | Before: user, kernel, waiting for a core | After | µs per request, before | After |
|---|---|---|---|---|
| Compute protocol threads | 60%, 19%, 11% | 56%, 13%, 6% | 197 | 175 |
| Compute I/O threads | 43%, 18%, 10% | 38%, 18%, 8% | 263 | 242 |
| Edge I/O threads | 37%, 19%, 11% | 36%, 18%, 7% | 599 | 582 |

**What stands in the way.** The aim of 1.5 and 2 times the floor is still missed. No phase now dominates a slow crop, and the median of 34 ms leaves 3 ms below the aim of 37. So the
aim needs a shorter claim and store, which means a protocol thread with so little work per request that it needs no pacing. Frames still wait in their upload, on the two threads of one link.

One process on eight cores, offered 16,000 crops/s with as many duplicates, served 97.2%, 83.7% and 93.9% before (0%, 4% and 0% stolen), and 81.6%, 97.3% and 97.0% after (11%, 0% and 0%). The rest
got `busy`, and before some also failed. Its protocol thread is still the limit, with 74% of a core in user space.

The other aims have no figure from a quiet machine. These are single local runs at 1,875/s on a host with no idle core, where even the plain mix was at twice the floor. They show only that no run had a violation, and where to look.

| Run | Crops' p99, ms | Frames' p99 | Results, % |
|---|---|---|---|
| Crops alone, at their rate in the mix | 53 | | 100 |
| The mix, with four functions | 64 | 123 | 100 |
| One function | 64 | 105 | 100 |
| 60 functions, with 8 deployments | 107 | 247 | 100 |
| The busiest zone is cut off for 5 of 15 s | 166; 268 in those 5 s | 382 | 99.8 |
| Its compute node is killed, and restarts after 5 s | 203; infinite after the restart | 607 | 99.6 |

At 800/s the cut still gave a p99 of 230 ms in its 5 s, nearly all before the node. That fits a failover after two timeouts of 80 ms, which affects over 1% of so short a period. The losses after the restart were not diagnosed.

## The other aims on a quiet machine (commit 860f9873)

The 32-core EPYC again, with at most 2% stolen. Each cell has three runs, as the p99 divided by the floor. Every request got a result, with no violation. Only the first two rows alternated.

| Run | Crops | Frames |
|---|---|---|
| 3,750/s, commit 35e7f2e0 | 2.88, 2.61, 2.44 | 7.62, 5.83, 5.24 |
| 3,750/s | 2.74, 2.27, 2.13 | 5.20, 3.33, 3.81 |
| 1,875/s, one function | 1.51, 1.41, 1.41 | 1.96, 1.75, 1.92 |
| Its crops alone | 1.52, 1.43, 1.37 | |
| 1,875/s, 60 functions with deployments | 2.04, 1.49, 1.49 | 3.66, 1.92, 1.86 |
| 1,875/s, with the busiest of three zones killed for the second third of 12 s | 1.96, 3.64, 2.40 | 2.53, 4.99, 3.23 |

In milliseconds, crops beside frames took 1.05, 1.08 and 1.13 times as long as alone, and with 60 functions 1.39, 1.11 and 1.07 times as long as with one. The aim for both is 1.25.
At 3,750/s, the crops' gain lies partly within the earlier range. The loss misses its aim of 2 and 2.5, although the p99 is of the whole run and not only of the fault. It is one zone of three, and no room with a witness.

A GPU run of a batched model in the sandbox is still missing, because no GPU was available.
