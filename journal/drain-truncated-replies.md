# A draining edge router cut its last replies

An independent tester (a model) read a 1 MiB result over a 2 Mbit/s link while the edge router got SIGTERM. HTTP gave
status 200 with half the body, an event stream ended inside its result, and a WebSocket closed without a reply.

**Cause.** The drain counted a response until the HTTP server had buffered its last chunk, and a WebSocket reply until
it had entered an in-process pipe. Whatever those layers and TLS held then got 100 ms. The kernel's send queue was lost
too, on every transport, if the peer sent anything after the exit, because that resets the connection.

**Fix.** Each accepted socket counts the bytes written to it, and records whether a layer above it holds more. After its
last reply the router refuses new requests, and waits until each peer has acknowledged the output up to that point.
Waiting for all send queues to be empty at once was rejected, as probes and refusals would prolong it without end.

**Cost.** A peer that has stopped reading or has vanished holds the drain until its connection times out, after 60 s,
or until `drain_timeout`. Each write updates two counters; throughput was not measured. The kernel alone still delivers
the rest of a connection that the router has closed after a complete response.

**Tests.** `sigterm_delivers_*` in `crates/nearfield/tests/http/drain.rs`.
