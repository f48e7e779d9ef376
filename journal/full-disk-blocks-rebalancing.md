# A node that joined beside a full disk received no shard

**Found by** an independent tester (a model), on real processes.

**Symptom.** One of three disks was full. A fourth node joined its zone, and had none of 30 sampled identities after 75 s.

**Cause.** The [fix for restarts beside a full disk](full-disk-blocks-reconfiguration.md) excluded every copyset with a
stalled member from splitting and rebalancing, also from a move away from that member.

**Fix.** Such a copyset takes part again. The balancer considers only the moves in which every remaining member can receive.

**Cost.** A node that joins another zone still takes no shard that has a stalled member, since that member could not
complete the move. No format changes. Speed was not measured.

**Test.** `returning_node_takes_shards_from_a_full_disk_in_its_zone` in `nearfield-replication`, which fails without the fix.
