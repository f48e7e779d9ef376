# Conformance with NDN forwarders, HTTP and TLS

## Behind a stock forwarder

The forwarder of NDNd, built without its HTTP/3 listener, stood between a client and an edge router. It showed two faults.

**A packet above 8,800 bytes closed its face**, and every later call timed out. 5 KB of result with 4 KB of parameters was enough, because
a result carries its identity.

| Option | Outcome |
|---|---|
| Limit every stock client | Rejected: directly connected clients get large results today. |
| Infer a forwarder from a PIT token or from MustBeFresh | Rejected: a direct client may send both, and a forwarder need not add a token. |
| Segment the result | Not built. It needs a second naming scheme, and clients that follow it. |
| **The setting `max_stock_packet_bytes`** | The call gets `too-large`, and the face survives. The operator has to set it. |

An Interest whose name alone nearly fills the limit still gets a larger reply, since the reply repeats the name.

**Its cache returned `deadline-exceeded` 5 s later, and version 1 after the activation of version 2.** NDN lets stale Data satisfy an
Interest without MustBeFresh, so a producer cannot prevent this. I expected NDNLPv2's CachePolicy to help, but NDNd parses that header and
never reads it. The documented calls now set MustBeFresh.

## HTTP

| Case | Decision |
|---|---|
| A multipart part without content or blank line; `NAME=` in upper case | Accepted now. Both are multer's faults, and are corrected around it. |
| A client that shuts down its sending side gets no reply | Kept. TCP shows that and a closed socket alike, and queued work of a caller that has left must be dropped. |
| HTTP/1.1 without `Host` is served, where RFC 9112 requires 400 | Kept. Release 0.4.0 serves it, so refusing it could stop deployed devices. A node has no virtual hosts, and browsers, for which it checks the header, always send one. |

## TLS

rustls ends the connection on a record of only zeros and on an unknown outer record type, but sends `close_notify` and `decode_error` where
RFC 8446 names `unexpected_message`. Correcting the code of an alert is no reason to own a record layer again.
