# Large HTTP uploads on a one-thread router

## Problem

An edge router has one event loop. A 64 MiB upload must not delay the 20 ms requests beside it.

The probe was a Python client that sent a cached request every 2 ms for 3 s, while another process uploaded one body in a
loop to the same router. There were three runs per cell, each alternating with a run without uploads, whose p99 was 1.8 to
4.6 ms. The designs were measured in turn, on a 32-vCPU host at load averages of 22 to 67, so only large differences count.

| Design | Probe p50, 64 MiB blob | Probe p99, 64 MiB blob | Probe p99, 16 MB of JSON | 64 MiB upload with a cached result |
|---|---|---|---|---|
| 1. Stream through multer on the loop, yielding after each chunk | 6 to 48 ms | 96 to 162 ms | 19 to 25 ms | 180 to 228 ms |
| 2. Keep hyper's chunks; parse and hash blobs on a worker thread | 0.5 to 0.6 ms | 40 to 46 ms | 20 to 24 ms | 324 to 379 ms |
| 3. Also fill and free the buffer, and hash parameters, on workers | 0.6 ms | 8 to 11 ms | 9 to 10 ms | 296 to 570 ms |

## What happened

Design 1 assumed that a yield per chunk bounds the stall. It did not: multer polls its source until that is pending and
polls again at once, so it hands over many chunks together. The same habit made it refuse 4 of 300 valid uploads from
Chromium, whose first chunk did not hold the first boundary. Giving it the whole body removed both faults.

Design 2 assumed that parsing and hashing were the whole cost. The loop still allocated a buffer per chunk and freed the
64 MiB blob, and the forwarder hashed large parameters there. Design 3 moved those three together; for the JSON body the
hash was the main one, and for the blob the gain was not split between the other two.

## Choice

Design 3. It gives up upload speed, since reading, copying and hashing no longer overlap, and multer's copy doubles the
peak memory of one upload (142 MB against 80 MB). Four permits bound those copies. With 40 concurrent 64 MiB uploads, 19
were accepted, 21 were busy, and the router peaked at 1.45 GB.

## Measured again

Design 3 seemed to miss both goals: 500 MB/s, and under 2 ms of added p99. `benchmarks/http_upload.py` later measured the
same upload code, after the binary had switched to mimalloc and at a load average of about 20. The gain was not split
between those two changes and the new probe.

| Run | Upload | Cache hit p99 alone | Beside uploads |
|---|---|---|---|
| 1 | 579 MB/s | 0.98 ms | 1.22 ms |
| 2 | 533 MB/s | 1.01 ms | 1.34 ms |
| 3 | 545 MB/s | 0.85 ms | 0.93 ms |

In a profile of the cluster and its clients, SHA-256 had 28% of the samples, clearing new pages 6%, and copies on worker
threads 4%. Removing multer's copy would therefore gain little. The next step would be to hash while the body arrives.

The event loop now fills the body buffer itself, 128 KiB per turn, and the allocator's purge thread frees it. See
[blob-transfer.md](blob-transfer.md).

## Hashing while the body arrives

Those uploads had a cached result. A call with a new 64 MiB blob reached 289 MB/s, or 232 ms, of which the executor's pull
takes about 128 ms. The other 104 ms were reading, multer's copy and hashing, in sequence.

The event loop still makes the one copy, and now splits each MiB off its buffer. Another thread rejoins that batch without
copying, finds the boundaries and hashes it while the next arrives. A permit is held for one batch, never while the client is
awaited. multer parses only complete part heads, so its first-chunk fault cannot occur. A differential test found one
difference: multer drops the start of a part without headers, which is now refused.

Each table is one series of alternating runs of `blob-transfer --kinds http-blob --sizes 67108864 --rounds 1
--phase-duration 3s`, with medians and ranges. The host was shared, so each added p99 is uncertain by about 1 ms.

| Five runs, load average 18 to 31 | MB/s | Added p99, ms | Kept |
|---|---|---|---|
| Before | 235 (176 to 298) | 0.6 (-1.6 to 3.6) | |
| Overlap | 331 (220 to 401) | 1.9 (0.3 to 3.0) | yes |
| Overlap, with the copy on the other thread | 329 (290 to 374) | 2.1 (-0.9 to 2.7) | no: no gain, and queued chunks pin hyper's buffers outside the budget |
| Overlap, in batches of 256 KiB | 313 (267 to 352) | 1.5 (0.5 to 2.6) | no |
| Overlap, every blocking pool at nice 10 | 327 (145 to 353) | 1.6 (0.6 to 4.0) | no: no gain, and the slowest run |
| Overlap, every blocking pool as `SCHED_BATCH` | 367 (239 to 377) | 1.0 (0.0 to 3.8) | in part |

The edge router's peak memory fell from 212 MB to 89 MB, so the guess that multer's copy cost little was wrong for memory.

The overlap by itself seemed to raise the p99. The likely cause is that it wakes a thread 64 times per upload, and each
wakeup can preempt the event loop. A `SCHED_BATCH` thread does not preempt when it wakes, and keeps its CPU share.

