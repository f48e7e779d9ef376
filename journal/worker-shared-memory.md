# Blobs reach workers through shared memory

**Problem.** The event loop wrote every image to a worker's socket, 512 KiB at a time, and the worker read it from there: two kernel
copies, and page allocations for the socket's buffers. An independent reviewer (a model) measured 677 µs of the loop for a 2 MiB frame.
[next-request.md](next-request.md) had rejected shared memory when requests had 64 KiB and a node ran 200 a second.

## Options

| Option | Passes after the hash | Outcome |
|---|---|---|
| Write the socket from another thread | 2 | Built, for workers that do not ask for shared memory |
| Decrypt straight into shared memory | 0 | Rejected. The function is unknown when a segment is read, and the blob cache serves all functions, so the memory could not be private to one. |
| A new memfd for each request | 1, with a fault and a zeroing of each page on both sides | Rejected. In the Python worker below, faults cost three times as much as the copy. |
| An arena for each worker | 1 | Rejected. Each of eight workers would keep the pages of its own largest batch. |
| **An arena for each version** | 1 | Chosen. The copy also joins an upload's segments, which any reader needs. |

`F_SEAL_FUTURE_WRITE` leaves the node's earlier mapping as the only way to write. A read-only descriptor is not enough, since its holder can
open it again through `/proc/self/fd`. The seal also forbids punching holes, which I had planned for returning memory. So an oversized
arena is replaced whole, and the descriptor can arrive between any two batches. The arena grows by `fallocate` on another thread, because a
fault that finds no memory is a SIGBUS.

## A view that the handler keeps

| Option | Outcome |
|---|---|
| Invalidate views at the reply | Impossible for a NumPy array, which holds an export |
| Give up shared memory after the first kept view | One reference cycle would slow a worker for good. |
| A new arena after each kept view | Python's `mmap` holds a descriptor, so a cache of views would run out of them. |
| **The reply says `retained`, and a later message releases** | Chosen. A handler that keeps its last view costs one more extent. One that keeps all fills the arena, and the socket takes over. |

Slices of a `memoryview` do not count as its exports, so `release` succeeds while they live. A view made through `pickle.PickleBuffer` does
count, with all of its slices. The worker holds the inner view until its release succeeds, which also avoids a crash of CPython's cycle collector
on exported views. A forked child is invisible to all this, so a fork copies the blobs of open requests and retains those that have views.

`request.blobs` is still the same `dict` of `bytes`, built when the handler first reads it. A lazy mapping would have failed `isinstance(…, dict)`.

## Each change alone

`benchmarks/dense.py --node-rates 1875 --seconds 6`: the frame mix on three nodes of one 32-core AMD EPYC guest, with I/O threads, and without pacing.
One binary with switches, three alternating runs. The host stole 205, 6 and 68 CPU seconds in the three rounds of 48 s, so the second is the best evidence.

| | Event loop, µs | Copying threads, µs | Worker, µs | Run beyond its 20 ms, p99 in ms: crops | Frames |
|---|---|---|---|---|---|
| The loop writes the socket | 310, 359, 351 | 0 | 147, 127, 133 | 12.9, 5.4, 5.7 | 16.1, 7.5, 8.4 |
| A thread writes it | 310, 341, 339 | 46, 39, 41 | 140, 121, 133 | 8.9, 4.8, 4.8 | 10.3, 5.5, 5.9 |
| Shared memory | 286, 338, 332 | 34, 24, 28 | 98, 84, 82 | 8.0, 3.3, 3.7 | 7.9, 3.6, 4.1 |

The loop gained less than the 40 µs that left it. It is busy enough that time which it saves goes into smaller batches of events.

## What stays on the event loop

The plan was to move a worker's whole connection to another thread. After shared memory, a profile of the loop under the same load, on a busy host, gave:

| Part | Share of the loop |
|---|---|
| Parameters to JSON, and request lines | 4.1% |
| Reading replies, of which parsing is too small to show | 1.8% |
| Copies and writes of batches up to 128 KiB | 1.5% |
| Waking a thread for larger ones | 1.1% |
| Bookkeeping, timers and freeing | 3.9% |

A reply that another thread had read would still have to wake the loop, which costs about as much as the read, and would arrive one wake-up
later. So replies stay, and so do small batches, whose copy costs about as much as a wake-up. Sending every batch to a thread changed the loop's time from 314, 310 and 309 µs to
320, 320 and 312, with two workers on a quiet guest. The lines of a large batch, 1.2% of the loop, are now written by its thread; that was not measured by itself.

## The Python worker

Worker CPU for each request in µs, with page faults in brackets, for a handler that reads two bytes of one blob. A script played the node, on a
busy Xeon guest with Python 3.11. These are single runs of 0.35 s, so differences under 15 µs are noise.

| Blob | Alone: before | `blobs` | View | Batch of 16: before | `blobs`, first version | `blobs` | View |
|---|---|---|---|---|---|---|---|
| 1 KiB | 34 | 33 | | 31 | 31 | 38 | |
| 8 KiB | 32 | 41 | | 33 | 34 | 41 | |
| 32 KiB | 39 | 49 | 52 | 40 (1) | 39 | 50 | 39 |
| 64 KiB | 43 | 66 | 63 | 65 (7) | 52 (4) | 55 | 42 |
| 200 KiB | 88 | 75 | 62 | 127 (24) | 166 (45) | 64 | 42 |
| 512 KiB | 154 | 107 | 48 | 279 (66) | 429 (126) | 104 | 44 |
| 2 MiB | 452 | 328 | 117 | 964 (319) | 1,832 (510) | 472 | 49 |
| 8 MiB | 1,668 (20) | 966 | 125 | 4,592 (1,535) | 6,339 (2,046) | 6,448 (2,046) | 51 |

**The worst gap was page faults in batches, and my first version doubled it.** glibc returns the top of its heap once that exceeds twice the
largest mapped block that it has freed. A batch of 16 always does. The old worker had hidden half of that by accident, since it freed a batch only after
reading the next. Freeing one untouched block of 31 MiB at the start raises the threshold to 62 MiB, without `ctypes`. Larger batches still fault, and
are 40% slower than before unless they use views. A lone crop costs the worker about 20 µs more than through the socket.

**The next gap was the proof that a batch's results are independent:** 8.7 µs for a flat result, and 116 µs for one with five boxes, against 12 µs
for its encoding. A tree of built-in containers that only their parents refer to needs no graph search. `gc.get_referents` checks that a level at a
time, in 0.8 and 6.4 µs. The table does not include this change.
