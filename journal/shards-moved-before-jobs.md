# Shards moved before their jobs

**Found by** a reviewer (a model), from reading, and reproduced by a developer (a model) with real processes.

**How it showed.** Three of six nodes were removed together, and killed once their shards had moved. Each `node remove` exited
with 0, and 4 of 55 accepted jobs were lost.

**Cause.** A reconfiguration copied outcomes and claims. Jobs and cancellations followed by a periodic announcement, so three
quick moves could leave a shard without any holder. `node remove`, `function retire`, `lookup` and `cancel` all assumed that
the shard's disks have its jobs. The case of `retire` was not reproduced: it needs two replicas that lack a job's copy while
both holders stop.

Holders also sent only on existing links. Above 256 nodes there is no full mesh, so a former replica might never reach the
current ones. That was not reproduced with processes either.

**Fix.** A reconfiguration that drops a disk waits until two receivers have synced each job and cancellation. A receiver that
holds one withholds its `Copied` report, and a returned disk its snapshot, so there is no new message. A `submit` meanwhile
needs a quorum of both configurations. Holders dial the replicas that they have no link to.

Two existing rules would have deadlocked with that wait, and are lifted during it: a draining node refused copies, and a copy
from the disk waited for a dead replica.

**Cost.** A move or repair waits while two receivers lack a copy, for as long as they have no space and the job has not ended.
The shard serves meanwhile. A shard without a quorum [stays closed](shard-reopened-with-one-copy.md). Speed was not measured.

**Tests.** `shard_keeps_a_disk_until_two_next_replicas_have_its_job` and the six after it, in the executor's `redundancy.rs`.
