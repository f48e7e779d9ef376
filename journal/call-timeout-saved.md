# A call's timeout became its parent's saved error

**Found by** an independent tester (a model). With `curl --max-time 0.1` and a callee of 88 to 101 ms, 14 of 280 requests kept
curl's timeout as their outcome. The Python client did so in 2 of 300.

**Cause.** The gateway settled a call when it read the reply, although the client had already stopped waiting.

**Fix.** A reply does not settle its call in these cases:

- It arrives in the last second or the second half of the call's deadline, whichever is shorter. The client's timer starts before the gateway's.
- A native client has abandoned the call, or its connection was silent for 2 s of its 3 s progress timeout.
- An HTTP client has not read it. Its timeout is private, but its socket is on this host: `sock_diag` gives the unread bytes, and a
  close with unread bytes resets the connection. curl reads one TLS record while it closes, so a result's end has a record of its own.

**Rejected.** Settling only on outcomes that were saved before the call. Every real error of a parent would first be `unavailable` and
run twice, with no fault. Nacks and event streams also do not say whether their outcome was saved earlier.

**Cost.** A parent that never reads an HTTP reply needs [more runs](parent-error-never-saved.md) to have its error saved. Each HTTP connection uses one more descriptor, and a few
system calls at a run's end, which were not measured. A client that reads a timely reply and then discards it on a private timer cannot be
told from a function that fails on the reply's content. That includes curl over TLS when it times out just before the last record, which it
reads while it closes. With callees of 180 to 200 ms and a 200 ms timeout, 1 of 840 such requests still had a saved error, against 60 before.

**Tests.** `a_reply_settles_its_call_only_if_the_function_reads_it` and the two `a_result_near_…` tests in
`crates/nearfield-worker/tests/gateway`. The tester's case gives 0 of 280.
