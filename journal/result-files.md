# Results in immutable files

## Problem

A dense node gains 486 million results a day. Format 3 kept each as a key of one LSM tree, with its value in a value
file that mixed all functions. An independent reviewer (a model) measured on release 0.6.0:

- Repair moved 1.3 MB/s under load, because each result crossed two event loops, a log and a compaction.
- A retention cost 1.4 times the CPU and 1.8 times the space: an index entry, a read and two deletions for each result,
  and then passes that rewrote the whole tree.
- Deleting half of 900,000 results took 24 s. Compaction wrote 510 to 700 bytes for each result from 6 million on.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Keep format 3, and export and ingest its tables | The reviewer's prototype: 506,000 results/s, and a live cluster's p99 doubled | Solves only repair |
| Files by version and hour, the current hour's index in memory | The reviewer's prototype: 2.3 million results/s | The basis. Two parts did not survive, see below |
| `lsm-tree` as the index of such files | Estimate: 45 bytes for each result instead of 12, and every merge or import inserts each key | Not built |
| Append to one open file for each version, and never merge | Estimate: one write of each byte, but 1,000 syncs for a flush of 1,000 functions, and an export reads every shard to send a few | Not built |
| Chosen: immutable files that a policy partitions, each with its own index run | Below | |

What changed from the prototype, and why:

- **An hour's index does not fit in memory.** At 11,000 results/s it has 480 MB, and a start would have to load it. Each file
  carries a run of its own instead, and runs are merged into index files. That costs 12 more bytes for each result, and makes index files
  a mere cache: no catalog names them, and a damaged one is dropped.
- **One file for each version and window is too many files.** A flush with 1,000 functions would sync 1,000 files. A file may therefore hold
  any results, and its footer has the bounds of each version's dates and map versions. Which results share a file is only a policy.
  A version gets its own file from 4 MiB. The hour survives only as the unit of digests, which must be equal on all replicas.

## Decisions

**No entry masks another.** The first sketch kept the key-value interface: a deletion wrote a marker into the tree that hid the
copy in a file. Markers need their own garbage collection, and an import would have to consult each. Instead `Table::Results` only grows, and a
read takes the highest ballot that has not ended. A superseded result can reappear when the error above it expires. The replica is then in the
state of one that missed the error, which the protocol already allows.

**"Highest ballot" alone is wrong.** A deleted result can have a higher ballot than its successor, and stays in its file for some time.
So the read applies the lifetimes before it compares, and a merge drops a copy only if it has ended or has the same ballot.

**A commit is a second entry that digests ignore.** A result is written uncommitted, and again once it is known to be committed. When a flush
falls between the two, both reach files. By estimate that would make a fifth of a dense node's slices differ from its peers'.
The second entry is therefore marked as repeated, and counts only beside its original.

**The catalog is in the tree.** A directory listing as the catalog needs no commit, but cannot detect a lost file, and a replica that has silently lost
results would vouch for their absence. A separate manifest cannot be atomic with the log's checkpoint. An import's entries pass through the log, so
they are ordered with the cursor that follows.

**A merge holds its 64 MiB in memory.** Flushes, merges, imports and salvage then share one builder, and nothing merges records as streams.

**Large results, errors, tombstones and jobs stay in the tree.** Their end needs work for each key (a tombstone, the segments of a body), and that work is small
beside their size or their rarity. So the expiry index, the sweep and reclamation remain, for a tree that no longer grows with the results.

**The migration is the sweep.** It moves a result from one table to the other through the log, so it needs no code for any format and
no new argument about crashes. It is slower than an export of the tree would be.

**Rules can be withdrawn.** If a shard returns to a node while a merge is dropping it, catch-up could see a result that is gone a moment later.
Each map therefore starts a generation of rules, a merge publishes its output only if the generation still holds, and the caches are cleared with it.

**A start stores no filters.** It rebuilds them from the runs in the background, smallest first, and meanwhile a lookup reads one page of each run.

