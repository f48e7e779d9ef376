# Bounding recovery instead of extending it

**Problem.** Each review of recovery added rules and found more holes (`review-of-recovery.md`). Ten of its 13 findings come from
continuing on one replica, or from tolerating stale controllers meanwhile. The claim model check scripts the controllers and has no gap
reports, so nothing said how many holes were left. The decision for this release: recovery gets no more available, holes are closed by
waiting, and a second model check covers what the first leaves out.

## Simpler rules that were rejected

An experiment on 0.4.0 disabled eleven rules. Either row would delete about 2,000 production lines and seven message kinds. The figures are
from that experiment, and were not repeated.

| A shard without a live quorum reopens from | Measured | Why not |
|---|---|---|
| Any two disks, after `repair_delay` | 0 of 7,000 simulator seeds fail if restored disks are erased. With undetected rollbacks 3 of 1,800 fail, and 3 of the 105 cluster tests rerun a result. | One stale disk can lose a delivered result. |
| All three disks | 0 of 2,700 seeds fail | During a zone outage, any crash stops 2% of identities until the zone returns. |
| Writing to all members (Vertical Paxos), or five voters | By analysis only | Twice the replica messages |

## The model check

| Option | Verdict |
|---|---|
| Add gaps and the planner to the claim model | Not built. That model has millions of states with three scripted decisions, and a recovery has about ten. |
| Enumerate fault schedules over whole engines | Not built. A schedule takes 0.1 to 0.2 s in `tests/cluster`, and engines can be neither cloned nor compared, so a few thousand schedules would fit. |
| A second model with one bit of data per disk, around the real planner, verification, permits, reports, polls and survivor check | Chosen: `crates/nearfield-claims/src/engine/model`. |

Three things keep it small. Nodes that are connected to the controller take their steps together. Time is a count of partitions. After the
final fault, the nodes that stay down are erased from the state, so most schedules merge. Four nodes with two free partitions exceeded 12 GB,
so larger clusters get one free partition or two fixed ones.

| Nodes | Partitions | States | Finds a second run without |
|---|---|---|---|
| 3 | One | 3,824 | `ProveTwoDisks`, `DistrustReturnedDisk` |
| 3, none started | Two | 40,439 | `CheckMapLineage`, `ConfirmBeyondStaleDisk` |
| 2, and one that joins | Two | 140,539 | `StoreSealOnHalf`, `AwaitFormerMembers`, `AwaitBothFormerMembers` |
| 3, one not started | Two | 120,368 | `ConfirmBeyondStaleDisk` |
| 3 | Two | 226,796 | |
| 4 | One | 253,460 | `ConfirmBeyondStaleDisk`, `ReportEvictedReplica`, `SyncGapReports`, `DiscountRestartedObserver` |
| 5, always with a stale map | Two fixed ones, in two scenarios | 266,382 and 785,299 | `AwaitUnheardVoters` |

The five-node scenarios take 40 s of CPU and 1.7 GB. With the current map too they had 1.2 and 3.0 million states and no violation, but the
whole run then took 9.5 GB.

It does not reach `RefuseLateGapReports`, `RequireObserversMap` or `DistrustUnseenObservers`, which need seven or more nodes, nor
`DiscardReportsOnReconnection`, since it has one controller. We expected a five-node scenario to need `KeepSealOfUnheardReceivers`, and it
did not. Each of these rules has a directed test that must fail without it.

## Holes

### A vote in a configuration whose opening is lost

The model found this in its first run, after 15 steps. Four reviews and 100,000 simulator seeds had not.

1. A move from {A, B, C} to {A, B, D} is sealed. The controllers commit the opening, and only coordinator F receives it.
2. A and D took F's ballot as proof that the configuration had opened, and voted. Their stored maps still showed the seal.
3. F stops, and the controllers return from disks that end at the seal. Every receiver reports, and no map is newer.
4. D restarts, or the seal times out. The move is abandoned, and B and C grant the request again.

No compute disk is stale here. The rule that keeps a seal until its receivers have reported assumed that a voter has the opening.

| Option | Verdict |
|---|---|
| Never abandon a seal that an earlier leader began | A power loss or a rolling restart of controllers during any move would need `bootstrap --recover`. |
| Replace such a seal with one that also merges the receivers | Sound as far as we can see, but another recovery rule. |
| Only the new member waits for the map | Not enough: its disk may be the stale one. |
| A replica votes only in a configuration that its own map shows open | Chosen. It deletes `learn_number`. A request that overtakes the map is parked until the map arrives, so it waits for the skew between two deliveries of one version. |

The cost: if the leader fails in the middle of sending an opening, that shard waits for the next leader.

### Three nodes

Two voters continue on the third node without one of them. The other returns with a stale disk, and the two confirm the old map. Clusters of
up to three nodes were exempt from the rule that a majority with a restarted node needs one node more. A special wait in `plan_recovery`
would have needed a new cause in `status`, so the exemption was removed instead. It stays only for the process that has bootstrapped the
cluster. After a full restart, three nodes with one dead machine now need `node remove --force`, as four already did.

### Two nodes and a lost join

A third node joins, and the shard continues without one of the two. A stale controller does not know of the third, so it cannot ask for it.
The recovery itself now waits until both former members have synced the join, or the missing one is given up.

### A delayed store of an expired outcome

A late executor prepared a higher ballot and stored its expired result. That discarded the grant of an attempt that had crashed since.

| Option | Verdict |
|---|---|
| The coordinator stores a tombstone, as for a deletion | Its clock may be behind those of the replicas, which have already let the request run again. |
| The same, with a margin of 10 s | With a shorter retention, a dead loser's grant would turn a fresh result into a tombstone. |
| The replica refuses the store | A coordinator with a slow clock would retry until its own clock agrees. |
| A replica that counts an attempt acknowledges an ended outcome without storing it | Chosen. The clock that allowed the rerun also decides this. It errs towards fewer runs. |

## Why `shards_continue_from_one_survivor…` timed out

The guess was that the survivor had been bypassed as slow just before the other two stopped. Its gap is then open, and the shard rightly
waits for their disks. Twelve runs on two crowded cores passed. The test then learned to recognize a failed survivor check, and on a host with a
load average of up to 165 it saw one in 2 of 42 clusters. That matches the original rate of 1 in 33, and the old test would have waited for
its timeout in both. A build that logged each gap report with its origin then passed about 130 runs on a shared host, and failed the
check in 1 of 38 with four clusters on two cores. The only report of that survivor before its check came from `bypass_slow_replica`.

The system is right to wait, and the test was wrong to exclude it. It now restarts the lost nodes in that case, checks every result, and
starts again, up to five times. The four-node test had avoided the same case with an idle cluster and a 3 s sleep; it now kills under load.

Two of the store's full-disk tests had a flaw of their own. They wrote 47,932 bytes to end a segment whose first limit is random, up to
49,072, so 2.8% of their runs never flushed. A new test that runs 100 stores at once showed it in 5 and 2 of them.
