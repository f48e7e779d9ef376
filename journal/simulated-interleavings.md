# Making the simulator find protocol errors

## Problem

Release 0.3.0 passed 100,000 seeds, and directed scripts then replaced delivered results in three ways. The simulator had
missed 13 of 17 removed claim rules. It excused third runs and rolled-back outcomes, and it counted a device's own timeout
as the reply. Its faults hit whole hosts and links, while the claim rules guard the order of a few messages about one identity.

## Options

| Option | Result |
|---|---|
| Fire host faults within a round trip of a protocol step | Tried in 0.3.0: no more claim rules. Kept, with more triggers. |
| Script each dangerous prefix | Not built. It finds only what its author knows, and the model check does that already. |
| Block directed links at chosen messages | Built as `OneWayLink`, not measured alone. One block affects every identity, and a long one ends the lease. |
| A random filter for each identity, by message kind and link | Chosen. One crash then meets dozens of different partial states. |

An earlier entry rejected the loss of single messages, because TCP cannot do that. For the Replica channel that was wrong:
the engine drops messages itself when a queue is full or a face is missing, and two faces reorder them.

A filter gives a retransmission the same verdict as the original. Independent loss would be repaired within 250 ms, and no
partial state would survive the 12 s until a survivor continues.

## Steps

Counts are for the 20 claim rules of 0.3.0.

| Step | Effect |
|---|---|
| Filters with uniformly chosen kinds | 7 detected in 1,000 seeds each |
| Filters that favour claims at two replicas and stores at one; coordinators that are not replicas, and crash together; lost catch-up; two copies required at every reconfiguration | 12 in 1,000 seeds, but see below |
| The `attempts` suite for the rules about unknown attempts | 2 more, at seed 11. A request that crashes its node builds the chain of three runs by itself. |
| Two replicas fail when a device sees an outcome that the third lacks | No gain by itself. Only 7 of about 45 such losses led to a survivor recovery. |
| Three quiet seconds before that loss, and at most three new identities | About half lead to one. `AwaitThirdReplica` went from undetected in 2,000 seeds to seed 144. |

With those steps, worker crashes and resets, 18 of the 20 are detected within 12,000 seeds. The replacement of a reasserted result
needs six coincidences, and fails 2 of 32,000 seeds. `QueryHolder` affects only liveness, so it shows in the fault-free seeds of `faults`.

Wrong guesses:

- More faults per run would find more. Lost claims cause gap reports, a survivor with a gap may not continue, and so the busiest
  runs never reached the rules about survivors.
- "The seed fails without the rule and passes with it" proves a detection. Removing a rule redraws the run, which can then hit
  an unrelated error. Several early detections were the first three errors below. A detection counts only on a commit whose
  own sweep is clean, and `mutate --expect` can require the kind of failure.

## Errors found

| Rate in `interleavings` | Symptom | Cause |
|---|---|---|
| 1 in 4,000; also in 0.3.0 | A delivered result became `attempts-exhausted`. | Two refusals of a prepare named a dead loser's second attempt, and were taken for refusals of a claim. |
| 1 in 400 | A third run | The slow tombstone of a worker's crash was stored again under a higher ballot, and erased a second attempt. |
| About 1 in 1,000 | Three outcomes after one deletion | A coordinator with an old map stamped its result with a version before the deletion that had allowed the run. |
| 1 in 3,000 of `faults` | Three nodes transferred a large result for ever. | It was deleted in flight, so every replica found its content missing after each download. |
| 2 in 55,000 of `faults` | A node refused its own disk after `bootstrap --recover`. | A power loss kept the disk's label and lost its first map, so the old controllers assigned its generation again. |
| 1 in 32,000 | Three runs after a deletion | A tombstone from before the deletion was stored late. It erased a later attempt, and was itself deleted. |
| 2 in 20,000 | One reset allowed three more runs. | The reset was refused, retried, and cleared an attempt that it had allowed itself. |
| 2 in 100,000 of all suites | One worker crash exhausted an identity. | A coordinator with an old map could not exclude missing disks. |
| 1 in 100,000 of all suites | Three runs after a deletion | A result from before the deletion was stored late under a higher ballot. It erased a later attempt, and was itself deleted. |

The simulator's own errors were as frequent: a cancellation and an ending in one batch, 
a cancelled worker that stopped only at its next progress report, and a lookup that overlapped a deletion.

Three sweeps of 100,000 seeds had 18, 3 and 0 failures. The last was on the code of 43d6e01.

A sweep of fa96c82 had two failures.

