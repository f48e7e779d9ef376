# Moving content that does not fit in a packet

## Problem

Inputs and results reach 64 MiB. Fifty devices may hold one image, a thousand may wait for one plan,
and 20 ms requests share the links.

## Two directions, two designs

| | Relay segments | Assemble at each router |
|---|---|---|
| Router memory | One window | The whole content |
| Latency | One pass | One pass per hop |
| A 1.5 MB plan for 1,000 devices | 1.5 GB from one compute node | One copy per link |

Inputs have one reader and many possible sources, so they are relayed. Results have many readers, so
they are assembled. Both use the same fetcher.

After a takeover, a digest mismatch does not show which device sent the wrong bytes. The fetcher then
restarts without blaming either, and excludes a device only when it supplied the whole content.

## Measurements

64 MiB uploads, with OCR requests on the same connection. The host was heavily loaded by other work
(load average 45 to 80 on 32 cores). Each row covers ten rounds in two alternating runs.

| Change | MB/s | OCR p99 during uploads, ms |
|---|---|---|
| First version | 169 to 324 | 43 to 59 |
| Huge pages for the fetch buffer, and no copy to prepend a segment's header | 227 to 319; two rounds near 85 | 38 to 46; those two above 120 |
| The benchmark no longer frees each blob on the client's thread | 207 to 370 | 29 to 41 |
| Refill the window every 64 KiB instead of 256 KiB | 199 to 335 | 38 to 41 |
| Window of 1 MiB instead of 512 KiB | 229 to 530 | 29 to 45 |
| Window of 2 MiB | 199 to 595 | 39 to 57 |

A larger window buys throughput with latency, because the priority queue cannot reorder bytes that are
already in a socket buffer. The window stays at 512 KiB. At a load average near 20 it gives 502 MB/s.
The compute node's thread is the limit: SHA-256 alone takes about 1 s per GB, and clearing new pages and
copying add more than half of that again.

**Missed:** uploads raise OCR p99 by 9 ms, not under 2 ms. The median does not move. The tail follows
the host's load, so part of it is probably saturated threads waiting for a core; that was not isolated.
Not tried: hashing on a second thread, and a separate connection for segments.

## Large inline parameters

An unmodified NDN client sends 16 MB in one Interest. Hashing and converting it on the edge's event loop
stalled other devices for 87 to 147 ms. `PreparedFrame` does that work on another thread.
