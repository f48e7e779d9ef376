# A node with a hung disk stayed ready

**Found by** an independent tester (a model), with a frozen file system.

**Symptom.** `status --wait` succeeded while one node could not write, so a rolling restart went on. The restarted node never
rejoined, and 30 of 30 new calls failed until the disk thawed.

**Cause.** Nothing limited the age of a pending sync, and every reconfiguration waited for that node's.

**Fix.** A node whose sync has been pending for 10 s fails `/readyz`, and is
[stalled](full-disk-blocks-reconfiguration.md) like one with a full disk. A shorter limit would keep a slow disk out of its
shards. Evicting the node was not tried: a process that hangs in a write may be unable to exit.

**Cost.** One comparison per event batch; speed was not measured. A disk on which every sync takes over 10 s cannot join a
shard. An idle node notices nothing until its next write.

**Test.** `restarted_replica_rejoins_beside_a_hung_disk` in `nearfield-replication`.
