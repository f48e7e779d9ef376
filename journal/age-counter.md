# Ages come from a committed counter

## Problem

Release 0.6.0 measured ages by the median of the hosts' wall clocks. Where no majority existed it added holdover times,
provisional dates, lags and time marks, in thirteen files. Seven expected-failure tests remained, each with the comment that
the disks are the same as in another history. No further rule could close them, because a wall clock is the only evidence of
what happened while nothing ran. The simulator did not cover retention at all.

## Decision

Count only time that a monotonic clock has measured. The leader commits a counter each second, outcomes are dated by an upper
bound on it, and they expire by the committed value. `docs/internals/retention.md` has the rules. The price is that a stop of
the whole cluster does not count. Any design that counts it trusts a wall clock, and then a fast one expires everything.

An independent reviewer (a model) proposed the counter. Checking the proposal gave five counterexamples.

| Counterexample | Why | Rule |
|---|---|---|
| Every controller starts from an old disk | The counter raises no map version, so the check of the map's lineage does not notice. The counter goes back, and an old replica's expired result is live again. | Nodes store the counter, and a new leader resumes from their highest value. |
| A node then returns with a still higher value | Taking it makes the counter jump, which expires the results saved meanwhile. Ignoring it needs a way to tell it from the first case. | Each leader begins an epoch with one map version, and only values of the map's epoch count. |
| A replica reaches its peers but no controller | Its counter stands still. A quorum read finds its copy, stores it again and returns it, although the others expired it long ago. With wall clocks this window was the clocks' offset. | A peer that sees an expired outcome sends its counter. |
| That replica has missed a longer retention | It would apply the peer's counter to the shorter one. | A longer retention begins an epoch. |
| The controllers are down for an hour | Dates run ahead by the upper bound while the counter stands still, so an error from the end of the outage would stay for another hour. | Reports include the time that the node has run since its last value. |

A stale leader's reply is harmless. Its clock started from a value that every later leader's start is derived from, and has
not stopped since, so it is still an upper bound. Replies also follow a quorum confirmation. A node that restarts without
controllers cannot register, so it serves nothing and needs no value.

## Options that were rejected

| Option | Why not |
|---|---|
| A map version for each tick | Every node applies and syncs each version, and any controller disk more than a tick old would need `bootstrap --recover`. |
| No Raft entry: a value commits once half of the compute nodes have synced it | It would also close the case of the next section. But with two equal zones of which one is lost, a new leader cannot hear from a majority, and restarted nodes could date nothing. It also costs each idle node a sync a second. |
| The same, with values reserved ten seconds ahead | A new leader would have to wait those ten seconds, or expire outcomes early. |
| The value only in heartbeat replies | Replicas would disagree for up to a second, and expiry would be a second later. The broadcast costs one small message per node. |
| A cutoff field for each version, in place of a deletion when a retention is lengthened | Deletions already reach the routers' caches, backups and the sweep. |

A wrong guess: reports first advanced at the node's own rate. A node that is cut off for a day with a clock 500 ppm fast
would then move the counter 43 s past every other node's upper bound. They now advance by 1/1.1 of it.

## Half of the members sync each value first

We first took this case for unavoidable: every controller's disk goes back, and none of the nodes that report first has the
last values. An independent reviewer (a model) pointed out that the counter need not advance on a minority at all. A test
with seven nodes reproduced it: five were down, the other two expired a result, the controller restarted from an old disk
with those five, and the result returned.

| Option | Verdict |
|---|---|
| Commit a value once half have synced the previous one | The last step can still be lost, and after a stall that step is as long as the stall. |
| Allow a lag of a few seconds, and resume that much higher | Every restart of the controllers would wait those seconds before any node registers, or expire outcomes early. |
| Report the synced reading in heartbeats | No new message, but outcomes expire one to two seconds later. |
| Send the reading, let nodes report its sync at once, then commit it | Chosen. Still one Raft entry a second. Each node exchanges two more small messages a second. |

The objection of an extra sync on idle nodes was wrong: the counter's write was already synced within 50 ms. Starting that
sync at once saved the 50 ms, but gave busy nodes a sync of their own. With it, seed 0 of the simulated slow edge router had a p99
of 1.206 times the steady one, over the test's 1.2; seeds 1 to 7 did not differ. The write now shares the next sync, as before.

The new messages change the simulator's schedules. Seeds 115 and 124 of the suite `uploads` then showed a node with a higher
priority that takes over from a queued puller, which is intended, and which the check now allows. With the immediate sync, seed
190 had a failure notice after only 1.70 s of silence under packet loss. Its cause was not found. The suite has late notices in about
one seed of 1,000, with and without this change.

