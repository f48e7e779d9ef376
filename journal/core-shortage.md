# Event loops on a host that is short of cores

## Problem

With six compute nodes and three edge routers on four cores, the highest rate of 64 KiB requests was below release 0.6.0's and [the peer's](cost-against-the-peer.md).
[Pacing](paced-event-loop.md) never began there, because it follows a thread's own CPU time, and no loop got half a core. Each waited for one for 70% of the time instead.
And a burst started [I/O threads](io-threads.md), which had no idle core to run on.

All figures are from a virtual machine with 32 AMD EPYC cores (Zen 3) and no other work. Four clusters ran at the same time on one disk, each with four cores for its servers and workers and four for its generator.
Each cell has three runs. CPU is µs per first-seen request, and times are ms beyond the 20 ms of work.

## Options

One binary with thin LTO had every variant behind temporary switches. The two higher rates ran for 2.5 s with a deadline of 250 ms. A *pause* is a sleep before the loop waits for input, until that long after its last wake-up.

| Variant | 2,400/s: CPU | p50 | 7,000/s: p50 | 9,500/s: results, % |
|---|---|---|---|---|
| Unchanged | 1,844, 1,815, 1,746 | 3.8 | 52, 97, 101 | 43, 59, 55 |
| Release 0.6.0, also with thin LTO | 1,710, 1,688, 1,656 | 3.6 | 52, 82, 133 | 64, 70, 86 |
| The peer | 1,925, 1,860, 1,852 | 8.5 | 55, 38, 42 | 71, 54, 86 |
| No I/O threads | 1,829, 1,810, 1,665 | 3.8 | 49, 82, 86 | 60, 56, 90 |
| Always a pause of 0.5 ms | 1,910, 1,771, 1,796 | 5.7 | 40, 62, 48 | 35, 50, 32 |
| 1 ms | 1,652, 1,529, 1,577 | 8.6 | 30, 38, 42 | 47, 37, 49 |
| 2 ms | 1,323, 1,298, 1,348 | 14.4 | 29, 164, 21 | 51, 27, 65 |
| 4 ms, and no I/O threads | 1,046, 1,096, 1,075 | 26.5 | 34, 31, 28 | 68, 81, 90 |
| A pause that grows to 2 ms from a wait for a core of 5% of the time | 1,979, 1,844, 1,950 | 5.2 | 30, 21, 24 | 42, 53, 58 |
| That, and no I/O threads | 1,985, 1,862, 1,956 | 5.3 | 26, 114, 18 | 83, 70, 81 |
| The kernel's default time slice for the loops | 1,706, 1,842, 1,742 | 3.6 | 32, 95, 51 | 38, 43, 55 |
| `SCHED_BATCH` for every thread and worker | 1,627, 1,733, 1,579 | 3.6 | 24, 64, 53 | 58, 43, 73 |
| `mi_malloc` in place of `mi_malloc_aligned` | 1,742, 1,829, 1,746 | 3.8 | 42, 177, 85 | 29, 39, 44 |
| A blob store of 1 MiB, so that frames reuse warm buffers | 1,708, 1,808, 1,735 | 3.6 | 66, 146, 48 | 37, 20, 60 |

- **A pause saves CPU only while cores are idle.** At 7,000/s every variant needed 860 to 1,030 µs, since a loop that waits for a core makes large batches anyway. I had expected half of that.
  What the pause gains there is latency, and so results within the deadline.
- **A constant pause of 2 ms meets the aim of 0.7 times the peer's CPU**, and one of 4 ms reaches 0.58. That costs 11 and 23 ms at the median, to save cores that have nothing else to do, so it is not the default.
- A pause below 1 ms costs more than it saves, since the loop wakes once from it and often again for its input. So the kept pause begins only at a wait of 25%. At 2,400/s the wait is 10%.
- `SCHED_BATCH` saves about 9%, because a woken loop no longer preempts the thread that has woken it: an edge router has 2.7 context switches per request instead of 3.8. But a loop would also wait behind a
  hash or a function, which [the short time slice](blob-transfer.md) is there to prevent. It was not kept. A node leaves a policy that it was started with alone, so `chrt --batch 0` selects it.
- Kernel TLS is still absent from the test kernels, and rustls 0.24 is still a pre-release.

## Decision

The protocol thread reads its time in the run queue from `/proc/thread-self/schedstat`. As that goes from 25% to 50% of the time, its pause goes from 0 to 4 ms, unless I/O threads are in use. Above 25%, those
need a load of 0.8 cores instead of 0.5. The sleep is in tokio's `on_thread_park`, so it follows all ready tasks, and senders need not wake the thread.

Both sides of this table are one binary with fat LTO:

| | Without | With |
|---|---|---|
| Highest rate with 99.9% results in 250 ms: 64 KiB | 5,208, 5,208, 4,754 | **6,847, 7,500, 7,500** |
| 256 KiB | 2,333, 2,130, 1,775 | 2,130, 2,130, 2,130 |
| 2 MB | 548, 500, 548 | 500, 600, 548 |
| CPU at 2,400/s of 64 KiB | 1,943, 1,942, 1,812 | 1,902, 1,942, 1,785 |
| `overload.py` with crops: mean results a second of 7 s at 5,000 first-seen/s | 4,630, 4,750, 4,330 | 4,040, 4,370, 4,270 |
| At 7,500/s | 3,600, 3,600, 3,750 | 3,420, 3,930, 4,300 |
| At 14,000/s | 2,730, 3,040, 3,070 | 2,490, 3,100, 2,830 |

Just past the capacity that looked like a loss of 8%. I guessed that the busiest zone's nodes had won a larger share of the cores through their I/O threads, and tried other thresholds.
This series had thin LTO, and its host had more other work. The variants of one run were simultaneous.

| Variant | Highest rate at 64 KiB | Mean results a second at 5,000/s |
|---|---|---|
| Without | 4,754, 4,754, 5,208 | 3,560, 2,830, 3,680, 4,240, 3,750, 3,900 |
| **As kept** | 6,250, 6,250, 5,705, 6,250, 6,847, 5,705 | 3,690, 3,080, 3,910, 3,970, 3,620, 4,120 |
| I/O threads from 0.62 cores | 6,250, 5,208, 5,705, 5,705, 5,208, 5,705 | 3,600, 3,690, 3,810 |
| The pause alone, with I/O threads from 0.5 cores | 6,250, 5,208, 5,705, 6,847, 6,250, 4,754 | 3,440, 3,120, 4,250, 4,030, 3,920, 4,200 |
| A pause of at most 2 ms | 5,208, 6,250, 5,705 | 2,910, 3,970, 3,990 |

The loss did not repeat, so **the change raises the highest rate at 64 KiB by 30% to 45%, and has no shown effect on an overload or on larger images.** The pause has most of that gain. The higher threshold's
own gain is within the noise here, and rests on the first table's rows without I/O threads.
