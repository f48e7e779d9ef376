# A drain refused admitted calls from another zone

**Found by** a reviewer (a model), and reproduced by a developer (a model) with real processes. A function ran in two zones and was
called from the third. After SIGTERM to one node, 2 of 6 admitted long calls and 8 of 18 short ones got `busy`.

**Cause.** Only the draining node's own router [marked its requests](drain-refused-queued-calls.md) as admitted. Without another node
for them it replied `unavailable`, and the caller's zone router moved them as new work.

**Fix.** A router also marks a request that has had a progress report when its next hop replies `unavailable` or withdraws its route.

**Cost.** Admitted requests that move for other causes of `unavailable`, such as a lost lease, now pass a full queue too.

**Test.** `request_from_another_zone_stays_admitted_after_a_drain`.
