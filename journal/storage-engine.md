# The storage engine and its log

## Problem

At port load each compute node does about 600 lookups of absent keys, 600 logged grants and 600 synced 600-byte outcomes
a second, from the one thread that also answers the network. If that thread waits for a sync, every claim behind it
waits too. 150 stores must fit on one host, and one store must hold 20 million results in 512 MB of memory.

## Options

Keys are random hashes and most lookups miss, which suits an LSM tree with Bloom filters. A copy-on-write B-tree (redb,
LMDB) would rewrite a page for each insert once its index is large; we rejected it on that argument, without measuring.

1. **fjall with its own journal**, synced from a second thread.
2. **Our own log in front of lsm-tree**, the engine inside fjall.

Commit 97fad89 has both in the `commit` benchmark (`--fjall`), with the same cache, buffer size and key-value separation.
Three alternating runs of each, on an otherwise idle 32-vCPU virtual machine, at 600 requests/s per store:

| | Own log | fjall's journal |
|---|---|---|
| 150 stores on one disk: event loop in the store, p99 | 0.16, 0.14, 0.12 ms | 11.2, 11.5, 10.6 ms |
| the same, maximum | 14, 8, 10 ms | 314, 369, 435 ms |
| commit p50 | 12.4, 11.0, 10.4 ms | 18.2, 19.0, 17.1 ms |
| commit p99 | 36, 25, 20 ms | 174, 256, 323 ms |
| One store on the disk: event loop in the store, p99 | 0.10, 0.10, 0.07 ms | 0.39, 0.30, 0.25 ms |
| commit p99 | 0.87, 0.74, 0.59 ms | 0.97, 0.75, 0.67 ms |
| 150 stores on tmpfs: CPU per request, with the load generator's | 64, 56, 57 µs | 141, 119, 125 µs |

With fjall, writes wait for the sync in progress. That hardly matters on a fast private disk, and dominates on a shared
or slow one. We kept our own log.

The tmpfs row combines two changes, which we did not measure apart. Our store also calls `fdatasync` on the event loop
when the file system is tmpfs, where the call cannot block. That saves two wake-ups per request (1.8 against 3.7), which
a node with a real disk still pays.

## Wrong guesses

**"Without the journal, no lock is held during a sync."** lsm-tree holds its version lock while it syncs a new manifest
and its directory, and every read and insert takes that lock. So the event loop never touches the handle that flushes.
It writes to a `BTreeMap` of ours, and reads through a second handle that receives each finished version. This needs items
that lsm-tree hides from its documentation, so the dependency is pinned. The `BTreeMap` has a second benefit: a claim that
is deleted before its flush never reaches the tree.

**"The engine checks its checksums."** It records one for its manifest and does not check it, and it deletes the tables
that the manifest does not list. We check it before opening. A test that flips bits in every file also found that a
value's decompressed length has no checksum, so compression is off.

**"Flushing at startup is the simplest recovery."** It was, until a node restarted on a disk with no free byte and
crashed in a loop, which took its stored results out of service. Recovery now continues the log where it ended. It must
then erase intact frames beyond a torn one, or later writes could reconnect them to the log.

**"Space returns once compaction is idle."** A test of that failed 6 times in 25. One compaction marks a value file as dead,
and only the next one deletes it. The engine's `drop_range` could delete it sooner, but keeps the file's garbage statistics,
which a new file with a reused id could inherit. We kept the delay, and the test now goes on writing.

**"Writes always continue."** A full node takes no new work. The deletions of its expired results stayed in the write buffer
or in level 0, so it stayed full for ever. A full store now flushes buffered deletions at once, and repeats a major
compaction until the garbage stops changing. A lower level-0 threshold would still leave 16 MiB of tombstones in level 1,
and the engine's strategy trait cannot be implemented outside it. The cost is a reserve the size of the tables.

**"The store stalls the event loop for 100 ms."** An early run said so, at p99.9. Kernel stacks showed those threads in
`mprotect`: the benchmark's 450 threads share one address space, and real nodes do not. The runs above set
`MALLOC_TOP_PAD_`.

## Space that vanishes during a write

An audit filled a node's disk from another program, and the node exited with `ENOSPC` in `tree/`. The store checked free space
before each job and treated every write error as fatal. Our tests filled only the `max_bytes` quota, so no write had ever failed.

Reproducing it showed a more frequent exit: the last frame of a segment crosses the end of the preallocated file, and a segment
grows further while the previous flush waits for space.

