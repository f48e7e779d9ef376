# HTTP/2, blob bodies and the operator's certificate

## Problem

Chromium opens six HTTP/1.1 connections to a host, so six pending plans blocked every other call of a tablet. A camera
had to hash its image and build a multipart form. HTTPS devices had to trust the cluster's authority and speak TLS 1.3.

## Measurements

All on one 32-core host with a load average of 70 to 200, with the `dev` profile and TLS. Latency was noisy, so the
edge router's CPU time decided.

A 20 ms call beside six plans of 6 s, in Chromium, in three alternating runs:

| Protocol | Time of the call |
|---|---|
| HTTP/1.1 (`--disable-http2`) | 5,519, 5,480, 5,499 ms |
| HTTP/2 | 33, 59, 36 ms |

The edge router's CPU time for one new image call from Node.js, as the range of three runs' medians. Each run
interleaved the four forms, and the old and the new binary alternated.

| Form | 64 KiB | 2 MiB | 64 KiB, one copy less | 2 MiB, one copy less |
|---|---|---|---|---|
| HTTP/1.1, blob body | 0.52-0.61 ms | 5.65-5.91 ms | 0.54-0.62 ms | 5.69-5.96 ms |
| HTTP/1.1, multipart | 0.63-0.73 ms | 6.84-7.30 ms | 0.54-0.64 ms | 6.74-6.82 ms |
| HTTP/2, blob body | 0.65-0.75 ms | 6.07-6.40 ms | 0.62-0.74 ms | 6.26-6.35 ms |
| HTTP/2, multipart | 0.71-0.86 ms | 7.25-7.65 ms | 0.71-0.84 ms | 7.12-7.35 ms |

We expected HTTP/2's framing to be the worst gap. It costs about 0.5 ms for 2 MiB, and multipart cost 1.1 to 1.4 ms,
because multer copies the body into its buffer and then each part out of it. A part that is nearly the whole body now
keeps that buffer, which leaves 0.8 to 1.1 ms. The other copy would need a parser of our own, so frames should use the
blob body.

## Decisions

- **Windows of 4 MiB.** hyper's default of 1 MiB makes a 2 MiB frame wait for window updates. Windows times streams
  times connections looks like the memory at risk, but a handler takes each frame at once and the upload budget counts
  it. What no budget counted were heads, bodies up to 16 KiB and queued chunks of responses. Counting small bodies in the
  upload budget would let large uploads block small calls, so a credential has 1,024 streams instead. One token with 100
  connections of 128 stalled streams and closed windows raised the router's resident memory by 115 MiB.
- **A short body must reset its stream.** After an eviction, HTTP/1.1 closes the connection. Over HTTP/2, hyper ends the
  stream normally, and only a client that compares `Content-Length` would notice.
- **The drain counts queued chunks.** hyper flushes the connection without the chunks that wait for a stream's window, so
  the flush alone would let the router exit with a response unsent.
- **Each stream watches its own token,** since one connection can carry several.
- **The operator's certificate serves only its own names.** Serving it to every HTTPS client is simpler, but would cut
  off each device that trusts only the cluster's authority.
- **The sandbox hides the key file itself.** Hiding its directory could hide `/etc`, and requiring `credentials/` would
  refuse the paths that certificate tools write.
- **nginx lists each edge router twice.** It must retry a draining router's 503, which also counts as that server's
  failure, and a function's transient 503 would then take every server out. The backup entries never fail.
