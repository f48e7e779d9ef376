# Syncing at once or batching adaptively

## Problem

150 nodes on one disk ask for 90,000 commits a second, and the disk completes about 20,000 syncs. An outcome first waits
for the sync in progress and then for its own. Kernel stacks showed each sync queueing up to three times: for the data,
the inode and the cache flush.

## Options

1. **At once.** A sync starts as soon as the previous one has ended, and covers everything that arrived meanwhile.
2. **Adaptive.** After each sync, the node waits as long as that sync took. We expected half as many syncs in the disk's
   queue, each twice as fast, and so a p99 lower by a quarter.

Commit 97fad89 has the second in the `commit` benchmark (`--batching-ratio 1`). Three alternating runs of each, on an
otherwise idle 32-vCPU virtual machine. The first pair with 150 stores lost 3.5 and 7.8 cores to steal.

| | At once | Adaptive |
|---|---|---|
| 150 stores: commit p50 | 12.4, 11.0, 10.4 ms | 17.6, 12.6, 11.8 ms |
| commit p99 | 36.3, 25.5, 20.0 ms | 43.5, 24.0, 22.2 ms |
| CPU per request | 121, 113, 104 µs | 123, 98, 94 µs |
| bytes written per request | 2,150, 2,250, 2,340 | 1,700, 1,870, 1,890 |
| One store: commit p99 | 0.87, 0.74, 0.59 ms | 1.47, 1.05, 1.03 ms |

## Decision

Sync at once. The guess was wrong: waiting saved about a tenth of the CPU and a fifth of the bytes, left p99 within the
noise, raised p50, and cost a node with its own disk 0.3 to 0.6 ms at p99. A likely reason is that the kernel already
merges concurrent cache flushes, so a deep queue is cheaper than our model assumed.

On a machine busy with compilers, the same comparison at ratio 0.5 gave p99 from 0.2 to 12 s and favoured batching in both
of its pairs. Those runs differed from each other far more than the designs did, so we discarded them.

## Other ways to sync

The headline on one disk missed its target, and syncing cost about 5 cores. Commit 39a5e15 has a benchmark, `sync-methods`,
in which each writer commits 400 records of 1,300 bytes a second with no store. Three 1 s rounds on an idle 32-vCPU virtual
machine, with ext4 and no journal. Cores are the whole host's, and commit latency includes the wait for the sync in progress.

| 150 writers | Cores | Commit p50, ms | Commit p99, ms |
|---|---|---|---|
| Reserved, unwritten blocks (a new store until then) | 5.0, 4.5, 4.3 | 9.5, 7.8, 7.6 | 27, 23, 23 |
| **Written blocks**, as in all rows below | 2.9, 3.2, 3.2 | 7.6, 7.0, 6.9 | 14, 15, 12 |
| A pause after each sync | 2.3, 2.4, 1.9 | 10.1, 9.0, 11.2 | 19, 17, 20 |
| Two syncs in flight | 12.0, 10.2, 8.7 | 23, 21, 28 | 42, 37, 47 |
| A shared mapping | 9.2, 13.7, 8.2 | 8.1, 12.2, 9.0 | 14, 39, 16 |
| `O_DIRECT` with `O_DSYNC` | 3.0, 2.9, 3.5 | 8.8, 6.4, 5.9 | 13, 14, 11 |
| The same through `io_submit` | 2.0, 2.0, 2.2 | 8.5, 6.7, 6.1 | 19, 21, 12 |
| `sync_file_range`, then `fdatasync` of a clean file | 3.9, 4.3, 3.6 | 4.1, 3.0, 4.2 | 55, 5.9, 7.4 |

With one writer, p99 was 0.60 to 0.74 ms for buffered, direct and asynchronous writes alike.

- **Prewriting is kept.** It had been rejected because it helps only for the first half minute, but that is a fifth of a
  benchmark, and a new node's catch-up. The first row ran first in each round, which may exaggerate the gain: six rounds
  of a C prototype gave 3.5 to 3.9 cores against 2.8 to 3.3, and p99 11 to 17 ms against 11 to 15.
- **Overlapping syncs** was the obvious cure for waiting twice, and is the worst. The device is saturated, so twice the
  syncs make its queue twice as long; 300 also exceed its 256 request slots.
- **The mapping** faults after every sync. The writers shared one address space, which probably overstates its cost.
- **Direct writes** gain nothing measurable, and `io_submit` gains a core only on a shared disk. Both would need a second
  log for grants, which must reach the kernel without waiting for the disk.
- **The last row** skips the write of the inode, whose modification time is always dirty: one of three requests per sync
  here. It has the lowest median, but is not durable on a file system that moves blocks, and nothing promises that syncing
  a clean file flushes the device. We do not trade durability for it.

## Syncing flushes in steps

A flush wrote 7 MB and synced it at once, and 150 nodes flush ten times a second. It now syncs every 256 KiB, unless flushes
lag. Three alternating runs of `commit` at 8ef7367 and d2d72c3:

| | At once | In steps |
|---|---|---|
| 150 stores: commit p99 | 22.3, 24.8, 24.0 ms | 20.7, 18.4, 18.9 ms |
| p99.9 | 32, 37, 40 ms | 26, 22, 25 ms |
| One store at 15,000/s: p99 | 1.50, 0.86, 0.87 ms | 0.91, 0.88, 0.83 ms |
| p99.9 | 6.1, 4.8, 4.1 ms | 2.1, 3.5, 3.9 ms |

## Where the headline on one disk ends

Three alternating runs of `benchmarks/port.py --duration 18 --data-parent /tmp --bench='--longest-plan 1s'` at 7d5e479, built
with the store of release 0.1.0 and with the new one. Steal was 0.05 to 0.6 cores, and every request got its result.

| | Released store | New store |
|---|---|---|
| First-seen p50 | 41.5, 43.1, 37.6 ms | 39.1, 36.0, 34.4 ms |
| p99 | 144, 124, 81 ms | 82, 66, 57 ms |
| The load generator's send lag, p99 | 50, 48, 10 ms | 18, 8, 4 ms |

The bare disk's p99 after each run was 14 to 21 ms, so the target of 39 to 46 ms is missed. The host uses 27 of 32 cores, and
the send lag shows that threads wait for one. A sync thread does so three times per sync.

We guessed that it should preempt the event loops, by leaving `SCHED_BATCH` and asking for a 0.1 ms slice. At quarter scale on
the busy development host, that raised compute CPU from 4.2–4.4 to 4.7–4.9 cores, and p99 from 60, 79 and 46 ms to 214, 172 and
67 ms. What remains untried in the store is `io_submit` with a separate log for grants.
