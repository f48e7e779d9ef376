# Two rooms, and a zone with one more host

## Problem

An independent reviewer (a model) measured release 0.6.0 with one network namespace per host, at 100 requests/s per zone.

| Loss | Without a result, until an operator acted |
|---|---|
| One of three zones and one more host | 33% |
| One of two rooms | 49% or 100% |
| The same, with a controller at a third location | 50% |

Both had one cause. A shard's last replica continues only if enough of its observers deny a gap, and its six observers were all in
other zones. Observers also followed the node IDs, so in a cluster that had grown zone by zone one node observed 100 replicas.

## Choosing observers

The quorums stay as they were. Disks store sets of observers without their quorums, which are derived from a set's size.

| Option | Outcome |
|---|---|
| Nine from all zones in turn, following the IDs (the reviewer's prototype) | Fixes a zone and a host. It keeps the uneven load. With zones of 6, 2 and 2, the own zone has five of nine, so no gap can be recorded after its loss: worse than before. Found by counting, before any run. |
| Five with a witness and six without (the second prototype) | A second rule, and a magic zone name |
| Up to nine in turn, from the replica's relative index in its zone, and the count from five to nine with the best margin against a zone's loss | Built. It gives 3/3/3 in three zones and 4/4/1 in two rooms, and shortens to 3/2/2 and 2/3/1 where a zone is too large. With three zones of 50 in any order, every node observes nine. |

Ordering the node IDs at bootstrap was then unnecessary, and is deleted. The cost is nine reports for a bypass instead of six. It was not measured
at the full port.

### The upgrade

The first guess was that nothing was needed, because a disk stores its observers by ID. That fails for a disk that had missed exactly one
change of the candidates. It asks the stored set and the current one, and assumes that the current one is the set that it missed. After the
upgrade it is not. The map's migration therefore counts as one more change. `upgrade_model.rs` tries every write quorum of the old rule against
the production check, and finds a violation without the increment.

Six directed tests named particular observers. They now read them from the map, and three tests of minorities need 13 nodes instead of 9. Each
still fails without its rule.

## The witness

| Option | Outcome |
|---|---|
| A key `witness = true` on a compute node | Every command that lists compute nodes would have to exclude it. Dropped before it was built. |
| A role of its own in the cluster file and the certificate, and a flag in the map | Built. Commands skip it without any change, and routers accept nothing from it. |

It runs the compute node's code, so leases, map verification and the age counter needed no change.

Measured on one busy 32-core host, with namespaces, TLS and memory disks, three hosts per room and the witness 40 ms away:

| Fault | Last request without a result |
|---|---|
| A room, 10 runs at 100 or 400 requests/s per room | 10.9 to 13.4 s after the loss |
| A room is cut off from both other locations | 13.0 s |
| A room, its return, and then the other room | 13.4 s |
| A room, 27 s after the witness had been added under load | 13.2 s |
| The witness | None failed. p50 was 31 ms with it and 29 ms without. |
| A room of eight hosts, two runs | 10.7 and 13.5 s |
| One of three zones and a host | About 12 s, and 22 s before the leases had closed groups |

No repeated request got other bytes.

## Slow replicas

A coordinator bypassed a replica that was twice as slow as the others, and recorded a gap. If that is the shard's only replica in one room, and the
other room is lost just then, the shard must wait. The first comparison, at 400 requests/s, showed nothing in four runs of each: memory disks are
equally fast. With 8 ms between the rooms, the replica in the other room is always the slow one.

| The only replica of a room is bypassed | Without a result from 15 s on, three runs | p50 before the loss |
|---|---|---|
| When slow | 27.6%, 10.1%, 0% | 43, 44, 44 ms |
| Only when silent for 50 ms (built) | 0%, 0%, 0% | 42, 45, 44 ms |

The simulator's suite `room-losses` has slow disks for this, and at least 5 of its 12 seeds failed without the rule. The cost is that a third of a slow
disk's shards wait for it, up to 50 ms. Clusters without a witness are unchanged. A replica that was silent within about a second of the
loss still makes its shards wait, since the alternative loses a result.

## A cut between the rooms only

Both rooms still reached the witness, so both recorded gaps and saved results. The controllers then evicted one room, and the other lacked results of half
of the shards: 50% failed for as long as the cut lasted.

| Option | Outcome |
|---|---|
| The witness sides with the first room that reports | The controllers may evict that room. |
| It sides with the room of the leading controller | After the loss of that room, every shard waits for the election. |
| It records a gap only for a replica that ignores its own probe, or is evicted | Built. A room's loss costs one retransmission, 250 ms. |

A leader at the witness hears both rooms and evicts neither, which would now fail every request. It cannot be barred from elections, because its log may
be the longest. Longer election timeouts would also lengthen its leader lease, and so delay every election that needs its vote. openraft's transfer of
leadership ends the followers' leases early, which `has_recent_quorum` relies on. So it falls silent instead, once it has led for 8 s and reaches both rooms.

In one run, every new request failed for 10 s, half until 21 s, and none afterwards. A guess of 13 s was wrong: the witness renews the evicted room's leases until
the eviction, so fencing takes a second lease. Cuts shorter than about 30 s therefore cost more requests than before, and longer ones fewer.

## The report of `init` and `status`

It uses the production observers and lease groups, and the worst placement that spreads a shard over the zones. Using the actual map was
rejected, since `init` has none and the answer would change with each move. Whole engines agree with it in 19 layouts, for every loss of each kind
that it calls survivable and one of the next kind. That test has no routers, and its controller never fails.

## A zone and a host, on a busy machine

On the final code, one of four runs left 6% of the new requests `unavailable` for its remaining 45 s. It ran beside eleven other clusters, and the three others on an idle machine.
An open gap of a surviving replica would explain it, since three zones still bypass a slow one. The cluster's state was not kept, so that is a guess.
