# Attempts that the survivor does not know

## Problem

Two grants allow a run. If both grantors are lost and the shard continues from the third replica, that one grants attempt 1
again, and then attempt 2. Simulator seed 83989 showed it: replica 1 was cut off when a request crashed replica 3, replicas 2 and 3
were then cut off until they were evicted, and the request crashed two more nodes. The [independent check](independent-check.md)
saw the same for a 90 s plan. Repeating a running claim to the third replica only narrowed the window, because a crashed executor
repeats nothing. And the returning disks changed nothing: their attempt 1 merged with the new attempt 1.

## Options

| Option | Verdict |
|---|---|
| Every claim waits for all three replicas | Three more messages and a slower round in every short request. Kept as `sync_grants_first`. |
| A survivor never continues alone | No survivor can exclude an attempt that began a millisecond before the loss, so two lost nodes would always stop their shards. |
| Every claim after a recovery counts as attempt 2 | Safe, but one crash exhausts a healthy request for good, even if the disks return without a record of it. |
| Allow one unknown attempt, and hold back the rerun until it is known | Chosen. |

It takes three rules, and the model check finds a third run without any one of them:

1. Only a short function's first attempt can be unknown. Every other claim is treated like an outcome: it runs once the third
   replica knows of it or has its gap on record, and the poll that closes the gap copies its record. While disks are missing,
   first attempts follow this rule too; otherwise two recoveries in a row could each hide one.
2. A short function does not rerun while disks are missing. A long one does, since none of its attempts is unknown.
3. Dead holders' first attempts from different configurations count as two. This needs no new field on disk. Counting every dead
   holder would exhaust a request whose two contenders died in one power loss.

The first attempt of a short function still takes five messages. The costs: a short request whose node crashes while two other
nodes are away is `unavailable` until they return, those shards sync each claim meanwhile, and a plan starts one probe timeout later
when one replica has just fallen silent.

The records travel as a trailing field of the listing, which the first release ignores. A second message could be lost while the
listing arrives, and the cursor would then pass the record.

## What testing it found

Random faults had produced the third run once in 100,000 seeds, which is too rare to show that a fix works. The simulator's
`attempts` suite fails two grantors just after a run starts; without the three rules, 7 of its first 500 seeds fail. With them, one
seed in 5,000 showed a worse fault, which 130,000 ordinary seeds had missed: a saved result was computed again.

A restarted replica had merged its snapshots, the two continuing members saved a result, and both were cut off before the new
member's first poll. Nobody reports a gap of a member that has not joined, so the observers knew of none. The rule that a member
qualifies only after a poll had been implied by a comparison of times, and a later shortcut for observers that have never restarted
skipped that comparison. It is now explicit, with its own test.

Reading the survivor check again after that showed a second fault of the same kind. Observers are chosen among the nodes that have
shards, so nodes that joined after a gap was recorded could form a quorum that denied it. The survivor now asks a quorum of every
set of observers since its last poll.

## The simulator's exceptions

The exception for a forgotten attempt used to apply whenever any one replica had lost an unsynced claim record, which could have
hidden this fault. It now needs every disk that had the grant to have lost it or been given up. The seeds that I read were power losses
on all grantors. In two, the power loss came seconds later, but the processes had been paused or killed before their sync timers fired.
Closing that needs a sync before or at the start of every short run, which is what `sync_grants_first` is for.

The exception for an undetected rollback stays: one copy is on a missing disk, the other was restored from a backup of the same
incarnation, and no third replica had it. Only refusing to recover from two disks would prevent it. Doubting every unfinished
claim in such a recovery would catch some cases, but after a site power loss with one dead machine all running plans would need an operator.
In one seed a router's cache answered for the erased result, so it showed as missing copies instead of a second run; the exception now
counts that form too.

One check was wrong. It required two process exits before `attempts-exhausted`. In one seed the second holder was cut off with its
grant and declared dead, and exited only after the partition healed. The check now requires two incarnations that are dead in the map.

Both exceptions were later removed: see [committed-results.md](committed-results.md) and [stale-disks.md](stale-disks.md).
