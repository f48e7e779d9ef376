# The TypeScript library

## Problem

Tablets run a browser, which could only use HTTP. A caller written by an independent tester (a model) took 48 lines, needed
1.4 s to leave a silent edge router, and could not check that a result was its own.

## Decisions

**The Rust `Device` as WebAssembly.** A rewrite would be smaller than the module's 470 KB, but would duplicate the failover rules
and the canonical encoder, where any difference stops requests from merging. TypeScript holds only sockets, timers and the
conversion of values. `nearfield-client` leaves out tokio and TLS on that target.

**wasm-bindgen.** Plain exports would need no generator, but also unsafe pointer code and unchecked declarations. The generator's
unoptimized build takes about two minutes of CPU time, once.

**The module is embedded as base64.** A separate file is a quarter smaller, but bundlers differ in how they find it, and loading it
would make the constructor and `canonicalize` asynchronous.

**Binary values in the parameters are blobs.** Python has `Blob` for that, and `bytes` is a CBOR byte string. JavaScript already has
a `Blob`, which can only be read asynchronously and copies its input, and a third type beside it and `Uint8Array` would serve
only the rare byte string. That remains possible through CBOR.

**Not `JSON.stringify`.** It writes `null` for `NaN` and `{}` for every `Set` or instance with private fields. Unequal requests
would get each other's results.

**A late timer waits 5 ms for input.** After the thread has been blocked, Node.js runs timers before it reads sockets, which would
time out calls whose replies have arrived.

## Time per call

The host had a load average of 130 to 160 on 32 cores during these runs, so CPU times say more than latencies.

**Hashing.** The platform hashes blobs, and the core takes the digest. In Chromium, 2 MiB took 21.7 ms in WebAssembly and 3.0 ms
in Web Crypto (medians of 40).

**Masking.** I expected the copies into and out of WebAssembly to dominate. A profile of Node.js put two thirds of the busy samples in
the `ws` package's bytewise masking, and under 1% in the copy into the module. With a zero key, `ws` skips the masking. Three
alternating rounds of 60 calls:

| Blob | Client CPU per call, masked (ms) | Zero key | Median latency, masked (ms) | Zero key |
|---|---|---|---|---|
| 64 KiB | 1.66, 1.73, 1.46 | 1.26, 1.26, 0.93 | 4.6, 8.4, 4.4 | 12.0, 10.4, 6.6 |
| 512 KiB | 6.33, 6.48, 5.99 | 2.61, 2.36, 2.02 | 13.6, 12.1, 12.0 | 11.0, 8.1, 11.0 |
| 2 MiB | 16.5, 15.9, 16.5 | 4.50, 4.96, 4.31 | 25.5, 27.8, 27.9 | 15.9, 19.9, 16.1 |

RFC 6455 requires an unpredictable key, so that a page's script cannot send bytes that a transparent proxy takes for HTTP. A Node.js
process can open a plain socket anyway, and TLS hides the bytes. The alternative, `bufferutil`, is a native add-on; I did not try it.

**What remains.** The edge router spends 2.9 ms of CPU time on 2 MiB over WebSocket and 1.6 ms over TCP. The largest item is copying,
between the fragmenter, tungstenite and the pipe, which bound its memory. In Chromium, `WebSocket.send` alone took 9.7 ms of a 2 MiB
call's 49 ms, and a multipart `fetch` of the same image took 33 ms. For 64 KiB, the library took 7.6 ms and `fetch` 16.8 ms.
