# The cluster simulator

## Problem

The model checks cover one identity or one lease, with the rest of the system assumed. Tests on real
processes cover the whole system, but at a few faults a minute and without replay. Errors between
components under overlapping faults fall between the two.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| Drive the sans-IO state machines | Run the binary on a simulated tokio (not built) | The storage engine and the workers use threads and files. |
| Model Raft's guarantees | Run openraft (not built) | It needs an async runtime. The model keeps what matters to its users: deposed leaders that do not know it, and proposals of unknown fate. |
| FIFO connections whose ends close separately | Drop and reorder single messages | TCP cannot do that, so the failures would be false. Reordering happens only across a reconnect. |
| Each seed enables a few kinds of fault | A uniform mix | Most findings needed several faults of the same one or two kinds. |

A seed covers about 45 simulated seconds in 25 to 30 ms of CPU. The profile is flat. Its largest item,
10% in rebuilding the FIB's shard table for each announcement, was waste in production too and became
incremental. mimalloc gained nothing (300 seeds: 7.2, 7.8, 8.8 CPU seconds without it; 7.7, 8.1, 8.7 with).

## Findings

Seeds name no regression tests, because any protocol change gives a seed another run.

| Rate | Symptom | Cause |
|---|---|---|
| 1 in 1,500 | A delivered result was computed again after one partition. | Two replicas, cut off together, kept serving until their leases ended. Nobody else heard from them, so the third looked complete. They must now leave a gap report with other nodes first. |
| 1 in 400 | Shards stayed unavailable for ever. | A removed node left while it held the last copy of a shard, and could not register again. |
| 1 in 3 | Callers saw progress from a stalled function. | The client surfaced reports whose age was growing. |
| 1 in 150 | A failure notice came 0.2 s after progress. | A router or a device had asked two next hops, and forwarded the timeout of one while the other reported progress. |
| 1 in 3,000 | No reply for 8 s. | With loss from device to edge only, progress for older calls made the edge look healthy. |
| 1 in 3,000 | A failure notice came after 3.21 s. | The Interest had waited at a paused edge, and the device had no timer of its own. |
| 1 in 20,000 | A compute node panicked. | After a write error the claims engine ignored a cancellation, but still reported the key as busy. |
| 1 in 40,000 | Two evicted nodes were never declared dead. | Each was the other's witness, and one had exited for good without proving its death. |
| 1 in 40,000 | A third run after two process crashes. | The third replica had refused the winning claim in favour of a loser, and heard no more of it. As the survivor, it knew of no attempt. |

Each was fixed in the system. For the last, recovery now waits for a crashed node whose successor is
registering, and then merges its disk. Telling the third replica of every granted claim was
considered and not built: short claims skip it on purpose to save messages. So an attempt is still
forgotten if both replicas that granted it stay away. The simulator has no exception for that case,
and 5,000 seeds with 24 crashes and kills each did not reach a third run.

Some failures were errors of the simulator. Devices waited for a Hello that real ones do not wait for.
A request that crashes nodes could first run after the faults had "healed". The final requests started
while a half-open link was still timing out. The P5 checker took a progress report that a pause had
delayed for a fresh one; its tolerance for early notices now grows by the longest such delay in the run.

## How much does it detect?

A clean sweep means little if the simulator cannot reach the dangerous states. The claims and lease
code names 27 safety rules. A scratch build removed one at a time, and ran 1,500 seeds for each.

The first version detected 6. It had faults at times unrelated to protocol steps, and it noticed a
fencing error only if a function happened to be running. Four changes followed, measured together:
faults that fire within a round trip of an execution's start, its end, or a seal; retransmission
delays; partitions from the controllers alone; and the invariant that a dead incarnation has no lease.

| Rule removed | Failing seeds before | After |
|---|---|---|
| `FreshBallots` | 548 | 546 |
| `NumberedAttempts` | 242 | 218 |
| `MergeGrants` | 92 | 76 |
| `QueryHolder` | 22 | 25 |
| `DoubtUnfinishedClaims` | 1 | 0 |
| The 12 other claim rules | 0 | 0 |
| `DelayRefusal` | 0 | 27 |
| `RefuseEvicting` | 0 | 7 |
| `AskAcknowledgedWitnesses` | 1 | 4 |
| `DelayDeadWitness` | 0 | 3 |
| `ConfirmQuorum` | 0 | 2 |
| `WitnessNeedsLease`, `IgnoreFormerWitnesses`, `CountFromSendTime` | 0 | 1 each |
| The 2 other lease rules | 0 | 0 |

Detected lease rules rose from 1 of 10 to 8. The guess that triggered faults would expose the claim
rules was wrong: at this seed count, 13 of 17 stay undetected. Those rules guard particular orders of
a few messages about one identity, so the evidence for them is the model check, not the simulator.

## 100,000 seeds

Seed 17,307 failed. A node was removed by force, rejoined with an empty disk and crashed. A deposed leader, whose map still
showed the removal, refused its registration, which is fatal. A disk whose generation is newer than the map no longer counts
as abandoned.

All 100,000 then passed. Repeating running claims changed the schedules, and two other seeds fail; docs/internals/testing.md lists
them. A clean sweep is therefore weak evidence against faults this rare. `simulated-interleavings.md` continues from here.
