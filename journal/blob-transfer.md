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
