# A request that crashes its node slowly exhausts its neighbours

**Found by** a developer (a model), in `rerun-order.md`. An independent tester (a model) reproduced it: 16 of 48 healthy plans
got `attempts-exhausted` beside a request that aborts its node after 600 ms.

**Cause.** A crash uses an attempt of every execution on the node, and their reruns are only 300 ms apart.

**Still open.** No fix was built, because a complete one contradicts a promise. Nothing shows which request caused a crash. If
more requests need a rerun than there are nodes for them, then two share a node, or one waits for another's whole run. Sharing
exhausts the healthy one unless it may run a third time. Waiting breaks the rerun within 1 s after every ordinary crash.
Spreading the reruns over more nodes would lower the rate, and has not been tried. `nearfield reset` clears the requests.

**Test.** `healthy_request_survives_a_neighbour_that_crashes_the_node_slowly` is expected to fail.
