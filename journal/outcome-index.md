# Cheaper writes and lookups, and background work that yields

## Problem

At 120,000 requests/s on 15 nodes, lookups of absent keys were 13% of the profile, and flushes and compactions another 13%.
Long headline runs had a p99 4 ms above short ones. With 20 million results, a cold lookup made several disk reads.

## Options

1. **Our own engine**, in which a log segment becomes the value file. Not built: it needs a migration and its own garbage
   collection, rules out a rollback, and must still write each segment twice if its syncs are to overwrite blocks.
2. **Values inside the tables**, with filters and block indexes pinned. Not built: compaction would rewrite every value.
3. **An index beside lsm-tree**, derived from its immutable tables. We chose this; the files do not change.

Each table gets a sorted array of 12-byte entries: a 32-bit hash and the value's address. One Bloom filter covers them all and
answers from a single word. The index never decides equality. The record's key and checksum do, and any doubt goes to the engine.

## Results

Three alternating runs of the released and the new store, on an idle 32-vCPU virtual machine:

| | Released | New |
|---|---|---|
| CPU per result, loading 700,000 on tmpfs | 8.6, 8.6, 7.7 µs | 2.8, 2.8, 3.4 µs |
| 20 stores on two cores: event loop in the store, p50 | 6, 5, 5 µs | 3, 2, 2 µs |
| the same, commit p99.9 | 4.7, 4.7, 4.7 ms | 1.2, 1.0, 1.0 ms |
| 20 million results, cold: stored key, p99 | 0.42, 0.47, 0.48 ms | 0.14, 0.15, 0.16 ms |
| absent key, p99 | 0.16, 0.19, 0.20 ms | 0.002, 0.002, 0.003 ms |
| memory after a start | 62 MB | 379, 381, 389 MB |

Both read the same 20 million results, which the new store had written. The bare disk's p99 was 0.11 to 0.13 ms. The released
store already met the 1 ms target on this machine, so the earlier 1.4 to 4.6 ms mostly measured a busy host. The price of the
index is memory, which `index_bytes` bounds.

## Each change by itself

Figures marked * are from the busy development host.

| Change | Gain |
|---|---|
| Yielding the core every 0.2 ms (against a no-op `sched_yield`) | 20 stores on two cores under `SCHED_BATCH`: commit p99 0.99, 0.41, 0.40 → 0.29, 0.28, 0.26 ms; p99.9 4.8, 4.1, 3.5 → 1.2, 1.0, 1.0 ms |
| Compacting after about 16 flushes, not 4, into a level twice as large | 1,910 → 970 bytes of tables written per result, in a model of 20 million at one-eighth scale |
| Keeping the 64 newest value files open | `openat` 1.06% → 0.1% of the whole cluster's profile * |
| Loading a flush's records in batches, so that their cache misses overlap | 16% of the flush thread's samples, in one pair of runs * |
| A write buffer that is the log segment plus a hash table; a set of the tree's claims in place of a lookup per deleted claim | Not measured apart from the index |

## What did not work

- **`SCHED_IDLE`** was the plan for background work. We dropped it untested: an unprivileged thread cannot leave that class,
  so functions that burn every core would stall a flush, and then the syncs.
- **"Stored keys are rarely read from the tree."** The first version opened the value file for each lookup. A quarter of the
  workload repeats earlier requests, and the `open` cost four times the read.
- **Other level sizes.** Level 1 from 32 to 128 MiB and ratios from 4 to 10 all wrote 940 to 1,020 bytes of tables per result.
  Compacting after 32 flushes wrote 780, but a stored key searches the index of every level-0 table.
- **Indexing three million keys per step after a start** would have held up a waiting flush for over a second. It is now one table.

Compaction is still the largest cost of a large store: loading 20 million results took 13 µs of CPU each.

[store-threads.md](store-threads.md) later replaced the index, the second lock, the rollback, the yielding and the detection of tmpfs.
