# Moving content that does not fit in a packet

## Problem

Inputs and results reach 64 MiB. Fifty devices may hold one image, a thousand may wait for one plan,
and 20 ms requests share the links.

## Two directions, two designs

| | Relay segments | Assemble at each router |
|---|---|---|
| Router memory | One window | The whole content |
| Latency | One pass | One pass per hop |
| A 1.5 MB plan for 1,000 devices | 1.5 GB from one compute node | One copy per link |

Inputs have one reader and many possible sources, so they are relayed. Results have many readers, so
they are assembled. Both use the same fetcher.

After a takeover, a digest mismatch does not show which device sent the wrong bytes. The fetcher then
restarts without blaming either, and excludes a device only when it supplied the whole content.

Blobs are pulled before the claim, so zones that ask at the same time each upload once: 50 devices in three
zones caused three uploads and one run. Claiming first would make that one upload, but a crash during a slow
upload would then use an attempt, and a silent executor would block the request until its lease ended.

## First measurements

64 MiB uploads, with OCR requests on the same connection. The host was heavily loaded by other work
(load average 45 to 80 on 32 cores). Each row covers ten rounds in two alternating runs.

| Change | MB/s | OCR p99 during uploads, ms |
|---|---|---|
| First version | 169 to 324 | 43 to 59 |
| Huge pages for the fetch buffer, and no copy to prepend a segment's header | 227 to 319; two rounds near 85 | 38 to 46; those two above 120 |
| The benchmark no longer frees each blob on the client's thread | 207 to 370 | 29 to 41 |
| Refill the window every 64 KiB instead of 256 KiB | 199 to 335 | 38 to 41 |
| Window of 1 MiB instead of 512 KiB | 229 to 530 | 29 to 45 |
| Window of 2 MiB | 199 to 595 | 39 to 57 |

A larger window buys throughput with latency, because the priority queue cannot reorder bytes that are
already in a socket buffer. The window stays at 512 KiB. At a load average near 20 it gives 502 MB/s.
The compute node's thread is the limit: SHA-256 alone takes about 1 s per GB, and clearing new pages and
copying add more than half of that again.

Uploads then raised OCR p99 by 9 ms, against a goal of 2 ms. The guess was that saturated threads waited
for a core. That was only a small part.

## Finding the stalls

The benchmark now has an open-loop OCR load, a real worker and every kind of transfer. `perf` recorded
samples with each event loop's `epoll_wait` calls, so that the samples in turns longer than 0.8 ms could
be counted apart.

| Long turn | Length | Change |
|---|---|---|
| One huge-page fault, in the fetch buffer or the allocator's arena, of memory that the hypervisor had not backed | 7 to 14 ms | No huge pages. They had been added as an optimization. |
| Hashing a whole 64 MiB result before the reply | about 60 ms | A task on another thread, which also parses large parameters |
| An HTTP body read for as long as the client kept up | up to 7 ms | Every stream yields after 128 KiB. |
| The allocator returning freed blobs to the kernel | 1 to 3 ms per run; small pages would make it longer | A purge thread |

Reading the code found more of the same kind, which were fixed without being timed: a stock client's
result was copied and signed whole, buffers doubled by copying, a 16 MB frame was copied once more, and an
event stream checked a whole result for UTF-8. Segment downloads now also slow down while the store is
behind.

The huge-page stall comes and goes with the state of the machine's memory, which is why it looked like
noise. On the busy host, turning huge pages off alone changed the added p99 of 200 KB results from 12.4
and 14.9 ms to 0.1 and 1.2 ms, and that of 16 MB blobs from 14.7 and 7.0 ms to 4.1 and 4.8 ms.

## Options after that

64 MiB blobs to a worker unless stated. "Busy" is a host with a load average of 20 to 90. Short phases
touch mostly fresh memory, so compare only within a row.

