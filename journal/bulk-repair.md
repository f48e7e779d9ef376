# Repair at the speed of files

**Problem.** Under load, release 0.6.0 refilled a disk at 1.3 MB/s: each result crossed two event loops, the log and a compaction, and the receiver
compared every key with each peer. An independent reviewer (a model) also found that a peer's crash during that time stopped their shards until the
repair ended, and that a saved 64 MiB result took 2.4 s to read. Local figures below come from a busy 32-core host and are single runs.

## A second fault during a repair

The recovery named all three running nodes as receivers, so it waited for the empty disk's copy.

| Option | Verdict |
|---|---|
| Leave the empty disk out altogether | Rejected. A salvaged or partly refilled disk may hold the only copy if one of the other two is stale. |
| Defer its copy among three voters | Rejected. Its vote and one other would be a quorum without the outcome. |
| Keep it as a source, open with the other two, and add it afterwards | Chosen. A node with a full disk already takes this path, so no new safety rule was needed. |

If the peer stays down, the survivor's existing deferred copy now also applies to a source that is empty or behind. The model check of recovery got an
emptied disk whose copy lasts arbitrarily long, and an invariant that no recovery waits for it. It failed before the change in both cases. After it, it found
a third one: a power loss during the deferred copy, with a returned disk and an empty one. The planner now ranks receivers by their backlog, and omits the
worst. Three nodes take 475,544 states, and four 786,333. Its first counterexample was the model's own fault: the disk was emptied at time zero, so its
observer looked as if it had never restarted.

With six nodes and 900,000 results, requests failed in 56 of 60 s before, and in none afterwards.

## The slow read

A source answered segment requests as its disk reads completed, and the receiver dropped each early segment and waited 250 ms.