**Tree.** A job that fails with `ENOSPC` or `EDQUOT` is rolled back and repeated. We classify by error code, because a second
`statvfs` misses quotas and space that has returned. A plain retry would have been wrong in three ways:

- The flush removed keys from its set of flushed claims as it went, so the retry omitted their tombstones.
- The engine syncs after it renames `current`. If that fails, the disk names a manifest that the retry truncates.
- The engine leaves partial files until the next start, and may hold their descriptors. We truncate and delete them.

**Log.** Blocks are allocated when a record is appended. A grant is sent without a sync, so it must reach the file: the store
reports full while it still has 16 KiB, and ends the frame before a record that does not fit. Such a record waits in memory with
its sync. We rejected two options without building them. Blocking the event loop would stop reads and lease renewals. A reserve
file that is deleted on `ENOSPC` gives its blocks to the program that is filling the disk.

We assumed that a waiting sync delays only its own writes. With a 40 MB result running while all disks filled, 600 of 600 requests
for saved results timed out. The replica forgot its recent writes on a timer, and made every read wait for the sync of the newest
forgotten one. It now keeps them until they are synced, and all 600 are served.

A restarted node must sync before it serves. A fixed restart reserve of 16 KiB did not hold the deletions of a partly stored 60 MB
result: after all three nodes were killed on full disks, 600 of 600 saved results were unavailable. With 1/32 of a segment all were
served. Restarting the three in quick succession instead still leaves them catching up until space returns, and 1/8 of a segment
did not change that. The first node probably copies the large result from a peer that has it in memory. With 64 KiB segments,
4 of 5 restarts of a whole cluster on full disks stalled too, on exhausted logs; with 8 MiB, none of 3 did.

A failed overwrite or `fdatasync` of the log stays fatal: the first would leave a grant unlogged, and after the second the kernel
may have dropped the pages.

`tests/full_disk` replaces `write`, `pwrite64`, `fsync` and `posix_fallocate`, and fails each of the first 100 calls in turn. It
fails if either of the first two corrections above is removed. We also ran three compute nodes, each on a 300 MiB ext4 image with
an 8 MB floor, under `bench --rate 1500 --duration 60s`, while `fallocate` and `dd` filled the disks. One run each:

| Build | Segment | Fills | Node exits | Failed requests or violations |
|---|---|---|---|---|
| Before | 1 MiB | 49, of up to 4 s | 6 in the log, 1 in the tree | 0 |
| After | 1 MiB | 45 | 0 | 0 |
| After | 8 MiB | 48 | 0 | 0 |
| After | 64 KiB | 52 | 0 | 0 |
| After | 128 KiB | 1,600, of up to 0.1 s | 0 | 0 |
| After, with controllers, routers and logs on one tmpfs | 256 KiB | 10 | 0 | 0 |

## Log layout

`disk-sync`, one 4 s run each on a busy machine, so only the order is reliable:

| Layout | One writer, p50 | 150 writers, syncs/s |
|---|---|---|
| Append | 0.97 ms | 9,900 |
| `fallocate` first | 0.69 ms | 12,400 |
| Overwrite written blocks | 0.49 ms | 13,200 |

The log is two files that are allocated once and then overwritten in turn. Writing zeros first would speed up only the
first half minute, and would cost 2.4 GB of writes when 150 nodes start.

## Capacity

Leveled compaction of random keys rewrites each entry many times, so values of 128 bytes or more live in separate files.
Loading 20 million 600-byte results then wrote 2,370 bytes each, including the log. Filters and indexes below level 0 are
split into 4 KiB blocks and paged through the cache: peak memory was 131 MB at 2 million results and 154 MB at 20 million.

The target for lookups was 1 ms at p99. With the files in the page cache it was 0.66 ms on an overloaded machine. With the
page cache emptied it was 4.6, 1.6 and 1.4 ms in successive rounds, a miss: a stored key then needs its index block and its
value from the disk, and the event loop waits for both. Absent keys, which every new request looks up, stayed under 0.7 ms.
Moving reads of stored keys off the event loop would protect other requests, but needs an asynchronous `Storage::get`.
That run preceded the change to recovery above, so its restart times include a flush.

[outcome-index.md](outcome-index.md) later replaced the `BTreeMap` and this lookup path.

[store-threads.md](store-threads.md) later replaced the index, the second lock, the rollback, the yielding and the detection of tmpfs.
