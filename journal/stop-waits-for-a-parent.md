# With two compute nodes, a stop waited for a parent that waited for the stopping node

**Found by** an independent tester (a model).

**How it showed.** A parent on one node kept retrying a function that only the other node ran. That node got SIGTERM, and had not
exited after 35 s. Without the parent, its stop still took as long as the other node's longest run.

**Cause.** A drained replica waited for every holder that needed its vote, even one that kept serving and could save after the restart.

**Fix.** A draining holder says so in reply to a replica's query; the map cannot, since it shows a holder as active until its work ends.
One of two replicas waits 5 s for a holder that does not. A holder that is stopped later would then never exit, so it exits once
its own disk has synced the outcome. The next round finds that copy and stores it again, without a run.

**Cost.** One message, sent only to peers with `CLAIM_NOTICES`. The caller of a run that ends while the replica is away waits for its
return. A holder of release 0.5.0 counts as serving.

**Still open.** The replica keeps waiting where the holder's disk is not enough: for a stop that takes the second of three replicas, and
for a second stop during one execution. Leaving there would lose the outcome whenever nodes are stopped one after the other, which is
worse than the delay. Expected failure: `second_of_three_replicas_does_not_wait_for_a_holder_that_keeps_running`.

**Tests.** `replica_does_not_wait_for_a_holder_that_keeps_running` and the four after it, in
`crates/nearfield-replication/tests/cluster/graceful_stops.rs`.