**Counts come from the tables of slices.** A scan in key order costs a random read for each result, about 110,000 a second from the page cache.
Each slice therefore has its count for each version, and only the files that a date or a deletion divides are read. A key does not follow from
the parameters' SHA-256, so each file also has a Bloom filter of those, with 3 bytes for each result. It stays on the disk.

**A damaged record is skipped, and dropped only on request.** If the store dropped it at once and then crashed, the replica would vouch for the result's
absence. So it lists the shard until the replica's own record of the damage is durable, and the file has been rewritten.

## Measurements

`cargo bench -p nearfield-store --bench storage -- capacity`, on an otherwise idle 32-core EPYC, without link-time optimization.
Loading 4 million OCR results as fast as possible, in three alternating runs:

| | Format 3 | Format 4 |
|---|---|---|
| Results a second | 103,064, 105,697, 105,085 | 149,894, 154,904, 146,373 |
| CPU for each, µs | 14.3, 13.8, 13.5 | 14.1, 13.4, 14.4 |
| Bytes written for each, with the log | 1,408, 1,430, 1,455 | 1,638, 1,661, 1,659 |
| Disk space for each, with the change log | 429, 426, 428 | 400, 395, 407 |

**Format 4 writes 15% more at this size.** I had guessed less. A merge rewrites each result once, where the tree rewrote only keys, and the change log
still passes through the tree's compactions. The tree's cost grew with the store. That of result files does not, except for the index: a unit test of its merge
policy bounds that at 20 rewrites of 12 bytes, at a billion results.

One run each of 10 and 100 million results is in `docs/internals/storage.md`. Directly after 99.5 million imports, with index merges and filters
outstanding, unpaced writes reached only 38,573 a second at 68 µs each; the benchmark reads on its writing thread whenever a filter passes a key. At 10 million they reached 153,442.
Export and import together copied 312,000 results a second, about 100 MB/s, on one thread at both sizes. The prototype had 1,080,000, but did not decompress and decode each result.

Three nodes at 5,000 results a second, one run each. The figures of release 0.6.0 are the reviewer's, from a busy host:

| A retention of 30 s, against none | Release 0.6.0 | Format 4 |
|---|---|---|
| CPU for each result | 1.4 times | 1.03 times |
| Bytes written for each | 1,430 more | 391 fewer, since no file is merged |
| Peak size over live results | 1.8 | 1.10 |

On a host with a load average of 180, the same test gave a size ratio of 1.58. The cause was not established; the threads that delete files run at low priority.

A store of release 0.6.0 with 250,000 results, 103 MB, had been converted within 5 s of the new release's start, on a busy host.

## What failed

- The first fill of 100 million results ran into its time limit halfway. An importer reads what its store has in the same window, to skip duplicates, and the benchmark
  imported 40 batches into each window. A repair imports a slice once. The benchmark now gives each batch a window.
- Two shortcuts of the executor asked whether a key is new without a prefetch. That went unnoticed with a filter that passes 1% of new keys. At a billion results it
  passes most, and each would have been a read on the event loop. They now decline unless the answer is in memory.
- With filters of 288 MiB, a billion results would exceed 512 MiB during a merge: the rest of the store has 100 MB at 11,000 writes a second, and 210 MB then. The default is now 224 MiB.

## For comparison: format 3 in a cluster

Three compute nodes share one ext4 disk on a busy 32-core host. `nearfield bench --workload distinct` fills them, and each
then gains 600 results a second, without images or TLS. These are runs of
`benchmarks/operations.py large-store --cold read restart` and `benchmarks/operations.py large-store delete repair`.

