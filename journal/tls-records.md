# The cost of TLS on idle links

## Problem

TLS added 3.5 ms to the first-seen p99 at port load, against a goal of 1 ms, because it took 2.5 more cores of a nearly full host.
That is 3 µs for each encryption or decryption, of which the cipher needs 0.2 µs. The rest was cache misses: a record passed through
tokio-rustls, rustls's state machine, three buffers, a boxed cipher and aws-lc's allocated key, all cold since the link's last message.

## Options

| Option | Outcome |
|---|---|
| Kernel TLS | Not tried: the benchmark machines' kernel lacks it. A product that required it would fail on such machines too. |
| rustls's unbuffered interface | Not built. In version 0.23 it still allocates and copies each record. |
| ring as rustls's provider | [No gain](one-host-latency.md#second-pass) |
| rustls for the handshake and key schedule, through its interface for kernel TLS, and our own record framing | Built. It decrypts in the reactor's read buffer, encrypts on the stack, and keeps both keys beside the descriptor. |

Clusters of 18 compute nodes and 48 edge routers ran [at the same time on the same cores](event-loop.md), at the port's load per node.
The table has the mean cores of a whole cluster with its load generator. Rounds differed by up to 3%.

| Record layer | First series, 2 rounds | Second, 4 rounds, with [direct calls](code-layout.md#direct-calls) | Warm time for 300 B; 16 KiB |
|---|---|---|---|
| None | 2.96 | 3.04 | |
| rustls with aws-lc, AES-256 | 3.55 | | |
| Ours, with aws-lc | 3.19 | 3.24 | 0.22; 1.8 µs |
| Ours, with RustCrypto's aes-gcm | 3.11 | 3.19 | 0.44; 10.2 µs |
| **Ours, with ring** | | 3.13 | 0.19; 2.8 µs |

So TLS fell from 20% to 3% of the cluster's CPU. The change from AES-256 to AES-128 was not measured alone.

I had written that a new buffer design could save at most half of the cost, since rustls was only half of the samples. That was wrong:
allocations, copies and the eviction of other state were charged to other functions. I then chose RustCrypto for its inline keys, and only
afterwards timed large records, where it would have slowed every blob. ring has inline keys and fast assembly. It is released rarely, but
aws-lc-rs has the same interface, so going back is one import and 3% of CPU.

## Risk

A record layer is small, but a mistake in it is serious. It supports only the cipher suite that TLS 1.3 makes mandatory, and no session
resumption. The HTTPS listeners, which meet arbitrary clients, stay on rustls. The tests' peer is rustls's own record layer.

Another model then reviewed it against RFC 8446, mutated it, and ran it against OpenSSL 3.0 and release 0.2.0 in both directions.

| Finding | Change |
|---|---|
| rustls's unbuffered interface parses all rejected early data again on each call. 66 KB from an unauthenticated peer took 5.8 s of an edge's event loop. | A handshake has at most 128 records: 1.4 ms. |
| Key updates and empty records were unlimited, and escaped the event loop's byte count. | At most 256 a second. |
| A nonce with only 16 bits of the sequence number passed every unit test, and none covered a refused client certificate. | Eight more tests; all 17 mutations now fail. |

A key update that is split over two records closes the link, although the RFC allows it. No tested peer sends one.

## At port load

Every consecutive pair of runs with similar, low steal had a difference under 1 ms ([figures](measurements-0.3.0.md)). Only one
120 s pair qualifies: four of five long TLS runs met steal or other work, and had p99s of 31 to 36 ms. At a steal of 0.5, two runs 40 minutes apart
had 27.6 ms without TLS and 30.6 ms with it, so the cost may well exceed 1 ms on a host that is short of cores. Compute nodes use 1.5 more cores in
120 s runs than in 20 s runs, with or without TLS. That was not profiled, and is the next place to look for headroom.
