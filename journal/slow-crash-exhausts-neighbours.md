# A request that crashes its node slowly exhausts its neighbours

**Found by** a developer (a model), in `rerun-order.md`. An independent tester (a model) reproduced it: 16 of 48 healthy plans
got `attempts-exhausted` beside a request that aborts its node after 600 ms.

**Cause.** A crash uses an attempt of every execution on the node, and their reruns are only 300 ms apart.

**Fix.** A node that has the last attempts of two long requests asks up to 16 peers in turn, while the later one is deferred anyway.
A peer with a free slot and no such attempt takes it as a hand-off. On six nodes, the tester's script exhausted 0 of 72 healthy plans,
against 21 of 72 before (three runs each). A first form left requests that work stealing had moved in place, and still lost 19.

**Cost.** A moved rerun starts later by the search, at most 150 ms, and a hand-off, and may run in another zone. There are two new
messages between executors. Earlier releases ignore them, so a silent or old peer ends the search, and the rerun stays.

**Jobs.** A job for which no caller waits has no deadline. After a node's crash its last attempt now waits, without a claim, until no
other last attempt is granted on its node. That costs time: after a power loss, the jobs that were running on a node rerun one after
another, unless they move or are called. A job whose own worker has crashed does not wait, nor does one of a multiplexed function, of which a crash
may leave thousands.

**Still open for calls.** Nothing shows which request caused a crash. With more reruns than nodes, two share a node, or one waits for a
whole run, or the healthy one runs a third time. The first exhausts it, the second breaks the rerun within 1 s and callers' deadlines after every
ordinary crash, and the third breaks the limit of two runs. A call's rerun also starts beside a job's. `nearfield reset` clears the requests.

**Tests.** `last_attempts_of_long_requests_run_on_different_nodes_while_there_are_enough` and
`healthy_request_survives_a_neighbour_that_crashes_the_node_slowly`. `last_attempts_of_calls_never_share_a_node` is expected to fail.
