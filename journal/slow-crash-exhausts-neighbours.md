# A request that crashes its node slowly exhausts its neighbours

**Found by** a developer (a model), in `rerun-order.md`. An independent tester (a model) reproduced it: 16 of 48 healthy plans
got `attempts-exhausted` beside a request that aborts its node after 600 ms.

**Cause.** A crash uses an attempt of every execution on the node, and their reruns are only 300 ms apart.

**Fix.** A node that has the last attempts of two long requests asks up to 16 peers in turn, while the later one is deferred anyway.
A peer with a free slot and no such attempt takes it as a hand-off. On six nodes, the tester's script exhausted 0 of 72 healthy plans,
against 21 of 72 before (three runs each). A first form left requests that work stealing had moved in place, and still lost 19.

**Cost.** A moved rerun starts later by the search, at most 150 ms, and a hand-off, and may run in another zone. There are two new
messages between executors. Earlier releases ignore them, so a silent or old peer ends the search, and the rerun stays.

**Still open.** Nothing shows which request caused a crash. If no other node is free, two reruns share a node, and the healthy one is
exhausted unless it may run a third time. Waiting instead would break the rerun within 1 s after every ordinary crash. Functions of
the short class are not spread, since a crash leaves more of them than there are nodes. `nearfield reset` clears the requests.

**Tests.** `last_attempts_of_long_requests_run_on_different_nodes_while_there_are_enough`.
`healthy_request_survives_a_neighbour_that_crashes_the_node_slowly`, with one node, is expected to fail.
