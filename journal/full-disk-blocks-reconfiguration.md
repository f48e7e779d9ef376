# One full disk kept restarted replicas out

**Found by** an independent tester (a model), on real processes.

**Symptom.** One of three disks was full. After one healthy node restarted, every new request got `busy`. After the second,
all 4,096 shards were unavailable, although two complete disks were running.

**Cause.** A configuration opens once every receiver has copied, and a full disk stops copying after 8 MiB.

**Fix.** The node's heartbeat says that it is stalled. The planner abandons reconfigurations in which it is a receiver, and
gives it a placeholder, as it does for a node that is down. It is still a source, so the receivers merge its claims and
outcomes as in a drain. It is never a candidate for other shards, nor a survivor. Until a shard has to change, it stays a
member and serves what it has.

**Also considered.** Letting the full node join with its claim records only. That needs a new kind of member, which every
recovery rule must distrust, and a new step that earlier controllers cannot decode. It also fails if the node cannot sync at
all. A configuration with a placeholder already had its rules.

**Cost.** After such a change the shard has two replicas, and `status` counts it as under-replicated. It does not move by
itself, since that could fill the other disks. Three nodes of which two are stalled still cannot take back the third. The
heartbeat has one appended byte, which earlier releases ignore. Speed was not measured; no request path changes.

**Tests.** `tests/cluster/full_disks.rs` of `nearfield-replication`. The model check of recovery has a full disk among three
nodes (1.1 million states). It also passed once among four nodes with one restart (4.1 million states), which takes too much
memory for CI. The simulator's disks rarely reach 8 MiB, so 14,500 seeds also ran with a reserve of zero, and passed.
