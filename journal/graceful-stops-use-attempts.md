# Stops with SIGTERM used attempts, and left an executor without a quorum

**Found by** an independent tester (a model).

**How it showed.** Every compute node got SIGTERM during a submitted job's run, which ended in a transient error. After two
such shutdowns the job was `attempts-exhausted`, though nothing had crashed. Stopping one replica during the run, and the
executor after it, did the same in one of five trials. If the run ended in a result, the executor never exited.

**Cause.** A withdrawal is sent once, and the map did not tell a clean exit from a crash, so a replica that was down counted
the grant. Idle replicas also exited at once when every node was draining, although an execution still needed them.

**Fix.** The controllers record an incarnation that has asked to leave as a flagged entry of `Node::disk_generations`.
Replicas count no attempt for its grants, and release them, since the map keeps only eight entries per node. A drained
replica stays until the holders of its grants say that they have left, if the shard has no quorum without its drained
replicas. A first version waited only until the grant was gone, and exited before it had acknowledged the store.

**Cost.** A stop of every node, or of one of two, takes as long as the executions that are running. A node adds up to 40 bytes
to the map's messages. Releases up to 0.5.0 ignore the entries. While no controller answers, replicas do not wait
beyond their own 5 s.

**Exits without a controller** were not recorded at first. The node now syncs its generation to its disk before it exits, and its next
registration reports it in an appended field. Until the node returns, replicas that have missed a withdrawal
cannot tell the exit from a crash, so a rerun is a second attempt. A node with a full disk stores nothing, and one that returns on another host before its
eviction is not believed. Test:
`lost_withdrawal_of_a_holder_that_has_left_without_controllers_uses_no_attempt`.

**Tests.** `crates/nearfield-replication/tests/cluster/graceful_stops.rs`, whose first two tests fail without the fix, and the
model's `lost_withdrawals_of_a_holder_that_leaves`.

**Two regressions,** found by an independent tester (a model), both with two nodes.

- A replica with a full disk never stopped, since it could not store the outcome that it waited for. A first fix ended the wait
  below the free-space floor, where an independent tester (a model) showed that the reserve would have saved the outcome. The wait now ends
  once the store is refused: `replicas_below_the_free_space_floor_wait_for_an_outcome_that_fits` and the test after it.
- A replica waited for the other node's parent: see `stop-waits-for-a-parent.md`.
