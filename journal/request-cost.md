# The image request's cost, profiled again

The goal was half of the peer's server CPU, from 0.87. It was missed: alternating runs on a quiet machine ended at 0.86.

## Profile

Six compute nodes and three edge routers on four cores, with ext4, before the changes below. Per first-seen request:

| Thread | µs at 2,400/s | Switches | Largest items in a second run under `perf`, µs | µs at 7,000/s, saturated, fat LTO |
|---|---|---|---|---|
| Compute node's loop | 803 | 10.0 | Waking others 130, SHA-256 56, allocator 45, switching 39, copies 29, AES 20 | 465 |
| Its sync thread | 293 | 11.4 | `pwrite` 234, of which notifying the device 45; waking the loop 29 | 115 |
| Its flush thread | 56 | 0.1 | Includes the one training of a dictionary | 36 |
| Edge router | 335 | 3.3 | Waking others 46, copies 31, AES 28, allocator 20 | 300 |
| Client with the generator | 460 | | Waking others 106, SHA-256 53, copies 17, AES 13 | 484 |

Only the device and the executor hash an image. No function of ours exceeds 1.5% of a server's loop. Eight of the compute loops' ten
wake-ups are the protocol's: the Interest, the worker's reply, and a message, a sync and a vote in each of two rounds. A 5 KiB image
costs 1,544 µs, so bytes are not the cost. Half of the peer would need fewer rounds or syncs, and the proof needs them all.

## Changes

Clusters ran at the same time on the same 24 cores, with data on tmpfs, for two or three rounds. Ratios are of the event loops' CPU.

