# One NDN client held an edge router's drain

An independent tester (a model) sent two calls a second over WebSocket to a draining edge router. It admitted them for
all two minutes of `drain_timeout`, and then failed the last ones.

**Cause.** Only the HTTP handler applied the 5 s for which a draining router accepts calls.

**Fix.** The forwarder now keeps that deadline for every transport. It also refuses cached results, whose replies would
prolong the drain. An Interest for pending work still joins it, because it may be a retransmission.

**Cost.** A client that stays with a draining router gets `unavailable` after 5 s, as HTTP callers already did.

**Test.** `draining_edge_admits_only_interests_for_pending_work_after_the_grace_period` in the forwarder's tests.
