# One function's idle connections blocked its node's HTTP calls

**Found by** an independent tester (a model). With credentials, eight idle workers with 32 connections each made 20 of 20 calls of another parent fail.

**Cause.** The gateway kept a connection to its first edge router for each of a function's, and the node's token may hold 256 there.

**Fix.** A request takes a connection from a pool of the node, which keeps at most 32 idle ones for each router. With 128 requests pending at
one router, new ones prefer the next.

**Rejected.** Exempting nodes from the limit, which would let one function use up a router's descriptors.

**Cost.** None measured. A node still gets `busy` while its pending calls exceed the limit.

**Tests.** `idle_connections_of_a_function_hold_none_to_an_edge_router` and `pending_calls_use_another_edge_router_…` in
`crates/nearfield-worker/tests/gateway`. The tester's case gives 0 of 20.
