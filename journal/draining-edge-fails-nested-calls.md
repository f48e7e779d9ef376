# A draining edge router failed nested calls

**Found by** an independent tester (a model): during a rolling restart of the edge routers, a Python parent's calls got `unavailable`
for as long as each drain lasted, in four of six restarts.

**Cause.** Both of a process's listeners can lead to one edge router, after an earlier restart or a new order of the routers. The gateway
ignored a drain, so the client saw only draining routers.

**Fix.** The gateway closes an idle connection whose router announces a drain, and dials that router last for 200 s. A connection with
pending calls stays, so new calls can still fail if both connections have some at that moment.

**Cost.** For 200 s after a restart, a node's new connections prefer the routers that have not drained, or have drained earliest.

**Tests.** `an_idle_connection_leaves_a_draining_edge_router` and `a_pending_call_gets_its_reply_from_a_draining_edge_router`.
