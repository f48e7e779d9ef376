# A replica vouched for results that it had expired early

**Found by** an independent tester (a model).

**How it showed.** A replica was cut off while `function deploy` removed a retention of 30 s. After the cut, `status` was
green. Two other nodes then crashed with intact disks, and 37 of 300 delivered results ran again and changed. A wall
clock that was briefly ahead did the same.

**Cause.** The replica expired results by its own map and clock. Its cursors were already past them, so it never fetched
them again, and its polls still let it pass the survivor check.

**Fix.** Before a replica discards an expired outcome, or skips one in a catch-up or a store, it records the latest such
time for that version. Once the map or the time makes a recorded outcome live, the replica discards its polls, cursors
and pending pulls, and fails a survivor check in progress. It counts again after it has compared all keys with a peer. A
disk of an earlier release has no such record, so it does this once.

**Alternatives.** Comparing keys after every lengthening needs no record, but would also stop replicas that have
discarded nothing from being survivors. Discarding only the cursors refetches the results, but the replica would vouch
for them meanwhile.

**Cost.** At most about one small write per second for each version with expiring outcomes. The comparison reads every
key of the node's shards on its peers. A shard that loses its other two replicas during it waits for their disks, and
a node's first start on this release rejoins its shards only after it. Its duration on a large store was not measured.
The store has a new metadata key, which earlier releases ignore.

**Tests.** In `crates/nearfield-replication/tests/cluster/retention.rs`, `replica_that_has_yet_to_refetch_is_no_survivor`
and the five other tests with `refetch` in their names. Each fails without the fix.
