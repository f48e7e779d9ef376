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

About 6 ms of added p99 remains, against a goal of 2 ms. It was not profiled. The candidates are the address-space lock
during large `munmap` calls, and worker threads preempting the loop on an oversubscribed host. A multipart splitter that
slices the body in place would remove one of the two large buffers.