**`interleavings` seed 16219.** An executor's stores were lost for nine seconds. Meanwhile its result was deleted, and a second executor ran and
crashed. The first then prepared a higher ballot and stored its result, which discarded the second's grant. The earlier fix had covered only tombstones.
Stamping the result anew, as for a tombstone, was rejected: a device may have seen it before the deletion. The coordinator now stores a tombstone
with the attempts instead, and waits for the map if a replica names a deletion that it lacks. A crash from before the deletion can be counted too,
which errs towards fewer runs. An outcome that expires while its store is delayed is not treated this way.

**`faults` seed 6925.** A node joined and restarted, and then the controllers lost their disks. It was offline during `bootstrap --recover`, and
no other node had stored its join, so the rebuilt map had no entry to which it could add the generation gap. The node registered as new, got
generation 1, and refused its own disk, which generation 2 had used. A registration now gets a generation above those in its disk label.
The label has no node identifier, so the disk is still refused if another node has taken that identifier meanwhile.

## Dropped replies

A device's `deadline_grace` shows whether the edge router's reply is late or missing, but it keeps the call alive and so changes
the run. The simulator instead pairs Interests and replies on the wire, and knows from its own faults which edge routers were healthy.
Three cases needed that knowledge to be exact: a draining router, a fallback connection that the device closes, and a connection
that broke while the device was idle. With one reply in twenty dropped, seed 2 fails.

## Overload and round trips

The scheduler of 0.3.0 failed 14 of the first 16 `overload` seeds: no results at ten times the capacity, 0 to 22% for a flooding
device's neighbour, and none beside a slow function. The new one passed 48 of 48, and later missed one of 10, in which a fast
function's burst was refused on a node's single reserved slot. After that fix, 1 of 40 new seeds fails: with a runtime of 5 ms,
a flooding device's neighbour has a p99 of 16.8 ms against a limit of 15.6 ms.

Round trips are counted as time on links of equal latency. Counting causal depth was rejected, because heartbeats raise it.
The count reproduced the 9 round trips and 53 messages that had been derived from the code of 0.3.0, and 4 for a stored result.

## Detection of removed rules

Of the 20 rules of release 0.3.0, 18 are detected. The figures are from one run of `mutate --seed-count 12000` on `interleavings` and
`attempts`, and one on `faults` for `QueryHolder`. The ten lease rules were not measured again.

| First failing seed | Rules |
|---|---|
| Below 50 | `FreshBallots`, `RefuseBelowPromise`, `SequencedReleases`, `GrantRefusesPrepare`, `NumberedAttempts`, `SealRestrictsQuorum`, `MergeGrants`, `KeepHighestOutcome`, `DoubtShortReruns`, `CountAttemptsPerConfiguration`; and the later `SyncGrants`, `ProveTwoDisks`, `CheckMapLineage`, `CountWorkerCrashes`, `ReadOnlyCommitted`, `TombstoneKeepsAttempts` |
| Below 250 | `QueryHolder`, `DoubtUnfinishedClaims`, `ReleaseKeepsPromise`, `AwaitThirdReplica`, `AwaitThirdGrant`; `RerunOutlivesDeletion` |
| Below 5,000 | `SingleConfiguration`, `ReassertClaims`, `MergePromises`; `ReportEvictedReplica`, `DistrustReturnedDisk` |
| Below 10,000 | `SyncGapReports` |
| 2 of 32,000 seeds of `interleavings` | `StoreKeepsDoubt` |
| None | `QuorumCountsAttempts`, `ReadChecksPromise`; `HolderPassesDoubt`, `TombstoneKeepsDoubt`. The model check covers them. |

## Scale

Means of `nearfield-sim scale`. Rates are frames per second.

| Compute nodes, zones | Compute node: links, idle rate, load rate, memory | Edge router: links, load rate, memory | Zone router: links, load rate |
|---|---|---|---|
| 150, 3 | 298, 54, 2,855, 385 KiB | 53, 301, 257 KiB | 188, 542 |
| 600, 3 | 68, 54, 2,973, 773 KiB | 3, 296, 103 KiB | 738, 79,563 |
| 600, 12 | 604, 54, 5,422, 964 KiB | 53, 301, 247 KiB | 206, 15,163 |

Links are not bounded in either layout. Three zones keep compute nodes level and load the two zone routers of each; more zones keep direct
forwarding, and make executors dial every node. Two runs with 1,500 nodes did not finish in 45 CPU minutes. Every node passes over the whole
map at each version, so a run's cost grows with at least the square of its size.
