# An answered call ran again

**Found by** an independent tester (a model). An edge router was paused for 65 s. Its calls moved to another and got their errors. When it resumed
it forwarded its copies, and 8 of 8 requests ran again, since the errors had expired. A cut link, a deletion or an activation did the same.
With a zone router paused for 4 s and an `error_retention` of 1 s, 5 of 8 ran again before the fix, and none after it.

**Cause.** A copy was valid until its deadline, counted from its arrival. A node asked whether a caller still waited only after a cancel.

**Fix.** Each Interest carries the time at which a caller was last known to wait, and an old one [needs a confirmation](../docs/internals/scheduler.md#delayed-requests)
to start a run. The confirmation is the one that cancelled work already used.

| Rejected, by reading | Why |
|---|---|
| Confirm every run | A round trip to the device for every first-seen request. |
| The kernel's receive time | TCP keeps the time of the last merged segment, here a recent probe. It does not see a cut at all. |
| Confirm after a silence on the link | Every idle device's next call would pay a round trip. |
| Remember answered calls | Another node answers, perhaps under another identity, and no delay bounds the memory. |
| A limit of 100 ms for every request | A saturated cluster would add a round trip to each request. That limit applies only just after a deletion or an activation. |

A first version probed each new next hop unconditionally, to show it the router's clock. A forwarder test that counts turns noticed the duplicate of the probe
that confirms versions, so one probe now serves both.
At first compute nodes did not probe each other, so the first hand-offs on a link needed a confirmation. Peers now probe once when they connect.
That was also taken for the cause of 45 timeouts in the simulator, which had [another](claims-withdrew-in-step.md).

**Cost.** An Interest has 12 more bytes, and each hop makes one subtraction. No ordinary request has a further message. A delayed one that needs a run takes a lookup
and a round trip to its device. That includes the rerun of a call that is over 1 s old, but [not a slow upload](upload-counted-as-delay.md).
A detached call that was delayed by over 3 s is dropped if its caller has left; it used to run.

**Limits.** An HTTP client or an earlier library sends no timestamp, so a cut of its own link is not seen. A delay is underestimated by 0.2% of the time since
the link's previous packet. A `reset` within 1 s of the error does not shorten the limit. A queued request whose router is silent still starts its first run.

**Tests.** The executor's `delayed_calls.rs`, the forwarder's `timestamps.rs`, and those of `PeerClock`.
