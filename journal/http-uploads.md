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