The map carries the reading beside the committed value, because a node that registers derives its upper bound from it. With
the committed value alone it would backdate outcomes during a stall.

A new leader that committed the highest current report would reopen the hole with one election during the outage. Its log
can lack only values from before its process started, so it commits only each node's first report.

A full disk used to skip the counter's write. With most disks full nothing would then expire, and expiry is what frees them.
So it writes every fifth reading.

## The cost on a controller's disk

Each commit rewrites `raft-state` whole, as JSON. Three real controllers of an idle six-node cluster each replaced it 36 times
in 32 s: once per entry, and twice more for each snapshot. The sizes below are the JSON of a map from the test harness, and
of deletions by age of distinct functions. The rates are those sizes times 1.125 a second, not measured on a cluster that large.

| Map | File | Written per second | Per day |
|---|---|---|---|
| 6 nodes, real processes | 13 kB | 15 kB | 1.3 GB |
| 570 nodes | 0.50 MB | 0.56 MB | 49 GB |
| and 1,000 deletions | 0.60 MB | 0.68 MB | 59 GB |
| and 100,000 deletions, about the limit | 11.3 MB | 12.7 MB | 1.1 TB |

It is not fixed. A separate file for the snapshot would leave one large write in 16, and skipping the snapshots that differ
only in the counter would remove that too. But operators and tests copy `raft-state` as one atomic file, and two files need a
new format with its crash cases.

## A restarted controller's first value is doubtful

A restarted controller cannot tell which of the reported readings were committed. Its first map version used to commit the
highest, before half of the members had synced it. If most nodes stopped in that moment and the controllers' disks then went back,
what that version had expired returned.

| Option | Verdict |
|---|---|
| Have half of the members sync the value before the first map version | A restarted node has no replica before its registration, which needs that version. It would take a second path to the disk. |
| Commit only the highest value that a node reports as committed | The lost log may have committed one more, which a silent node has applied. |
| Commit that, and mark the highest reading as doubtful | Chosen. Replicas already answer `unavailable` where an expiry is undecidable, and the first ordinary commit ends the doubt. |
| The same with each node's latest report, which would delete the record of first reports | Safe, but every election would then fail the requests for outcomes that expire in that second. |

The cost is one `unavailable` for an outcome past its retention, during one sync after the controllers restart.

## What remains

If the compute disks go back too, nothing records the higher value.

A retention that release 0.5.0 lengthened left no time in the map. A disk that holds a result from before looks the same
whether the result expired first, or was live and has since lost its other copy with an emptied disk. The second must be
served, so the first is too.

## The first value

| Source | Flaw |
|---|---|
| A wall clock at the upgrade | A fast one expires everything. |
| The time that 0.6.0 stored | It never decreased, so clocks that were once a year ahead have left it there. Earlier releases have none. |
| The newest outcome's date | A store whose outcomes have all expired has none, so an old disk's would return. Release 0.3.0 stored no dates. |
| The store's last modification time | One host's clock. But it is the clock by which that node dated and expired, and any expiry is a write. |

So a disk of 0.6.0 reports the lower of the second and the last, and the leader takes the highest report. For earlier
releases it takes the median of the last.

Turning every provisional date into the first value, as proposed, would revive outcomes that a deletion by age had selected
by their corrected date. So the reader of time marks stays, in the migration module.

## Checks

| Check | Outcome |
|---|---|
| Suite `retention`, 600 seeds, and 300 more with eight identities | No failure |
| The same suite without one rule, up to 400 seeds with four identities | It detects three of the six rules. Those about other epochs and longer retentions need two more faults at the right time, so each rule also has a directed test that must fail without it. |
| Upgrades of real clusters from 0.3.0 to 0.6.0, three of five with every clock 31 days ahead, and with one replica that still had expired results | None returned. Results with a retention of 45 s lived for 49.5 to 50.3 s, counted from before the first call. |

The existing tests of a longer retention passed without its deletion: the two replicas that had expired the result formed
the lookup's quorum. They now pause one of those.

## A power loss during a controller outage

The simulator found it in 2 of about 1,500 seeds of `retention`. The controllers were unusable from second 7, the nodes kept saving with
extrapolated dates, and the whole site lost power at second 26. The counter resumed at 7, the last stored reading, so an outcome dated 22 lived 15 s
too long: the whole outage instead of a fifth of it. Nodes now store the lower bound that they would report. Resuming from the outcomes' own dates was
rejected, since those are upper bounds and would expire other outcomes early.