| Change | Gain | Kept |
|---|---|---|
| [Fat LTO](fat-lto.md) | 1% to 12% | Yes |
| One TLS read buffer per thread, and [the log's queue](request-log.md#its-cost), with images | Edge 1% to 2%, compute under 1%. Not measured apart. | Yes |
| That queue, and a prompt result in place of the probe ahead of a call, without images | Edge 3% to 6%. But compute nodes, which neither touches, gained 2% to 7% between these builds. | The queue |
| One allocation for an HTTP body of known length | Edge 0.5% and 3%, which the second row may explain; a third fewer page faults | Yes |
| tcmalloc for mimalloc 3 | Edge 6% to 7%, compute 5% | No: it adds a C++ build |
| mimalloc 2 | Edge 2% to 3%, compute 1% to 2%, with eight times the page faults or more in compute nodes | No |
| glibc's allocator | Edge 4% worse, compute 4% better | No |
| jemalloc | 2% to 4% worse | No |
| No purging in mimalloc | None | No |
| SHA-256 from aws-lc or sha2 0.11 | None: each takes 38 µs for 64 KiB in a warm loop | No |
| Profile-guided optimization | Not measured: `llvm-profdata` 22.1.2 crashed in its merge | |

I took the profile's 53 µs of SHA-256, against OpenSSL's 38, for a slow library, which was wrong. A shared core for the sync thread and
io_uring stay rejected, since their gain ends when cores are busy ([sync-cost.md](sync-cost.md)).

## Against 0.4.0

Three alternating runs on a quiet 32-core machine, with the first four rows:

| | 0.4.0 | After |
|---|---|---|
| Images: server CPU, µs | 1,571, 1,778, 1,517 | 1,729, 1,631, 1,696 |
| Client CPU, µs | 554, 615, 542 | 499, 486, 489 |
| Highest rate, thousands/s | 8.2, 6.8, 6.8 | 6.3, 6.8, 7.5 |
| Two thirds of the port without images: edge cores | 5.30, 5.34, 5.25 | 5.89, 5.83, 5.82 |
| Compute cores | 15.7, 16.2, 16.0 | 15.1, 15.5, 15.6 |
| p99, ms | 38, 27, 27 | 46, 36, 32 |
| Steal, cores | 4.6, 0.7, 1.0 | 3.5, 1.7, 0.4 |

The edge routers' [regression](one-host-latency.md#after-040) fell from 15% to 10%, and the servers' sum is level. Heartbeats and the log
remain. The log is no longer most of the tail: in small simultaneous clusters p99 was 25.4 and 26.8 ms for 0.4.0, 31.2 and 31.0 now, and
29.8 and 30.2 without the log. A third round was disturbed, at 47 to 70 for all. My untested guess for the other 4 ms is that a request
now queues at its replica where 0.4.0 tried another node.

## HTTPS under a stall

In two runs on a busy host, in which the Rust client's added p99 was 25 and 70 ms, over 1% of the HTTPS requests got no result. The
generator opens a connection for each concurrent request, so a stall probably causes handshakes that prolong it. That was not examined.

## A second search

I expected to find messages or timers that had been added since 0.4.0. System calls per first-seen request, in six compute nodes at 1,200
first-seen requests/s, show none:

| | Socket writes | Syncs | `epoll_wait` | Of those, without an event |
|---|---|---|---|---|
| Without duplicates | 6.0 | 3.0 | 5.9 | 0.4 |
| With one duplicate each | 7.9 | 3.6 | 8.0 | 0.4 |

Six writes are the protocol's minimum: a claim, a store, two votes, the worker's request and the reply. The third copy and the commit cause
no write or sync of their own. The host was busy, so some of the four syncs and eight wake-ups were shared.

On a quiet machine with tmpfs and thin LTO, one run each, the benchmark's duplicates are a quarter of the cost:

| µs per first-seen request | Edge routers | Compute loops | All servers |
|---|---|---|---|
| Three edge routers, no duplicates | 296 | 720 | 1,141 |
| One duplicate each | 483 | 899 | 1,525 |
| The same through 16 edge routers | 683 | 961 | 1,792 |

A duplicate in another zone reaches another replica, with its image. One replica for all zones would merge it there, but two thirds of
all images would then cross zones, so that was not built.

Then eight clusters ran at once on 32 cores, three times. Ranges are of the event loops' CPU against the unchanged build:

| Change | Edge router | Compute node | Kept |
|---|---|---|---|
| Lists of the most recently freed blocks in front of mimalloc | 0.95 to 0.97 | 0.96 to 1.00 | No: commit 87642e3, reverted. It is an allocator of our own. |
| tcmalloc | 0.95 to 0.97 | 0.96 to 0.98 | No, as above |
| Those lists, and a private copy of the code in huge pages | 0.99 to 1.00 | 1.04 to 1.07 | No |
| And huge pages for the heap | 0.98 to 0.99 | 1.04 to 1.06 | No |
| `opt-level = "s"` | 1.08 to 1.10 | 1.36 to 1.37 | No |
| Reno for devices too | 0.99 to 1.00 | 0.98 to 0.99 | No |

I expected smaller code and huge pages to help a process that wakes with cold caches, and both were worse. A private copy probably loses the
cache lines that nodes on one host share. `const-hex` would save under 1% by the profile, but it accepts and writes a `0x` prefix, so it is
no replacement for `hex`. On ext4 without a journal, a fifth of the sync thread writes the inode's modification time, which no flag avoids.

Half of the peer's CPU is about the [roofline](#the-manuals-figures-for-that-release) with idle cores. What remains within reach is the
syncs' hand-off, 10% to 13%, which needs an event loop that another thread can take over during a sync. That was not built.

## The release

[The manual](#the-manuals-figures-for-that-release) had three alternating runs of 833d649. Its server CPU is 2% to 3% above 0.4.0's in each, and its client's 15% to 18% below.
The p99 and the highest rate differ more between runs than between those releases. On one host the whole port's p99 was 40 to 54 ms in each 10 s, with 30.4 of 32 cores busy.

HTTPS added 115 to 222 ms at p99 in runs of 6 s, although its median is the native client's. The generator starts without connections, so I suspect their handshakes.
On a heavily loaded host its p99 was 172 over 6 s and 59 over 40 s, against the native client's 43 and 48. That fits, but proves little.

## The manual's figures for that release

The peer is three nats-server processes, with Valkey and one replica for claims and synced results. It has no failover,
progress or authentication. Servers and workers have four quiet cores and the generator four others, with data on ext4,
in three alternating runs of:

```sh
taskset -c 0-7 benchmarks/images/compare.py --seconds 6 --find-max-rate
```

| | Nearfield | Peer | Ratio of medians |
|---|---|---|---|
| p99 beyond the 20 ms of work | 6.2, 6.0, 13.3 | 14.6, 14.2, 16.1 | 0.42 |
| Server CPU per first-seen request at 2,400/s, µs | 1,807, 1,621, 1,738 | 2,090, 1,933, 2,062 | 0.84 |
| Client CPU with `Client::new_on_runtime`, µs | 497, 482, 496 | 447, 426, 467 | 1.11 |
| Highest rate with 99.9% results, thousands/s | 8.2, 8.2, 6.3 | 6.8, 7.5, 5.7 | 1.20 |

Earlier releases alternated with those runs, through `--sides baseline`:

| | 0.4.0 | 0.3.0 |
|---|---|---|
| p99 beyond the work | 27.3, 5.6, 11.4 | 7.1, 7.7, 7.2 |
| Server CPU, µs | 1,754, 1,568, 1,708 | 2,022, 1,907, 1,911 |
| Client CPU, µs | 607, 565, 586 | 649, 632, 608 |
| Highest rate, thousands/s | 8.2, 6.8, 6.8 | 7.5, 5.7, 7.5 |

Over HTTPS the request took 1.13 times the server CPU, and 3.3 to 3.6 ms beyond the work at the median. Its p99 was 115
to 222, which includes opening a connection for each concurrent request.

Hashing, encryption, twelve messages and four syncs
put the limit at about 960 µs when each message wakes an idle core, and at 250 µs when cores are busy and share syncs.
