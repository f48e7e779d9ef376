# An HTTP client that shut down its sending side got no reply

**Found by** an independent tester (a model), in the [conformance checks](conformance.md).

**Cause.** A half-close and a close send the same FIN, and the queued work of a caller that has left must be dropped.

**Fix.** After a FIN, the server sends the first bytes of the status line, which all responses share. A closed socket answers with a
reset, which ends the call. A request whose FIN is already known starts only once a byte is acknowledged, so a paused or
overloaded edge router does no more work than before for clients that have left. Unlike an interim 100 response, this also suits HTTP/1.0.

A `cancel` keeps the old rule. A TCP proxy acknowledges for a client that has given up, and [such a cancel must have no
effect](failed-cancel-takes-effect-later.md). So do functions' calls, which must end together with their parent.

**Tests.** `half_close` in the HTTP tests, and `client_that_half_closes_its_tls_connection_gets_its_reply`.

**Cost.** A departure is noticed one round trip later, and in an event stream at the next event. Each request wakes its
connection's task once more.
