# Two empty disks counted as returned

**Found by** an independent tester (a model), on real processes.

**Symptom.** Six nodes saved 300 results while one was down. The cluster restarted with two data directories empty, as with
unmounted volumes. `status` was green, 37 results ran again with other bytes, and those won after the disks were back.

**Cause.** The planner asked whether a lost member's node was running, not whether it had its disk. The same question
ended the doubt after a survivor's recovery, so two nodes that came back empty released delivered results for a second run.

**Fix.** A registration records which of the node's earlier generations its disk lacks. While a shard lacks two disks, such
a node counts as missing. That also covers a copy that predates the node's last start. The record lasts through restarts on
the new disk, and ends when the old disk returns, when no shard needs it, or when an operator gives it up.

`node remove --force` gives it up, but cannot be the only way: it is refused in a cluster of two, and it discards the disk
that the node runs on, which may be a restored copy. `node accept-disk` gives up only the previous disk.

A salvaged store has no label either, but it is all that remains of its disk. The registration says so, and nothing waits
for it. It still counts as lacking, so an empty disk beside it is awaited.

`nearfield up` waited for every node, and so stopped such a cluster after two minutes. It now prints the wait and keeps
running.

**Also considered.**

- Holding back the second empty node's registration. The first is admitted before the second is known, so its disk would
  not be awaited.
- Continuing from a live third member. Its check tolerates one observer that has lost its gap reports, and the two empty
  nodes may both be observers.

**Cost.** A shard with two replaced disks is `unavailable` until an operator acts, even if the third has everything. No
request path changes; speed was not measured. The absent generations are flagged entries of `disk_generations`, and the
registration has one appended byte, so earlier releases decode both. The rule holds once the leading controller is upgraded.

**Not covered.** A copy that was made since the node's last start has a current label. Two salvaged disks may both have lost
the same result.

**Tests.** `tests/cluster/replaced_disks.rs` of `nearfield-replication`, which `removed_rules.rs` requires to fail without
the rule, and the tests of empty and salvaged disks in `tests/membership/recovery.rs` of `nearfield-membership`.
