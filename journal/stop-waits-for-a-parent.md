# With two compute nodes, a stop waited for a parent that waited for the stopping node

**Found by** an independent tester (a model).

**How it showed.** A parent on one node kept retrying a function that only the other node ran. That node got SIGTERM, and had not
exited after 35 s. Without the parent, its stop still took as long as the other node's longest run.

**Cause.** A drained replica waited for every holder that needed its vote, even one that kept serving and could save after the restart.

**Fix.** In reply to a replica's query, a holder says whether the run is bound to a callee that the holder does not run, and whether it is
draining; the map shows it as active until its work ends. One of two replicas waits only 5 s for such a parent on a holder that is not draining. A holder that is
stopped later would then never exit, so it exits once its own disk has synced the outcome. The next round finds that copy and stores it again, without a run.

A first version waited only 5 s for every run. An independent tester (a model) showed that their callers then failed, and that a holder of
release 0.5.0 never exited. Other runs therefore still delay the stop until they end.

**Cost.** Two messages, sent only to peers with `CLAIM_NOTICES`. If such a parent ends while the replica is away, its caller gets `progress-timeout`
after 3 s, and the result once the replica has returned.

**Still open.** The replica keeps waiting where the holder's disk is not enough: for a stop that takes the second of three replicas, and
for a second stop during one execution. Leaving there would lose the outcome whenever nodes are stopped one after the other, which is
worse than the delay. Expected failure: `second_of_three_replicas_does_not_wait_for_a_parent_that_may_need_it`.

**Tests.** `replica_does_not_wait_for_a_parent_that_may_need_it` and the five after it, in
`crates/nearfield-replication/tests/cluster/graceful_stops.rs`.