| Option | Host | MB/s | Added p99, ms | Kept |
|---|---|---|---|---|
| Assemble and hash on another thread, in huge pages (16 MB) | busy, one run | 222 → 181 | 4.9 → 5.9 | no: fresh huge pages fill at 250 MB/s |
| The same in heap memory | busy, one run | 259 → 302 | lost in noise; added p50 1.4 → 1.1 | yes |
| A second thread that faults pages in ahead | idle | 398 → 370 | 2.6 → 2.6; with pinned nodes 1.2 → 2.3 | no (a085b29) |
| `sched_yield` after each 128 KiB | idle | 370 → 367 | 2.6 → 2.4 | yes |
| A 100 µs scheduler slice for event loops | idle | 370 → 395 | 2.6 → 2.4; 16 MB of JSON 6.7 → 4.1 | yes |
| Those two together | idle | 370 → 368 | 2.6 → 1.8 | yes |
| Two replica segments in flight, not eight (16 MB results) | busy | 113 → 95 | 5.3 → 4.5 | four, which was no worse than two |
| A 1 MiB socket buffer to the worker | busy | no gain | no gain | no |
| A 1 MiB window, with that buffer | idle, separate runs | 522 → 669 | 1.3 → 2.5 | no (reverted by 430fe04) |

The wide window was negotiated by a byte after each segment, because a released relay refuses more than
512 KiB. It is the faster choice, but only 512 KiB meets both goals.

## Against release 0.1

Three runs each on an idle host, with the new client library in all. The release alternated with the
1 MiB window; the final code ran afterwards on another machine of the same type.

| MB/s; added p99, ms | Release | 1 MiB window | Final |
|---|---|---|---|
| 64 MiB to a compute node | 330, 568, 564; 4.8, 0.9, 0.8 | 864, 805, 801; 2.4, 2.0, 2.0 | 623, 648, 576; 1.0, 1.2, 1.1 |
| 64 MiB to a worker | 482, 438, 427; 1.2, 1.1, 1.1 | 714, 669, 623; 2.5, 2.3, 2.5 | 526, 488, 522; 1.1, 1.4, 1.3 |
| 16 MB result | 134, 130, 126; 13.3, 12.4, 12.1 | 130, 133, 128; 3.2, 2.8, 2.9 | 119, 124, 126; 3.0, 2.5, 2.7 |

So on an idle host the release's NDN uploads were usually within 2 ms already. The large gain is for results.

