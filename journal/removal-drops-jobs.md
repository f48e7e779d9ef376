# Removing healthy nodes lost accepted jobs

## Symptom

An independent tester (a model) found it in release 0.5.0. Shrinking six nodes to three lost up to 7 of 59 jobs, while every command exited 0.

## Cause

Jobs are stored beside the shards, and removal and `status` counted only shards. A draining node took a refused, unsynced or disconnected
replica for one with a copy, ignored copies from its disk, and gave up after 30 s.

## Fix

One rule now covers all confirmed state: a node is released, and `status --wait` succeeds, only when that state has synced copies elsewhere.
The node enforces it, because interrupting `node remove` cancels nothing. The command checks again, because the node may have been down.
Both commands ignore jobs that are younger than the command, since a busy cluster always has a third copy in transfer.

SIGTERM keeps the 30 s limit: that node keeps its shards, and a whole cluster must be able to stop.

Shards still moved before their jobs did, which was [fixed later](shards-moved-before-jobs.md).

## Cost

A drain or removal waits without a limit while a replica has no space, and says so. Speed was not measured.

## Tests

`removed_node_stays_while_a_replica_refuses_its_job` and `status_counts_a_job_until_every_replica_has_synced_it`.

## Other confirmed state

The rows without a link were checked against the design only, not with faults.

| State | Where it is | Under the rule |
|---|---|---|
| Results, saved errors, attempts and resets | The shards | They move before a node leaves, and `status` counts them. |
| Cancellations of jobs | The shard's replicas | [Fixed](cancelled-job-returns.md) |
| Packages | Any three nodes | [Fixed](removal-loses-package.md) |
| Jobs on a damaged disk | The store | [Fixed](salvage-drops-jobs.md) |
| Deletions, versions, activations, retirements, retentions and members | The controllers' map | They need no compute node's disk. `status --wait` needs every controller ready. |
| Revocations | Every node, and the operator's credentials directory | The command succeeds only once every running node has saved one, and a new disk learns them from its first link. `status` does not compare them. |
| Cancellations of calls | Fences in memory | Calls are in memory too, so no disk brings one back. |
| Installed functions | The hosts' own files | Each node that runs one has its own copy. |
| Request logs, caches and detached calls | One node | Not confirmed state |
