# Narrow against wide copysets

**Problem.** `control.copyset_width = 2` saves about one of 16 cores against the default of 10 ([one-host-latency.md](one-host-latency.md)).
Its cost in repair time had not been measured.

## Repair

`benchmarks/operations.py repair --copyset-width W --duration 60 --rate 25000` stores 1.5 million results on 30 compute nodes, about 150,000 on each, and
kills one. The time runs from the first move until every shard has three replicas, so it excludes `repair_delay`. The widths alternated,
on eight cores of a busy host (load average 47 to 97, raised priority), with a release build without LTO, data on tmpfs and no requests during the repair.

| Width | Copysets per node | Repair, three runs | Results per second |
|---|---|---|---|
| 2 | 1 | 4.71, 4.88, 5.74 s | 31,000 |
| 4 | 2 | 2.86, 2.93, 2.71 s | 52,000 |
| 10 | 5 | 1.46, 1.23, 1.17 s | 122,000 |

A copyset moves whole to one node, so the number of copysets is the parallelism. With width 2 that node then holds twice its share.

## Two-node failures

The script counts, in the cluster's own map, the pairs of nodes that share a shard. Losing such a pair stops those shards for
[about 13 s](two-replica-recovery.md).

| Width | Pairs of 30 nodes | Most shards of one pair | Pairs of 150 nodes | Most shards of one pair |
|---|---|---|---|---|
| 2 | 30 of 435 (6.9%) | 410 | 150 of 11,175 (1.3%) | 82 |
| 4 | 59 (13.6%) | 409 | 300 (2.7%) | 41 |
| 10 | 148 (34.0%) | 164 | 749 (6.7%) | 33 |

For independent failures, the chance that a peer fails during a repair is proportional to the width times the repair window. Extrapolating the rates
above to 20 million results on a node, and adding the 60 s delay, gives windows of 710, 440 and 220 s. The relative chances are then
1, 1.2 and 1.6, where simultaneous failures give 1, 2 and 5.

## Decision

The default stays 10. It repairs four times as fast as width 2, and spreads a lost node's shards over five nodes. Drains and joins use the same moves, and a rolling
upgrade moves each node's data twice, so it should shorten those too; they were not timed. More double failures hit a shard, but each affects
fewer shards and heals by itself. Width 2 suits a cluster that is short of CPU and has small stores.
