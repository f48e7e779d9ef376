# Placement and reconfiguration

**Problem.** Shards must be even, span zones and share few peers, and stay so as a cluster grows from 2 to 1,000 nodes.
Reconfiguring 4,096 shards one by one would make every restart 80 reconfigurations at 150 nodes.

A copyset is a contiguous shard range, so a restart is five reconfigurations, each one range scan. A fixed number of
copysets would leave later nodes without any, so the largest are halved as nodes join. A split moves no data.

| Nodes, grown from 2 | Shards per node |
|---|---|
| 6 | 2,048 |
| 9 | 1,280 to 1,536 |
| 30 | 384 to 448 |
| 150 | 80 to 96 |

**A wrong guess.** The first placement broke ties by shard count, for evenness. The nodes with one shard more were then chosen last in
every round and kept meeting each other: at width 40 one node had 21 peers. Putting the larger copysets first keeps the evenness without that
tie-break, and every node has at least 32.

## Width after restarts

In the [fourth audit](independent-check.md#fourth-run), two losses of two nodes in different zones made no shard unavailable. The
controllers logged no `availability changed` for either, so those pairs shared no shard. Two rolling restarts had come first.

On the virtual clock, two rolling restarts turn nine nodes into three disjoint triples. Load and zone spread stay exact. A returning
node took the first eligible copysets in map order, and so did the returning nodes of the other zones, which sorted the copysets into groups.
Fewer pairs can then stop a shard, but such a pair stops 1,366 shards instead of at most 547, and two peers supply a whole repair.

| Three zones | 9 nodes | 30 nodes | 150 nodes |
|---|---|---|---|
| Pairs that share shards in a new cluster | 27 | 146 | 750 |
| After two rolling restarts, and the moves in the second: | | | |
| Map order | 9; 99 | 68; 415 | 690; 2,248 |
| By overlap; drains also choose among equally loaded nodes by overlap | 27; 90 | 149; 382 | 750; 2,246 |
| The same, but by the source's load first | 27; 90 | 150; 300 | 750; 1,500 |
| By the source's load, then overlap; drains unchanged (chosen) | 27; 90 | 149; 300 | 750; 1,500 |

Overlap is the number of copysets that a node shares with the members that stay. Map order also took copysets from nodes with an
average load, which then needed replacements. Ranking by load first reaches the minimum of ten moves per node. The load is rounded to
copysets, so that a difference of one shard does not override the overlap. Choosing a drain's receivers by overlap gained at most five pairs in any run and was dropped.
Simulating the return of 334 of 1,002 nodes took 1.97 s against 1.89 s before (one run each).

## When a forced removal returns

In the same audit, two calls of `node remove --force` on dead nodes took 69 s. Each committed within 14 ms. About 2 s of each was the
timeout on the destroyed first controller, and the other 22 and 43 s were spent waiting for the node's shards to be copied. With no node to
receive them it would have waited indefinitely. That wait protects nothing, since the disk is already given up, and it delays the second
removal, which shards that lost both nodes need. The command now returns once the node is dead.

## Who seals

| Option | Verdict |
|---|---|
| The new member seals the old ones when its copy ends | One commit fewer, but a controller outage at any time in a long copy leaves the shard sealed. |
| The controllers commit `sealing` | Chosen. A replica's state is a function of its map, and only the controllers open, so abandoning an attempt is safe in either phase. |

A member that is down when a configuration opens becomes a placeholder. It never votes, so its node's disk is never waited for, and either of the
other two members is a complete survivor. A new cluster consists of placeholders, which makes the first start the same code path as a power loss.

During a staggered restart the old incarnations still look alive in the map. A reconfiguration starts only if its surviving members
have been heard within 3 s, so each copyset recovers once, from its three disks, and no shard moves.
The simulator found one more case: two members that restarted together were dead in the map before their successors' first heartbeats, so their
shards moved to other nodes from the lone survivor. A recovery now waits for a registered successor.

SIGTERM moves a node's shards, and rebalancing moves a share back afterwards. That keeps three replicas throughout a rolling restart, and costs two copies of
the node's data. The returning node is not matched with the copysets that it had.

## When a drain ends

The first rule was "when no shard is moving or can move". The simulator found that wrong in five seeds: with another member just lost, a
removed node's shards could not move, so it exited at once and took the quorum and its disk with it. A removed node now stays until no shard
names it. A plain drain waits 30 s and then goes, so that stopping a cluster node by node still ends.
