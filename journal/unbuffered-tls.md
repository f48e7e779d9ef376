# rustls's unbuffered API

A prototype that extracted the traffic secrets and sealed and opened records itself saved 9% of server CPU and 7% of the client's. The
record layer has to stay the library's, so the question was whether rustls 0.23.49's unbuffered API gives the same.

It does not. `WriteTraffic::encrypt` seals each record in a new vector and then copies it to the caller's buffer, which is one copy more
than the buffered API with vectored writes. `ReadTraffic` decrypts in place but still copies each record to a vector, so it saves only
the copy into the deframer.

Median µs for 64 KiB in memory, over 10,000 interleaved rounds with the node links' configuration. It is one run of the dev profile on a
busy host; the release run timed out in its build.

| API | Seal | Open | Both |
|---|---|---|---|
| Buffered | 10.4 | 14.6 | 25.0 |
| Unbuffered | 11.3 | 11.5 | 22.8 |

An image crosses about four links per first-seen request, so that is about 9 µs of the servers' 1,800. It does not pay for replacing
tokio-rustls with our own handshake, alert and shutdown handling, and it was not built into the server. Try again when rustls seals
into the caller's buffer and returns plaintext in place.