| Results per node | 1.2 million | 11.6 million |
|---|---|---|
| Disk space per result | 431 bytes | 422 bytes |
| Memory at the peak of a repair | 171 MiB | 303 MiB |
| p99 of a stored result that is read from disk | 2.4 | 6.1, 2.6 |
| A planned restart | 0.7 s, 0.7 s | 1.1 s, 0.8 s |
| Repair of an empty disk under load | 373 s, 383 s | Over an hour, extrapolated from 120 s |
| p99 before; during that repair | 28, 27; 33, 36 | 30; 36 |
| Until a deleted tenth has returned three quarters of its space | 32 s, 33 s | 221 s, 223 s, 247 s |

The last three rows used stores that were filled offline with copies of real results, and their p99 is the median of 5 s windows.
A node of the port gains 350 million results a week, which has not been tested. By extrapolation, its repair would take
38 hours.


## Filling clusters offline

Requests fill a store at 30,000 results a second, so 30 million would take 17 minutes. The store's benchmark imports them in 67 s for three nodes, under the
stand-in's real identities. The first version named the version `1`, and every request ran again: between nodes a version has its digest. The check of the
returned bytes found that. `docs/performance.md` has the figures. The first run with 3 million results was lost, because other tenants took 395 s of the
machine's CPU time during it. The second had another machine, and a later commit.

**A new request's p99 is 12 to 13% above an empty store's at 30 million, and the aim was 5%.** CPU time is equal at 11,000 a second. The cause was not established. The
candidates are the scrub, the few percent of keys that pass a filter and read a cold disk, and the script's own eviction of the files.

## Counting each result once

A recovery stores a result again, an import repeats what the node has just received directly, and a rerun may leave an earlier copy with another date.

| Option | Verdict |
|---|---|
| The replica flags a write that has an earlier copy | Misses every import that races with a write |
| Compare only files whose dates overlap | Cheap, but misses a rerun's copy |
| Probe the index for each new file's keys | A second read for each result, at a billion |
| Scan the index for equal prefixes during the count | Chosen, since it depends on no path. A bit in each entry spares the reads of repeated commits. |

The count of 100 million results from a cold disk rose from 0.35 s to 3.8 s. So `function list`, which stops after 2.5 s, becomes an estimate at a tenth of the earlier size.
A conversion could duplicate a whole store that had first been imported, which would also have made the count slow. It now skips such results.

## Deleting by age

Four polls of 1 s became wake-ups: 1.7 s in one run, against 2.5, 3.2 and 4.1 s before. p99 did not improve (31.5 ms against 24.6), and the slow requests were all within
0.3 s of the deletion. The file system is mounted with `discard`, and three nodes freed 300 MB each at once:

| Deleting a version, one run each | p99 of 3 s, ms | Requests over 28 ms |
|---|---|---|
| Unlink | 33.5 | 84 |
| Truncate by 2 MiB, and pause 2 ms | 26.4 | 7 |
| Unlink, then truncate the open file, and pause three times as long as each step (chosen) | 27.7 | 13 |

With both changes, the older half of 900,000 results returned its space in 0.5 s, at a p99 of 27.0 ms against 24.3. Truncating after the unlink leaves a backup's hard link alone. The price is time: half of 100 million results return their space in 13 s instead of 5.3.

## Large results stay in the tree

Files would let us delete nothing. Errors, tombstones and jobs need the expiry index and the sweep, which is also the conversion. Jobs' inputs are segments, which need
reclamation. The limit on copies by key serves short absences. And their repair is not slow: 138 MB/s for results of 40 kB, and 269 MB/s for 1 MB.
What they lack is repair of damage in place, and digests.

Overwriting a damaged segment with a peer's copy was considered, and not built. `lsm-tree` verifies every value of a file that it rewrites, including the stale ones, so the next reclamation of
that file would still salvage the store.

The measurement did find a bug. A batch of deletions ended with the first outcome that had segments, so a node removed about 300 a second, and a function that produced more would have filled
the disk despite its retention. A batch now ends after 128 segments. Deleting 5,000 results of 40 kB took 16 s on a busy host, and 8,000 now take 0.5 s on a quiet one.

