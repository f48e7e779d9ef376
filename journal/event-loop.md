# tokio or a direct epoll loop; writing at once or batching

## Problem

At port load tokio was 8.6% of all samples and the reactor above it 2.6%, on a host that was 88% busy. No function stood
out. A wake-up passed the scheduler, the timer wheel, the signal and orphan queues and the I/O driver, and each of those
was a cache miss, since hundreds of other processes had run in between.

Unless a line says "idle machine", the figures come from 12 cores of a host that was also compiling. Two clusters (64 edge
routers and 24 compute nodes each, at the port's load per node) ran **at the same time** on those cores, so that both met
the same noise. Two copies of one binary differed by up to 3% that way.

## The loop

| Option | Result |
|---|---|
| Our epoll descriptor inside tokio's | Not built: it adds a system call to the same path. |
| tokio's descriptor inside ours | tokio exposes neither it nor its next timeout. |
| io_uring | Not built. It would merge system calls, but entering them and looking up descriptors was 2% of the profile. The rest is TCP and wake-ups, which it keeps. |
| Our loop on the main thread with `async-task`; tokio on a second thread for everything that requests do not pass | Kept. Compute 2.77, 2.74 → 2.63, 2.58 cores; edges 1.09, 1.08 → 0.98, 0.97. |
| One timerfd for all timers, armed only before blocking | Kept. Compute 2.33 → 2.24 cores, in one run. It also makes "input before timeouts" a property of the loop; under tokio that depended on the order of events. |
| Reading a face in its own task, so that a frame does not poll the revocation watch | Kept. With TLS, edges 1.18, 1.17 → 1.13, 1.13 cores. |
| Prefetching the endpoint and the TLS stream at each wake-up | No change in two runs. Dropped. |

I expected to recover nearly all of tokio's share, and got about half. The new loop still follows a chain of a dozen cold
pointers, and each miss costs about 0.4% of a wake-up.

The price: `tokio::task::spawn_local` panics on a node, and tokio's cooperative budget does nothing there, so the loop has
its own budget. `clippy.toml` forbids both calls.

## Batching

With few large nodes the kernel was 30% of the profile: a node that keeps up reads one or two frames per wake-up. A fixed
poll interval, at 120,000 requests/s on 3 edges, 3 zone routers and 6 compute nodes (one 6 s run each, one after another):

| Interval | Compute cores | Router cores | Load generator | p50 | p99 |
|---|---|---|---|---|---|
| None | 4.84 | 2.77 | 1.71 | 27.4 ms | 60.2 ms |
| 0.5 ms | 4.45 | 1.57 | 1.11 | 26.4 ms | 31.4 ms |
| 1 ms | 4.11 | 1.20 | 0.92 | 31.2 ms | 37.8 ms |

Before the shared timerfd, compute nodes gained nothing from it (4.90 → 4.86 cores at 0.5 ms), because each execution's own
timer interrupted them. At port load, 0.1 or 0.2 ms on the zone routers saved no CPU: the sleep costs what the saved
wake-ups did. So batching needs large batches: at first 32 frames and at most 1 ms. At 600,000 requests/s that gave a p99
of 51, 54 and 51 ms with cores to spare. With 24 frames and 0.6 ms, later 10 s runs on another machine gave 45 and 35 ms; the two
settings were not alternated.

A rule on the frame rate alone would have been wrong. Callers that wait for each reply produce a high rate with a few
requests, and 64 of them would be capped at 64 requests per interval. The interval is therefore also limited by the number
of pending requests, which is zero for cache hits.
