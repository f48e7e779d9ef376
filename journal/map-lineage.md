# The map's lineage, and its recovery

**Problem.** A controller catches up with the others before it votes, which covers one old disk and not three. With one controller that had
missed an activation and three joins, and two with empty disks, the nodes accepted the old map after a restart. 25 of 400 saved results
changed and the active version reverted. Losing every controller's disk lost the cluster, although every result survived.

The only other witnesses of the map are the compute nodes, and they kept nothing of it on disk.

## What a node stores

| Option | Verdict |
|---|---|
| The highest version number | A fork overtakes it after a few restarts. |
| A hash chain | Testing for an ancestor needs every version's hash. |
| One random branch identifier per term of leadership, with its first version | Chosen. A map lists its last 256 terms, and a position is a version and a branch. |

Recovery needs the whole map, so the node stores that too. It goes into the store, not a file beside it: a store holds a prefix of its
writes, so no result written under a map can survive without that map, and a rolled-back disk rolls its map back with it. No step waits
for the extra sync. Each version writes only its changed nodes and copysets, and every 64th the whole map.

The encoding is JSON, as the controllers' file now is. Postcard is positional, so each new field would have needed a frozen copy of every
type. There is one such copy, for the 0.3.0 file, tested with a file that the 0.3.0 binary wrote.

## When a controller may act

Refusing the nodes whose maps are newer is not enough. Two nodes that were down since the old version agree with the stale controller,
and would reopen shards that the others had since moved. So a controller also waits until it has heard from more than half of the nodes.

- Exactly half is unsafe. With two zones, "one zone was destroyed in the power loss" looks the same as "the other zone was down for a
  week and the controllers are old".
- The count belongs to the process, not the term. Counted per term, losing one of two zones together with the leader would stop the
  survivors for good. Nodes therefore report to every controller when a link opens.
- The controller's own address must pass this gate, or a leader at a new address would never hear from anyone. So must a forced removal.

What remains: a version that reached only a minority, all of whom are down. It is noticed when one of them returns. Until then it
could make results run again; [review-of-recovery.md](review-of-recovery.md) has the schedule and the shards that now wait.

## Recovery

| Option | Verdict |
|---|---|
| Evict every incarnation | Simple and safe, but it stops a port that was serving, and ends every 90 s plan. |
| Continue from the newest map as after a change of leader | Unsafe if a node acted on a later version and then forgot it in a crash. |
| The latter, evicting only what a forgotten version could have touched | Chosen. |

A node that reports from memory has forgotten nothing, and keeps its incarnation. The others' generations jump by 1,000 and the version by a
million, since ballots, grants and routes contain both. The dangerous forgotten step is the opening of a configuration. Its receivers sync
before they report, so the sealed state is on their disks: a sealed copyset's participants restart, and its receivers are merged as returned
disks. The members that a fork gave the same shards are treated alike. Among forks the one that most nodes hold wins.

Recovery is not automatic. It would be safe with every node present, but old controller disks mean that something else went wrong, and an
operator should know. `nearfield up` is the exception, since its controllers run only while it does.

## A second fault

A restarted controller reported ready with its last snapshot, up to 16 entries old, until the leader told it the commit index. Saving that
index would cost a write per commit. It now reports ready only once it has applied the log that it started with.