**Missed:** 64 MiB HTTP uploads, results of 16 MB or more, and 16 MB of JSON still add 2.5 to 3.7 ms. Their
profiles show few long turns. Each keeps further threads busy (hashing, parsing, three stores' flushes),
and this kernel packs threads onto few cores, so the likely cause is event loops waiting for a core.
Giving each node its own cores took only 0.7 ms from results, so that is not proven to be all of it. Not
tried: `vmsplice` for the hand-over to a worker, which takes 0.55 ms per MB.
[http-uploads.md](http-uploads.md#hashing-while-the-body-arrives) has the later work on HTTP bodies.

## Large inline parameters

An unmodified NDN client sends 16 MB in one Interest. Hashing and converting it on the edge's event loop
stalled other devices for 87 to 147 ms. `PreparedFrame` does that work on another thread.

## Tracing the slow requests

`perf` recorded context switches, wakeups, `epoll_pwait` calls and samples. A script joined the 45 slowest OCR
requests of a run with the event-loop turns that overlapped them, and split each turn into running, blocked, and
waiting behind a named thread.

The host was shared, so every run was restricted to some cores. On 12 cores the kernel spread the threads and the
3.3 and 3.7 ms did not reproduce. Slow requests there mostly waited for the hypervisor to resume an idle virtual CPU.
On three cores (results) and two (JSON) they did reproduce. That an unrestricted idle host behaves like those, by
packing threads, is an inference.

| Slow requests waited for | Length | Change |
|---|---|---|
| A core, behind another compute node that replicated a result. Sending and local copying never yielded. | to the next 4 ms tick | Yield after every turn that copies a segment, and only after its output is written |
| A core, behind a hash or a parser on a pool thread | to the next tick | A timer's signal makes that thread yield. |
| A core, behind `memory-purge`. Nodes that start together also purge together. | 2 to 4 ms, repeatedly for 25 ms | Purge 1 MiB at a time |
| A core, behind the benchmark's HTTP client, which writes and frees 16 MB on a kernel without preemption | 1 to 9 ms | None: a real client is on another host |

Blocking on a lock or the log, and page faults, were minor. With these changes, the benchmark's client is the largest
cause for JSON: 17 to 31 ms of long waits per run, against 6 to 19 ms behind pool threads and 5 to 8 behind the worker.

16 MB results on three cores, eight alternating runs each. The added p99 covers only the runs whose p99 without
transfers was under 21.6 ms; the others ranged from -7.8 to 5.0 ms.

| Option | Runs | MB/s | Added p99, ms | Kept |
|---|---|---|---|---|
| Before | 5 | 144 | 4.1 (3.8 to 9.2) | |
| A: purge in steps, and `SCHED_BATCH` for all offloaded work | 7 | 153 | 3.8 (3.3 to 4.4) | yes |
| B: A and a yield timer of 250 µs | 5 | 145 | 3.5 (3.2 to 5.3) | at 500 µs |
| B, and a yield after every turn with segments | 5 | 155 | 1.5 (1.4 to 1.9) | yes |
| C: B, and one local segment per turn | 4 | 128 | 2.8 (2.4 to 3.3) | no |
| C, with the existing yields moved after the output | 2 | 134 | 3.3 (2.4 to 4.2) | |
| The same, and a yield after sending segments | 5 | 133 | 2.2 (1.7 to 5.6) | |
| The same, and a yield after storing segments | 4 | 124 | 2.9 (1.6 to 10.3) | |
| The same, and two replica segments in flight | 5 | 133 | 1.6 (0.9 to 2.3) | no |

Wrong guesses, from three or four runs each:

- `SCHED_BATCH` alone, or a 100 µs slice for pool threads, gained nothing (3.2 → 3.4 and 3.8 ms).
- `SCHED_IDLE` for pool threads would starve them on a busy host. Beside idle-priority spinners it halved the rate.
- The thread that blocked JSON runs seemed to be the worker. It was the client, and a worker with `SCHED_BATCH`, at nice
  0, 5 or 10, gained nothing that repeated.

A yield after any turn above 150 µs also helped (3.4 → 2.8 ms), but a node that is saturated by small requests would pay
for it. Explicit yields in the hash loops gave 3.2 ms alone, and cannot cover the parsers.

## The roofline of a 64 MiB blob

SHA-256 takes 50 ms (1,350 MB/s), and the hand-over to a worker, which must follow the verification and the claim, 15 to
20 ms. The limit is thus about 1,000 MB/s. Filling a new buffer takes 45 ms, against 8 ms for a used one, and shared
the hash's thread.

| MB/s to a worker; each row includes those above | 12 cores, nine runs | 3 cores, three runs |
|---|---|---|
| Before | 795 (703 to 924) | 546 (519 to 569) |
| The yields above, with the timer at 250 µs | 720 (650 to 795) | 578 (548 to 583) |
| Segments of 63.5 KiB, meant to fit one kernel packet with their headers | 746 (587 to 828) | 603 (577 to 664) |
| Hashing and copying on two threads | 788 (617 to 852) | 533 (518 to 597) |

The timer's interrupts took about 5% of a hashing thread's samples, so its interval was doubled. The second thread (be5c544) was
reverted. It helps only with spare cores, and seemed to raise the added p99 of 16 MB results on 12 cores: in five noisy runs,
0.2, 3.9, 1.7, 2.4 and 2.3 ms with it, 0.8, -1.5, -0.9, 0.1 and 1.2 ms without it and with the 250 µs timer, and 0.8, 0.4,
9.6, 4.3 and 1.3 ms for release 0.2.

| Not kept | Result |
|---|---|
| `vmsplice` and `splice` to the worker's socket, in a C program | 21 ms on one core and 27 on several, against 20 and 15 ms for `write` |
| `MADV_POPULATE_WRITE` before each copy, in the same program | 35 ms against 45. Not built: the transfer crate makes no system calls. |
| Refill the window every 128 KiB | 773 → 747 MB/s |
| A 1 MiB socket buffer to the worker | 773 → 728 MB/s |

Not tried: a memfd, which needs a second worker protocol.

## Against release 0.2

Every alternating run of `--rounds 1 --phase-duration 3s`, with the new client in all. "New" still had the second
assembly thread. Other virtual machines raised the
p99 without transfers from 21 ms to as much as 42 ms; * marks a run in which it exceeded 22.5 ms.
[http-uploads.md](http-uploads.md#pulling-while-the-body-arrives) has the HTTP blobs.

| MB/s; added p99, ms | Cores | Release | New |
|---|---|---|---|
| 16 MB result | 3 | 172, 203, 142; 3.4, 3.3, 4.3* | 215, 182, 126; 0.9, 1.5, 0.0* |
| | 12 | 222, 196, 213; 0.4, 1.0, 0.5 | 195, 206, 223; 3.5, 1.0, 4.9 |
| | 12 | 137, 157, 174, 150, 182, 196; 3.6*, -0.7*, 2.4*, 8.0*, 0.7*, 0.4* | 91, 139, 57, 180, 167, 216; -2.5*, 4.3*, 2.0*, 3.8*, 2.9*, 0.5 |
| | 12 | 149, 191, 196, 203; 2.6*, 1.6, 1.6*, 0.6 | 193, 177, 189, 183; 0.8*, 4.4, 2.6, 3.4 |
| 16 MB of JSON | 3 | 75, 70, 68; -6.1*, -0.9*, 5.7* | 63, 63, 80; 1.2*, 0.3*, -0.2* |
| | 12 | 91, 93, 80; -1.3*, -1.3*, 1.6* | 77, 81, 85; 1.8, 1.2, -0.2 |
| 64 MiB to a worker | 3 | 417, 454, 414; -1.5*, -8.3*, -4.5* | 414, 320, 485; 0.1*, -4.8*, -2.2* |
| | 12 | 653, 780, 748; 1.6, 0.7, 0.6 | 784, 716, 804; 0.2, 1.1, 0.5 |

The new code's 3.5 and 4.9 ms were not traced. In two later traces on 12 cores, long turns waited 317 and 516 ms for idle
virtual CPUs to resume, and at most 1 ms behind pool or purge threads. On two cores, in separate quiet runs, JSON added 4.3 and 3.7 ms
before, and 1.4, 1.3 and 1.8 ms after.

## Two kernels

On an idle, unrestricted host with Linux 7.3, release 0.2 met the goal as well: 16 MB results added 0.1, 0.8 and 1.0 ms, and JSON at most
0.4 ms. The 3.3 and 3.7 ms had come from a machine with Linux 6.18. There the final code adds 2.3 ms for results and 3.3 ms for JSON, so
restricting 7.3 to two cores predicted too large a gain. Nothing was traced on 6.18. On 7.3 with 32 cores the yield timer made no measurable
difference. On a noisy 8-vCPU machine, JSON added -0.4 to 3.4 ms and results 0.1 to 3.4 ms; with one core per node, results added 4.0 to 5.2 ms.

The yield timer's first version also installed its signal handler in any program that used the client library. Only nodes do now.

## What replica downloads share

Inputs, results, hand-offs, submissions, packages and references use `Fetcher`. Replicas copy large outcomes with the segment
messages of release 0.4.0. Both now use one `ReceiveWindow`, which decides what to request, when to refill and where to resume.
The rest cannot be shared with those messages as a mere encoding:

| | `Fetcher` | A replica's download | Why it cannot change |
|---|---|---|---|
| Verification | The content's SHA-256 | The length of each segment | An outcome's record names its body by its first ballot and its length. No digest exists, in the messages or on 0.4.0's disks. |
| Retry | A new transfer identifier, perhaps at another source. A segment out of order is corrupt. | The same request again. A segment out of order is ignored. | A segment message has no transfer identifier, so a late duplicate looks like a reply. |
| Reassembly | In memory | Each segment goes to the store, which slows the download when it is behind | A repair would otherwise hold whole outcomes in memory. |

A fetcher with a switch for each row would contain both implementations. Removing the second needs a digest in the stored
record, and a release that no longer upgrades from 0.4.0.
