# Queued calls were `not-found`

**Found by** an independent tester (a model). During a join, lookups and cancels got `not-found` for 13 to 23 of 90 queued calls, which then ran. In the first 0.3 s of a node's pause, lookups missed 4 to 6 of 30.

**Cause.** A queued call is in one node's memory. After a shard's move, only the former replicas knew of that node for up to 2 s. During a pause, the other nodes answered before the routers had moved the call to one of them.

**Fix.** A query also goes to the live nodes that have left the shard within a registration's lifetime. A lookup that finds nothing beside a silent node repeats its query once, 300 ms after that node's failure or later.
A cancel needs no repetition, since [its fence](cancel-of-unknown-work.md) stops the call.

**Rejected, by reading.** Registering at every change of the map: the job's node may get that map later than the new replicas.

**Cost.** A lookup of unknown work waits for two timeouts of 300 ms beside a paused replica, instead of one.

**Tests.** `queued_call_is_found_directly_after_its_shard_has_left_its_node` and `lookup_finds_a_queued_call_that_leaves_a_failed_node`.