Reading one spent half of its time waiting for reader threads. A window of 8 segments and a read-ahead of 32 cut that phase from about 18 ms to between 5 and 8 for 8 MiB, on a busy host. The rest
is three steps in a row: the node's hash, the transfer with the router's hash, and HTTP. On a quiet machine the whole request showed no gain: 0.17 to 0.21 of a plain stream in four runs, against 0.16 to 0.21 before. Hashing during the download would save a further 5 ms, by estimate.

## Where the written bytes go

I had blamed the change log for the 15% over format 3. By thread, for each of 6 million results:

| Log | Flush | Merge | Tree compaction | Index |
|---|---|---|---|---|
| 806 | 371 | 308 | 68 | 59 |

The change log is about 120 of those bytes. The merge is the difference, and without it a billion results would have 100,000 files. In a cluster the log's whole pages bring
the total to between 3,100 and 3,800, so we left both.

## Conversion

Three stores of release 0.6.0 with 1.5 million results each were ready 1.5 s after the new release's start, and converted in 89 s under 600 requests a second, on a host with a load average of over 100.
No request failed, and the node's peak memory was 348 MiB. The fill was meant to reach 3 million, but that host refused half of its requests.

A node that returns with an unconverted disk delays a recovery that follows at once. Its peers' cursors name a generation that the disk never had, so they scan it. Digests cover only result
files, so both list every key: 1.2 MB for 16,000 results in a test, against 2 kB for a converted disk. A fix would let a cursor begin at the start of an incarnation that
joined from a quorum, which changes what a cursor asserts. It had an expected-failure test until [cursors could move back](bulk-repair.md#a-cursor-into-an-old-copy-of-a-disk).

### A conversion stopped requests

Three stores with 4.2 million results each were converted under 600 requests a second, on a host with a load average of 90 to 220. They were ready after 1 s, and had nearly ended after 700 s.
**For about 210 s of that, most requests failed,** and the peak memory reached 801 MiB. The garbage of the conversion had started a major compaction, whose thread got 3% to 6% of a core. The sweep kept
causing flushes until level 0 had its 48 runs, and then left requests three log segments before their syncs waited. On a quiet host, a larger store's compaction would last long enough for the same.

A sweep now pauses at 24 runs. That leaves requests 27 segments, or by estimate seven minutes at 600 results a second. A compaction that
lasts longer than that still stops syncs. Raising the limit of 48 was rejected, since the next compaction opens every run and holds the commit lock.

An independent tester (a model) repeated the run with the binary of release 0.7.0, once for each column. Each had three stores of 0.6.0 and 600 new requests a second, in windows of 10 s.

| | Loaded host | Quieter host | Compaction threads held to at most 5% of a core |
|---|---|---|---|
| Results on each node | 3.85 million | 2.26 million | 0.83 million |
| Load average during the conversion, on 32 cores | 150 to 240 | 27 to 39 | 83 to 135 |
| First result after the start, s | 0.65 | 0.84 | 1.08 |
| Conversion, until the result files stopped growing faster than the load, s | About 170 | About 70 | About 180 |
| Requests; failures | 126,000; 0 | 54,000; 0 | 126,000; 0 |
| Longest gap between the results of a sequential caller, s | 0.57 | 0.14 | 0.35 |
| p99 of the median and of the worst window of the conversion, ms | 146, 461 | 42, 79 | 62, 292 |
| Peak memory of a node, MiB | 316 | 326 | 301 |

After each run, 6,000 sampled results of 0.6.0 were unchanged, including their execution identifiers. So were 40 after each window. In the first run, one store was on a tmpfs for lack of disk space.

In the third run, each node's result files grew only with the load for 50 to 60 s while it compacted, which fits the pause. No run had a compaction as long as the 300 s of the failed one,
and none used the earlier binary as a control. The runs therefore do not show that the pause alone prevents that failure, and the estimate of seven minutes is untested.
