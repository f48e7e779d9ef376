# `reset --all` missed a request that had crashed two nodes

**Found by** an independent tester (a model).

**How it showed.** A request's node was killed twice, and nobody asked again. `reset --all` printed "cleared 0 requests", and the
next call got `attempts-exhausted`.

**Cause.** Grants name no identity. It entered the index of failures only when a node refused it.

**Fix.** A node indexes the identity when it starts the second attempt, and removes the entry when it saves the outcome. A reset
that finds the request running keeps the entry.

**Cost.** Two small writes and one sync per second attempt. `reset --all` exits 1 during such a run, as for any request that is
running again. `--since` compares the start of that attempt. A first attempt alone is still cleared only by `--params`.

**Test.** `exhausted_identity_that_nobody_has_requested_again_is_found` in `crates/nearfield-replication/tests/cluster/search.rs`
fails without the fix.

**A stale entry,** noted by an independent tester (a model). The executor kept its entry after a reset through another node. The node that
resets now tells its connected peers, at one message per peer and cleared request. A node that is down or full then keeps an entry, which
the next `reset --all` removes without counting it. Test: `reset_through_another_node_removes_the_executors_index_entry`.

**One crash** was fixed later, by claims that name their identity. See `node-crashes-outlive-deletion.md`.