| Seven runs, load average 5 to 54 | MB/s | Added p99, ms | Kept |
|---|---|---|---|
| Before | 289 (188 to 302) | 0.5 (-1.1 to 5.1) | |
| Overlap | 374 (279 to 415) | 1.3 (0.1 to 21.5) | yes |
| Overlap, `SCHED_BATCH` for a router's offloaded work | 378 (345 to 400) | 0.3 (-0.1 to 1.6) | yes |
| The same, and for blob assembly | 389 (233 to 408) | 0.5 (0.1 to 0.8) | no |
| The same for every blocking pool | 376 (288 to 399) | 0.7 (0.3 to 1.3) | no |

The last two gain nothing more, and a compute node's functions would inherit the policy from its pool. In a noisier series
of six runs the old code had 277 MB/s and 0.6 ms, two builds of the overlap 296 and 308 MB/s and 1.4 and 1.3 ms, and
`SCHED_BATCH` for every pool 357 MB/s and 0.6 ms.

**Missed:** 500 MB/s. The pull alone runs at about 520 MB/s and starts after the upload. Reaching the goal needs the request
to be forwarded before its blobs are complete.

**Not shown:** a lower p99 than before. The old code's 2.8 ms on an idle host did not reproduce above this host's noise.
Neither did the 3.7 ms of 16 MB of JSON, whose parser needs the whole body: it had 0.8 ms (-1.1 to 4.0) unchanged, 2.8 ms
(0.2 to 4.6) with every pool as `SCHED_BATCH` and 0.5 ms (-2.2 to 1.9) at nice 10, all at 64 to 66 MB/s. In a scheduler
trace of one such run, an event loop waited over 0.5 ms behind a pool thread only once.

## Pulling while the body arrives

The upload is limited by its hash (50 ms for 64 MiB), and the pull and hand-over take 85 ms or more, so in sequence they
cannot pass 500 MB/s. But a segment states its blob's digest and length, and a multipart body reveals both only at its end.

The edge router therefore predicts them: the only digest in the parameters, and the length that is left of `Content-Length`
if this part is the last. It forwards the request in a PIT entry without a waiter, and serves each parsed batch to one
transfer. The complete request is then submitted as before. It merges into that entry, and the executor continues from the
verified upload. A wrong prediction, a stall or a refusal ends only the early attempt, so no reply depends on it.

| Considered, not built | Why not |
|---|---|
| Attach the caller as a waiter at once | A slow upload would get `missing-blob`, or would need a retry that is counted twice. |
| Skip the edge's hash | It only shortens the sequence, and a wrong prediction could not be repaired. |
| Overlap several blobs | The executor fetches them in its own order, and their lengths cannot be predicted. |

The hashing thread and the forwarder now both read the buffer while it grows, which `BytesMut` cannot express.
`AppendBuffer` shares its prefixes instead.

| 64 MiB, alternating runs: MB/s; added p99, ms | Before | After |
|---|---|---|
| This change alone, 12 cores, noisy host | 358, 373, 390; 0.4, -0.9, -1.1 | 583, 632, 654; 1.4, 0.2, -1.1 |
| Release 0.2 and c388746, 12 cores, mostly quiet | 490, 487, 431, 475, 469, 499; 0.0, 0.2, 1.2, 0.6, 0.1, 0.4 | 817, 811, 686, 772, 759, 759; 0.0, 2.7, 0.6, 0.2, 0.9, 0.2 |
| The same, noisy host | 393, 399, 431; 3.7, 2.5, 0.4 | 749, 459, 331; 1.3, 3.7, 5.9 |
| The same, 3 cores | 328, 433, 462; 0.8, 1.7, 2.2 | 430, 389, 383; 1.3, 3.2, 1.7 |

The overlap removes no work, so it gains nothing on three cores, which it keeps about 80% busy.

## Removed: the streaming parser and early forwarding

The port's images are tens of kilobytes, and nothing in it uploads 64 MiB over HTTP against a clock. The parser, `AppendBuffer` with its
`unsafe`, and the PIT entry without a waiter were about 800 lines with their tests. The router now reads the body and gives it to
multer in one piece, which also avoids multer's trouble with a split preamble. By the table above, a 64 MiB upload should fall from
about 770 to about 480 MB/s or less; that was not measured again. multer reads `name=` only in lower case, and misreads a part that has
no body at all. Both get `invalid-params`.

A later correction for the part without a body searched every upload once more. That search now follows only a parse that
has failed, or that has returned content which starts with the delimiter.

## Slow downloads

Sixty callers that read one 64 MiB result slowly took an edge router to 3.9 GB. The result was too large for the content store, so each
call fetched its own copy, and a copy was no longer counted once hyper held it. Readers now share one copy by digest, counted until the
last has gone, and hyper gets 48 KiB at a time so that an eviction frees it. The same run peaks at 176 MiB. Unread replies on NDN
connections had the same fault, with a limit per connection and none in total.
