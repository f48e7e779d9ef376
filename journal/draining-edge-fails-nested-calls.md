# A draining edge router failed nested calls

**Found by** an independent tester (a model): during a rolling restart of the edge routers, a Python parent's calls got `unavailable`
for as long as each drain lasted, in four of six restarts.

**Cause.** Both of a process's listeners can lead to one edge router, after an earlier restart or a new order of the routers. The gateway
ignored a drain, so the client saw only draining routers.

**Fix.** The gateway closes an idle connection whose router announces a drain, and dials that router last until its `/readyz` succeeds. A connection with
pending calls stays, so new calls can still fail if both connections have some at that moment.

**A regression,** found by another independent tester (a model): the first version avoided the router for a fixed 200 s. When the only other one
went silent in that time, nearly every nested call failed.

**Cost.** Each node that has seen the drain asks that router twice a second until it is ready.

**Tests.** `an_idle_connection_leaves_a_draining_edge_router_until_it_is_ready` and `a_pending_call_gets_its_reply_from_a_draining_edge_router`.
