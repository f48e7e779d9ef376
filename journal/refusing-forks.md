# Forks are refused, and a restored deletion ends at a map version

**Problem.** A recovery merged forks of the map: their disks, deletions, lengthened retentions and function versions, and for a late node
the leader merged "trivial" forks by itself. Each rule was added for a tester's finding, and three caused the next one
([1](fork-returns-other-code.md), [2](offline-node-stops-controllers.md), [3](merge-misses-fork-changes.md)). Because merged forks reuse
version numbers, `restore` could bound a deletion only by time. That needed the nodes' clocks in `delete` and `backup`, made each `delete` wait
for the end of its second, and [erased later results](restore-erases-results-after-delete.md).

An independent reviewer (a model) proposed both changes from reading. This entry records what checking them changed.

## When to refuse

| Option | Verdict |
|---|---|
| Erase a forked disk | No. The controllers may be the outdated side. |
| Refuse as soon as a majority confirms the controllers' map | No. After a power loss with old controller disks, the one node with the newest map would be refused, although a recovery would adopt that map and lose nothing. |
| Refuse every fork once the map has had any recovery | No, for the same reason: that recovery may be a year old. |
| Refuse a fork that is older than the last recovery, once most members have an ancestor | Chosen. Any other fork stops the controllers until an operator recovers, as before. The majority guards against controllers on the disks of an abandoned recovery. |

That rule alone never ends an even split: three of six nodes are no majority, so each recovery would ask for the next. The process that ran
the recovery therefore also refuses the forks that it saw.

A refused node has reported to the controller, which used to let shards continue without it. It may hold results of lost versions, so it counts
as unheard until it returns with an empty disk. The rules for replaced disks then apply unchanged.

No new message was needed. A running fork is evicted, restarts, and gets the refusal that a disk of another cluster gets.

**Cost.** Stale controllers, with a last version that reached only late nodes, used to lose nothing. Now those nodes copy their shards again,
and if two of them share a shard the operator must pass `--force` and `node accept-disk`.

### Recoveries by releases up to 0.5.0

They recorded no base, so their map claimed every lower version as an ancestor, and one node could outvote five. Now only proven ancestors
vote. Refusing the unproven disks as well would have been less code, but a node that was off during such a recovery may hold the
only copies that a shard still waits for.

## Where a restored deletion ends

It covers the versions that the current map shares with the deletion's history, and those that a recovery has skipped. A restored entry now
replaces the entries that its original did, so they no longer count separately towards the limit.

A property test compares it with a model in which each version has a unique identifier. These cases lie outside that model:

- **A map remembers 256 terms.** Without a common term the deletion covers all versions so far, since computing again is better than serving a
  deleted result. A repeated `restore` would then move the bound each time, so the entry also names its original.
- **Copies from an abandoned history.** Put back Monday's copies, delete, and put back Tuesday's. The original never saw Tuesday's results, and
  `restore` spares them; the time bound did not. No rule without a clock can do otherwise. The same disks and log arise if Tuesday's copies were
  made after the deletion, from Monday's copies without a `restore`, and their results must then stay.
- **An outcome that is newer than its disk's map.** A replica accepts outcomes from executors with a later map. If its copy is made just then, and
  the copies of the executor and the controllers are older, the new history uses that outcome's version again and `restore` spares it.
  That has [its own fix](outcomes-of-a-newer-map.md).

Log entries of earlier releases have no history. They keep their time bound, and also end at their own number.

That was not enough. An independent tester (a model) put back copies from 0.6.0, computed 40 results under 0.7.0, and ran `restore`, which
deleted all 40. The age counter had resumed from the copies' time, and the new versions were still below the entry's number. Such an entry precedes
everything that 0.7.0 has saved, so it now also ends at the version that began the age counter. A recovery of such copies comes before that
version, so the numbers that it skips stay covered.

The record has a flag for this. Testing for an empty history would have been wrong: a backup also writes one for a deletion of 0.7.0 whose
terms the map has forgotten, and that deletion's results would have returned.

One case now depends more on the manual. A copy of a running node of 0.6.0 can hold an outcome that is newer than every copied map. Without
the recovery that the manual requires for such copies, it was deleted only if the new history had passed its version before `restore`. Now it is spared.
