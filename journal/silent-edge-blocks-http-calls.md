# A silent edge router hung nested HTTP calls

**Found by** an independent tester (a model). With one of three edge routers paused, 60 of 60 parents in its zone failed, and held their slots.

**Cause.** The kernel accepts connections for a paused process, and the gateway waited for the reply without any limit.

**Fix.** While HTTP calls wait, the node probes their edge router's `/healthz`, with one probe for all of them. A call is also sent to the next
router if a probe has no reply for 200 ms within the call's first 0.5 s, and new calls avoid that router until it answers. An older call
fails unsaved after 3 s of silence. The gateway enforces `deadline_ms` itself.

**Rejected.** A timeout on the call's own silence, since healthy long calls are silent. Resending older calls, which would hold their
bodies' memory and could restart work that was cancelled meanwhile.

**Cost.** Up to 20 probes a second from a node to each router at which a call has waited 50 ms. Their CPU time was not measured.

**Tests.** `a_call_leaves_a_silent_edge_router` and `a_call_fails_if_every_edge_router_is_silent` in `crates/nearfield-worker/tests/gateway`.
The tester's case gives 60 results, the slowest after 0.35 s.

Older calls [now move too](old-http-call-fails-at-silent-edge.md).
