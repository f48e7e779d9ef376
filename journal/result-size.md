# The disk space of a result, and getting it back

## Size

A 182-byte OCR result took 720 bytes per replica, and the goal was 450. Its record has 548 bytes, because it holds the full
identity with four hex digests. The engine adds 71 bytes in the value file and about 45 in a table, and the change log about 40.

| Option | Record | Verdict |
|---|---|---|
| As it was | 548 | |
| Store the parameters' digest only | about 230 | Not built. Readers compare the full identity, and an operator's reset needs it. |
| Values inside LZ4 table blocks | | Not built. LZ4 cannot shorten random hex, and every compaction would rewrite every value. |
| Zstandard per value, no dictionary | 424 | Misses the goal. |
| **Zstandard with a trained dictionary** | 258 | 3.5 µs per value, on the flush thread. |

| Samples | Dictionary | Training | Record |
|---|---|---|---|
| 1,024 | 2 KiB | 121 ms | 258 |
| **256** | **2 KiB** | 28 ms | 258 |
| 128 | 1 KiB | 14 ms | 258 |
| 64 | 1 KiB | 5 ms | 260 |
| 256 | 8 KiB | 23 ms | 261 |

The first version trained on 1,024 samples, which doubled the flush thread's CPU in a node's first 20 s. We kept 256 and 2 KiB
because a node with several functions needs more than these samples of one. A node trains after each start and each million
outcomes, and adopts a dictionary that saves 5%. Each has two files, or one bad sector would lose a whole store.

Three compute nodes under `nearfield bench --rate 1200 --duration 303s --longest-plan 100ms`, one run each: the tree's allocated
bytes per execution fell from 720 to 408.

No migration is needed. A compressed value starts with `80 00`, a padded varint that postcard never writes, so old and new values
share one tree. The format number still rises, so that release 0.3.0 refuses the store.

We first believed the benchmark's 349 bytes. The engine's `disk_space` omits the headers and keys in value files, so the node had
also understated its store by 71 bytes per result. It now sums the files.

## Returning space

Only a full store compacted without new writes. Now any store does, under the rules in [storage.md](../docs/reference/resources.md#disks).
After 405 MiB of results expired on a cluster with light traffic, 1 MiB remained 45 s after the start in one run, and 127 MiB in another, which stopped there.

- **A threshold alone** either never fires for a small deletion in a large store, or rewrites the tables all day under a steady
  retention. We use a time budget of 2%, which lets a single deletion go ahead at once, and a threshold that bounds the garbage.
- **The engine rewrote a quarter of the stale value files, rounded down,** so the last three were never rewritten. It also opens
  all of them at once, which is thousands of descriptors after a shard has moved. That share is fixed when the engine opens, so the
  store reopens it with a share that fits the descriptor limit and the free space.
- **A segment with a deletion ends after 30 s.** At 10 s, a quiet node with a retention would make 8,640 value files a day.
- **The first policy never finished at ten million results.** Deletions arrived during a pass, so the stale bytes grew, the pass
  ended, and it recorded them as unfreeable. The budget would have delayed the next pass by half an hour anyway. Stale bytes now count
  as unfreeable only after a compaction that leaves them unchanged, and the budget allows a burst. Space then returned after 52 s.
