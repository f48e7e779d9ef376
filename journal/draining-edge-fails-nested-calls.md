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

## Both connections led to a router that went silent

Each listener tried the routers in a fixed order, so the client's spare connection reached the same silent router again, and its calls failed after 3 s.

| Option | Outcome |
|---|---|
| Each listener uses half of the routers, or waits rather than share one | Not built. A client with only the first address would hang while one of two routers is down. |
| A listener tries the other listener's router last | Chosen. The client's own spare or redial then reaches another router. |

With three edge routers, a Python parent called while one router was restarted and another then paused, for all six pairs. In one run each, a call
failed after 3 s for one pair before, and for none afterwards. Test: `a_connection_avoids_the_edge_router_of_the_other_listener`. The drain with pending
calls on both connections is an expected failure.
