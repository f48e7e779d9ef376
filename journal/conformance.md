# Conformance with NDN forwarders, HTTP and TLS

## Behind a stock forwarder

The forwarder of NDNd, built without its HTTP/3 listener, stood between a client and an edge router. It showed two faults.

**A packet above 8,800 bytes closed its face**, and every later call timed out. 5 KB of result with 4 KB of parameters was enough, because
a result carries its identity.

| Option | Outcome |
|---|---|
| Limit every stock client | Rejected: directly connected clients get large results today. |
| Segment the result | Not built. It needs a second naming scheme, and clients that follow it. |
| Only the setting `max_stock_packet_bytes` | The first choice. With default settings the face still closed, so it was no fix. |
| **By default, limit a TCP peer that uses PIT tokens and has sent no larger packet** | The call gets `too-large`, and the face survives. |

No rule separates all four peers. NDNd and NDNts both send six-byte tokens, and python-ndn sends none; neither does NFD, which I did not
run. So NDNts over TCP loses large results of small requests unless the operator raises the limit, and NFD needs the setting. Browsers keep
theirs, because NDNd only accepts WebSockets and never opens one.

An Interest whose name alone nearly fills the limit still gets a larger reply, since the reply repeats the name.

**Its cache returned `deadline-exceeded` 5 s later, and version 1 after the activation of version 2.** NDN lets stale Data satisfy an
Interest without MustBeFresh, so a producer cannot prevent this. I expected NDNLPv2's CachePolicy to help, but NDNd parses that header and
never reads it. The documented calls now set MustBeFresh, and a reply has no FreshnessPeriod, so no cache may answer them.

## HTTP

| Case | Decision |
|---|---|
| A multipart part without content or blank line; `NAME=` in upper case | Accepted now. Both are multer's faults, and are corrected around it. |
| A client that shuts down its sending side gets no reply | [Fixed later](half-closed-http-client.md). |
| HTTP/1.1 without `Host` was served, where RFC 9112, 3.2 requires 400 | Refused now. HTTP/1.0 needs none. |

## TLS

rustls ends the connection on a record of only zeros and on an unknown outer record type, but sends `close_notify` and `decode_error` where
RFC 8446 (5 and 5.4) names `unexpected_message`. Release 0.23.49 has no public way to send an alert. Correcting the code of an alert is no reason to own a record layer again.
