# A disk records that it has outcomes of a newer map

**Problem.** Deletions compare map versions: an outcome has its executor's, and a deletion covers the lower ones. A replica accepts
outcomes from executors with a later map. If running nodes are copied one after another, a copy can hold an outcome whose version
no copied map has. Controllers that start from those copies use that number again, and the outcome looks like one of the new history.
`restore` then spared it, which the time bound of 0.6.0 had not. The author of [that change](refusing-forks.md) found this in its model.

An ordinary `delete` after the copies are put back misses the outcome too, until the new history has passed its number. The replica
must have lagged by more versions than a start takes. `copied_disks.rs` shows both with the real engines, agents and controller, when
the rule is removed.

On real processes, one of six nodes was isolated while the map changed, and then healed while the controllers were isolated. It was
copied after 40 new requests, and the other nodes before all this. After `delete`, the copies and `restore`, 17 of the 40 results came
back. With the fix none did, and `up` ran the recovery by itself. That is one run of each.

## Options

Only the last was built. The others were rejected by argument.

| Option | Cost | Verdict |
|---|---|---|
| Store the branch in each outcome | 8 bytes for each copy: 24 GB for a billion results. A lineage lookup in every read. | Incomplete. Until the new history reaches the number, a lost version looks like one that the reader has yet to receive. Stamps are also raised to their grantors' deletion numbers, which have no branch. |
| A replica waits for the map of an outcome | A stall at each map version | Exact, but saves would stop while the controllers are down after a partial broadcast. |
| It fetches that map from the sender | The same, and whole maps between peers | Exact, but it adds a second way to distribute maps. |
| Stamp with the configuration's number, or the latest deletion's | None | Leaves the window at each deletion, and a deletion that never committed would cover later results. |
| Each term skips version numbers | One or two bytes for each copy, and gaps in the lineage | Leaves the window at elections: the lost term and the new one skip to the same number. |
| A restored deletion also compares the configuration in the outcome's ballot | None | Does nothing for an ordinary `delete`. |
| The disk records only the highest version | One rare write | A node that starts late cannot tell a reused number from an election that it missed, so it is either inexact or refused after ordinary crashes. |
| The disk records a position | One rare write, and about 12 bytes in each message between replicas | Chosen. An independent reviewer (a model) proposed it. |

The chosen one adds nothing to a stored outcome, and no round trip or sync to a request: the record goes into the log just before
the outcome, at most once for each map version. The controllers need no new state either. They already stop for a node with a newer
map, and a recovery already skips a million numbers.

## Details that the first sketch had wrong

- **The sender's own position is not enough.** An executor raises its stamp to a grantor's latest deletion, and readers and repair
  forward other nodes' outcomes. So each node sends the latest position that it has *heard of*, in every message.
- **A position in a recovery's gap is not always safe.** The controllers may have committed versions before a late node reported. Its
  disk can have outcomes of any version between its map and the recorded position. So the test is whether the last version at or
  below that position belongs to a third branch. If it does, the node is a fork.

That test is conservative in one case: a replica that has missed two elections, of which the controllers have lost the second, is
refused although no number was used again.

## A load test that passed by its seed

The longer messages made the simulator's `cpu_overload_does_not_collapse` fail. They cost 30 ns beside 20 µs for each message in its
model, so that is no overhead. The test required 80% of the highest rate in seconds 6 to 16 at three times that rate, with seed 0:

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Before | 1.04 | 0.81 | 0.60 | 1.07 | 0.63 | 0.49 | 0.67 | 0.44 |
| After | 0.50 | 0.52 | 0.91 | 1.09 | 1.34 | 1.04 | 0.94 | 0.88 |

The backlog drains in time with some seeds and not with others, and any change of timing selects others. That assertion is now an
expected failure over all eight seeds, with the same limit. Its cause was [found and fixed later](overload-relapse.md).

## What remains

Releases up to 0.6.0 wrote no record, so the manual still asks for a recovery after their copies. Putting back older copies, deleting,
and then putting back newer ones is a different case, which [no rule without a clock](refusing-forks.md#where-a-restored-deletion-ends) can fix.