| Option | 64 MiB |
|---|---|
| Before | 2.4 s |
| Answer in order (the reviewer's measurement) | 0.46 to 0.59 s |
| Also a window of 64 segments (the same) | 0.25 to 0.34 s, but 4 MiB bursts on both event loops |
| In order, the window of 4, and 16 segments read ahead | 0.31 s in a debug build, a quarter of a plain verified stream. Chosen. |
| Merge with the `Fetcher` of inputs | Not built. It assembles in memory and verifies a SHA-256, and most of these downloads go to the disk. |

## Cursors and imports

Digests per hour and shard find what differs, but the current hour always differs. A naive design transfers it four times: from each of two sources, and back
to both, since an import bypasses the receiver's change log. At the target's rate an hour is 6 GB, so a recovery that had to compare would miss its 13.5 s.

| Option | Verdict |
|---|---|
| An import invalidates the peers' cursors | Rejected for that reason. |
| Log each imported key | 40 bytes and an event-loop write per result, which is the old cost. |
| Reconcile the differing slices by key or by second | Both ends still read the whole hour, for every pair. |
| The receiver inherits its source's cursors, and logs each import's origin | Chosen. In a test, an empty disk receives each of 4,000 results once, and its peers none. |

The new model check of cursors found one hole. A source that deleted the shard during an export confirmed a position after the deletion, and later took
itself for the origin of a result that it no longer had. An origin now counts only while it has lost nothing. The first version of the model split every poll and
forgot cursors at any time: 1.2 million states for two scans, and no end with damage. With one split poll, and cursors forgotten only when a scan starts,
its five searches have 16,000 to 431,000.

An existing test of jobs found another bug: empty listings counted towards the rate limit of copies by key, which delayed a new cluster's first cursors.

## Damage

| Option | Verdict |
|---|---|
| The controllers reconfigure the shard without the node | A map change for 1 of 4,096 shards, and a whole copyset moves. |
| Refetch from both other replicas | Blocks while one is down, which is when a rebuild reads every byte. |
| Refetch from one peer whose cursor is past the damage | Chosen. That cursor already asserts that the peer has all that this disk ever had. |

Where no peer qualifies, the node salvages its store after 120 s, as it did at once before. That needs no new rule in recovery.

## What stays by key

We meant to delete the rate limit of copies by key. It stays, because a node that was away for seconds would otherwise transfer up to an hour of results, and
unpaced copies by key raise the p99 (`zone-loss.md`). Above 262,144 missed writes the node scans instead. That threshold is an estimate, and was not tuned.

## Pacing

A sender reads the kernel's smoothed round-trip time as it sends, and slows down while it is 1 ms above its minimum.

| Step | Local, 3 nodes |
|---|---|
| First version | 6.3 MB/s. Delayed acknowledgements looked like a queue of 2 to 6 ms on loopback, and a lower rate made them worse, so it stayed at its minimum. |
| `TCP_QUICKACK` after each read, and a delay must last four chunks | 89 MB/s. One thread imports about 75 MB/s, half of its CPU time in Zstandard, which it needs to find each result's date and ballot. |
| Two scans per peer | 112 to 140 MB/s for 900,000 results, start included, under 600 requests/s. But 44 MB/s for 1.9 million, and on a link shaped to 300 Mbit/s the p99 rose from 28 to 60 ms, as with a plain TCP stream (32 to 63). |
| Adjust every 64 KiB instead of every 384, start at 16 MB/s, ignore a falling estimate, and raise `SO_RCVLOWAT` while the receiver decodes | 54 and 84 MB/s. One path's rate still fell to 2 MB/s: on a busy host a single packet waits milliseconds for the receiver's thread. |
| A queue also needs over two unacknowledged packets | 85 and 152 MB/s, with three of four connections at or near the limit of their rate. At 300 Mbit/s it took 21 of 37 MB/s, and the p99 did not rise (132 ms before, 116 during), but the host's load of over 100 would have hidden a small rise. |
| The same, 1.5 million results, with less other load | 141 and 164 MB/s, start included, and 170 and 195 MB/s over the first 1.3 s. The p99 went from 66 to 41 ms in one run, and from 27 to 39 in the other. |

The target of 200 MB/s with a p99 within 20% has not been shown. The next step is an
importer that does not decompress. A node that had missed 280,000 of 380,000 results was ready 1.7 s after its start.

## On a quiet machine

Three runs at commit e912297a, on a 32-core EPYC, with three nodes of 900,000 results and 600 requests/s. Other tenants delayed the first run's virtual CPUs by 38 s in all.
No request failed. The repair's time includes the node's start, and under 2 s of it gives the p99 only about a thousand samples.

| | Runs | Aim |
|---|---|---|
| Repair of an empty disk, MB/s | 158, 161, 164 | 200 |
| p99 during it, against 24.6 ms before | 30.1, 32.0, 31.4 | 29.5 |
| Until the deleted older half has returned its space, s | 2.5, 3.2, 4.1 | About 7 |
| p99 during that, against 24.5 ms before | 33.8, 28.5, 27.8 | 29.4 |
| A stored result of 8 or 64 MiB, as a share of a plain verified stream | 0.16, 0.20, 0.21 | 0.2 |

## An importer that does not decompress

The importer needs each result's date, ballot, version and digest of its parameters.

| Option | Verdict |
|---|---|
| Store them beside each compressed record | About 20 bytes, or 6% of every disk, for a rare event. Not built. |
| More scans at once | 50 MB of memory for each |
| The source decompresses, and sends them with each record | Chosen. The work is the same, but it is spread over the peers and overlaps the import. |

On a busy host, the importers of 3 million results kept 2.2 threads running for 6.9 s before, and 0.8 for 5.3 s after, of which the middle ran at 240 MB/s against the limit of 268.
Reusing their buffers cut the node's peak from 513 to 384 MiB. On a quiet machine, 30 million results were repaired at 171 MB/s under 5,600 requests a second, with sources that read a cold
disk and all three nodes on that disk. p99 rose from 28.8 to 35.0 ms, or 22%. **Both miss their aims.**

Serializing the importers' writes, `O_DIRECT`, smaller steps and longer pauses were tried in one run, but a mistake in the script lost most of its output. What remained showed rates down to
a half and no better p99. It also showed that the slow requests of a short repair come in its first 0.3 s. `fault restart-empty` deleted the old store at once, and the discards stalled the other nodes' syncs. It now frees
the blocks in steps. A plain restart, which copies nothing, has a p99 of 30.2 ms in its window of 3 s against 24.9 before, and three repairs of 2 s had 31.6, 31.3 and 33.8. Other tenants
disturbed that machine. On an undisturbed one, a repair of 900,000 results took 1.7 s (169 MB/s with the start) at a p99 of 28.8 ms against 24.5, in one run.

## Readahead, smaller files and more scans

At 30 million results, repair ran at 171 MB/s and its node peaked at 605 MiB. Counting the bytes that each thread read showed the first cause: the disk had
`read_ahead_kb` at 8192, so a step of 256 KiB became a read of megabytes, much of which left the page cache unused.

| One local repair of 6 million results, MB read by one source | With readahead | With `POSIX_FADV_RANDOM` |
|---|---|---|
| Export, of about 960 | 1,754 | 991 |
| Scrub, in about 25 s | 574 | 200 |

The second cause is that a scan receives nothing while it writes its file, so the rate is the number of buffers divided by the time to fill and write one.

| 8 million results, 5,600 requests a second, one run each | MB/s | Peak, MiB | Seconds that other tenants took |
|---|---|---|---|
| With readahead | 90 | 549 | 351, with the next row |
| Without | 106 | 491 | |
| Also no pause between an import's writes. Not kept. | 178 | 484 | 42 |
| Files of 16 MiB instead of 32, and six scans instead of four. Kept. | 213 | 451 | 11 |

That machine was too disturbed to rank these, or to give a p99. In the last two rows, hard links also kept the old store's blocks from being freed. The final code, which also reserves each
builder's table once, then ran on a quiet machine with the unchanged script and 30 million results, once:

| | Before, on another day | After | Aim |
|---|---|---|---|
| Repair, MB/s | 171 | 237 | 200 |
| p99 before and during it, ms | 28.8, 35.0 (+22%) | 27.4, 33.0 (+20%) | +20% |
| Peak memory, MiB | 605 | 501 | 512 |
| p99 of new requests before and after the fill, ms | 25.6, 28.8 (+12%) | 25.1, 27.4 (+9%) | +5% |
| p99 of a cold read over HTTP, ms | 3.5 | 2.7 | 1 |
| An exact count, s | 0.7 | 1.2 | |

The last three miss or cost something. Twice as many files and no readahead make a count slower. The node's CPU time for each new request was 245 µs after the fill against 156 before, so
background work after its restart is a candidate for the 9%. That was not established. For the cold read, even a hit in the router's cache had a p99 of 1.35 ms with this Python client, on the disturbed machine.

An importer that streams to its file would need no buffer, but a dense hour's block of 64 shards has 100 MB in over a hundred files, which the source would have to merge. Deferring merges
during a repair would save about 45 MiB, but leaves the number of files unbounded on a slow network. Neither was built.

## Commits were not exported

An independent tester (a model) found that a repaired node could not answer alone for 48 of 6,000 results. A commit that arrives after its result's flush is a repeated record,
which digests and counts ignore, and the export had ignored it too. It is now sent, and the importer's builder merges it with its original.

## A cursor into an old copy of a disk

A cursor names the generation that issued it. An old copy of the peer's disk lacks that generation, so the cursor was discarded, and a scan listed every unconverted result by key.

| Option | Verdict |
|---|---|
| Let a cursor begin at the start of an incarnation that joined from a quorum | It changes what a cursor asserts. |
| Keep the previous generation's cursor too | One more assertion that every loss must discard, and it reaches back only one restart. |
| Remember where the peer's last 16 generations began, and move the cursor back to the end of the shared prefix | Chosen. The new cursor follows from the old one. |

Two forks can issue one generation, and release 0.6.0 merged forks. A cursor therefore never moves back across the gap that a recovery of the map leaves in the generations. The model check of
cursors has no restarts, so only a unit test and the cluster tests cover this.
