# Client interfaces

## Problem

Nine ways to call a function must give one request one identity, and none should be much slower than the
others, or slow the others down. All figures come from a shared 32-core machine, whose load moved medians
up to twofold between runs.

## Python values go through CBOR

`json.dumps` turns the key `1` into `"1"`, which would merge different parameters, and cannot carry
`bytes`. The extension instead writes plain CBOR and hands it to the one canonicalizer. For a 16 MB
manifest (best of seven), that takes 79 ms, against 160 ms for `json.dumps` plus 53 ms to canonicalize it.

## Gaps

Timing each interface with 300 B, 200 KB and 16 MB showed three.

| Gap | Cause | Change | Before | After |
|---|---|---|---|---|
| Other devices on the edge during one 16 MB python-ndn call: slowest cache hit | The edge canonicalized inline JSON on its event loop. HTTP already used another thread. | Large frames are prepared on another thread. | 79 to 163 ms, median 139 (9 calls) | 2 to 83 ms, median 5 (15 calls) |
| Chromium `fetch` with 16 MB, three times curl's time | A string body is slow inside the browser. | The example page sends a `Blob` above 100 KB. At 300 B a `Blob` was 4 ms slower. | 736 ms | 379 ms, alternating |
| `nearfield call` with 300 B, five times Python's time | Mostly process start: `--version` took 6.2 ms beside the call's 8.7 ms. | None. | | |

The first was the worst, although it does not show in the caller's own latency: two such calls in a row
would exceed the 200 ms after which every waiting device abandons the edge. It is not gone. The first large
call after a cluster starts still delayed a cache hit by 70 and 83 ms in two runs, and the cause was not
found.

Wrong guess: that zeroing huge pages made `nearfield call` slow. Turning them off in the allocator changed
nothing at 300 B (10.0 ms both ways) and made 16 MB slower (221 against 195 ms).

NDN over WebSocket is now the slowest path for 16 MB, at 2.6 times the same library over TCP in Node.js. The
edge is not the cause: a raw socket client took 143 to 161 ms over WebSocket and 144 to 183 ms over TCP. Of 582
and 698 ms in Chromium, 209 and 307 ms had passed when `WebSocket.send` returned. Nothing was changed.

## Timers in a worker's path

Once tokio's timers ran on a background thread, each execution's progress timer woke that thread. Using the
event loop's own timers took a Python worker's p50 from 0.46, 0.52 and 0.50 ms to 0.41, 0.38 and 0.39 ms, in
alternating runs at a load average of 30.

## A bug that only the browser found

Four of 300 valid `FormData` uploads from Chromium got `invalid-params`. The streaming multipart parser
fails if one poll finds no boundary and the next returns the rest of the body together with its end. curl
never triggered that in these tests. The edge now gives the parser the whole body.
