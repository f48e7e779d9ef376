# Synced grants, committed results and slow replicas

## Synced grants

A short function used to start on two unsynced grants, and a power loss then allowed a third run in 27 of 120,000 simulator seeds.
The old switch made every claim wait for all three replicas. Syncing and informing the third replica are separate matters, so they
are now separate: every grant is synced by two replicas in parallel, and only *tracked* claims wait for the third. The rules for
unknown attempts therefore stay, and no rule became dead.

One side effect: a short claim without a quorum after 0.55 s used to start over, which with slower syncs would never end. A replica
now answers a repeated claim at once while its sync is pending, and the round goes on if two replicas have spoken.

## Marking a result as committed

| Option | Verdict |
|---|---|
| Mark *uncommitted* copies, by keeping the claim record until the commit | Saves a write. But every 0.3.0 record and every salvaged one would count as committed. |
| Learn commits from the once-a-second polls | No message, but the rewrite comes after the record has left the write buffer, and an executor that is no replica marks nothing. |
| A flag in the record, set by a message that shares a later write | Chosen. Losing anything only loses the mark. |

The third copy carries the flag, so a request takes six messages instead of five, of which four wake a node, as before. Two replicas
write the record twice. A reader that needs a quorum marks the copies, which covers lost commits and old data.

Two existing tests failed for good reasons. With one copy left, a single-replica read no longer restored the second one, so those
shards still read from two. Delivering commits multiplied the model's states by up to nine, so only scenarios with a reader do.

## A slow replica

Because the claim and the store go to different replicas, one slow replica is on the path of every request in its shards. Hedging
rescued the quorum, but the reply still waited for the third replica to know of the request, up to the 50 ms probe timeout.

A node now times one request per peer at a time. If a replica takes twice as long as the next plus 4 ms, the node asks all three and
reports the slow one's gap when the claim starts. The permit arrives during the run. In the engine test, with syncs every 45 ms on
any one replica, each request after the first ten is as fast as with healthy disks. The cost is four more messages per request, and
shards whose slow replica cannot be a survivor while the reports are open.

My first version kept a replica slow for 500 ms. That held gaps open long after a short pause, and a survivor test failed. A permit
now ends 25 ms after its last use.

On a real cluster of six nodes at 2,400 requests/s, with the host's load average near 80, 14,147 claims caused 16 gap reports on tmpfs,
and 326 on the shared disk. So noise seldom marks a replica as slow.

## Duplicates from another zone

A duplicate that reached another replica claimed at all three, withdrew at all three, queried the holder and finally read from a quorum:
15 messages between nodes by my count, and a sync. Now a replica that has the grant queries the holder directly, a running holder answers
a claim as a query, and the follower reads its own committed copy. The engine test measures three to five messages. Only the replica that
the claim omitted still syncs a grant of its own.

Hedging used to be a filter outside the model check, and had once lost a third copy. The omitted replica is now part of the operation's
state, and the driver only chooses it and keeps the time.

## Worker crashes

A new claim state would have needed its own durability, third-replica and merge rules. A tombstone that carries the attempt gets all
of them from the store path, in the existing format. It also discards the grants below it, including an unknown attempt on a missing
disk, so in that case it counts as the last attempt. A reader that stores a tombstone again had the same flaw and forgot crashed
attempts; it now carries their count over.

That was too optimistic, and the simulator found two third runs. A tombstone on returned disks did not count separately from a first
attempt of the surviving shard. And one copy of a tombstone already lets the second attempt start, so the first holder could store its
tombstone again over that attempt's grant. Following the second one up showed two holders at once, which the other rules had excluded:
the first could pass a doubt that was about the second's result, and after a merge each one's grant could refuse the other's prepare.
Each has a rule and a model scenario now. In hindsight a claim state would have been no more work.

A transient error as an outcome with a short expiry was rejected: expiry has a granularity of seconds, depends on wall clocks, and
would put a database outage on disk. The replicas repeat it from memory instead.

## Deletion and retention

Deleting key by key needs a tombstone per result and a rule for collecting them. A map entry needs neither: each record carries its
executor's map version, and each read checks the later entries. An entry that covers an earlier one replaces it, so a daily
`--older-than` keeps one entry. Entries never expire, since a disk may return at any time, and the limit is 1,000.

A node that is dead in the map may still run behind a partition and serve committed results. So `delete` counts a node as gone only
if its host refuses the connection, it is removed, or the operator says so.

Retention is read from the map and is not a numbered entry. An entry would need the time of the change, and the controller has no
wall clock. The difference shows only if a retention is shortened and lengthened again while a replica is down.

## Not done: one transfer protocol

Large outcomes still move by the engine's own window, not by `nearfield-transfer`. That fetcher names content by SHA-256, which no
stored record has, and assembles it in memory. A replica writes segments straight to its store and slows down when the store is
behind, so that a 64 MiB result does not delay small syncs. Sharing the window and its timer, about 100 lines, would need an
unverified streaming mode, throttling, and conversion between two segment sizes. I estimated more new code than deleted, and did not
build it.
