# Recovering without a disk when another may be stale

## Problem

Three nodes: one is cut off, the other two save 20 results, both stop, and one of those returns from a backup. All 20 results
were computed again, although the last disk was intact and came back. Two paths allowed it. A survivor that could not reach its
observers accepted any returned disk as a voucher. After `repair_delay` the controller recovered from any two disks whose labels
named the right incarnation. A backup of the same incarnation has the same label, and a node cannot tell it from a power loss.

A second fault needed no bad disk. A live executor's reassertion was taken as proof that nothing was saved. That is false once it
has sent its store: a reader can report the result from two replicas whose acknowledgements the executor never saw.

## Options for the stale disk

| Option | Verdict |
|---|---|
| Always wait for the third disk | Safe, but a site power loss that destroys one machine would need an operator for all of its shards. |
| Let the controllers record gaps | Bypassing a replica would need the controllers, and their disks may be stale too. |
| Let the bypassing replicas record gaps | One of them is the stale disk and the other is the missing one. |
| Observers sync gap reports, and each of the two disks asks them | Chosen. |

The argument: suppose disk Y is the stale one. Then X and every observer other than Y are intact, so X's check is sound and X knows
of every reported outcome or its claim. Suppose an observer is the stale one. Then X and Y are intact and hold every outcome. Nobody
knows which case holds, so both disks make the check, and neither counts the other as an observer. With three nodes that leaves no
observer. I found no proof for that size: an isolated replica that crashes, followed by a rollback to the start of its isolation,
leaves exactly the bytes of a power loss at that instant.

The price is doubt. X may know only the claim, with the result on Y's lost state and on the missing disk. So requests that were
running in the power loss stay `unavailable` until the machine returns or is given up.

## What the design needed beyond writing the reports down

- **Closing without clocks.** A report used to become irrelevant by being older than the survivor's last poll. Monotonic times do not
  survive a restart. Now an observer tells the replica that a report has expired, and deletes it once the replica has polled and
  synced. What remains on disk is exactly the open reports.
- **Evicted members.** Coordinators bypassed an evicted member without any report, because it would never vote again. But its disk
  returns. I missed this at first, and found it by asking what a restarted member's disk lacks. Reporting for ever would make a
  shard depend on the observers of a dead node, which a lost zone takes with it. So the controller lists the member as incomplete
  once the other two have outlasted it by 3 s, and coordinators report until they see that. Listing it at every eviction would
  disqualify the first node that returns after a power loss.
- **Every vote that proves knowledge waits for its sync**, also `Held` and `Refused`. A failed sync would otherwise erase what the
  third replica was counted as knowing.
- **Retries.** After a power loss the observers may start later than the two disks. A failed check is repeated when any node starts.

Listing the member in a map version of its own shifted the planner's timing, and a placement test then found a node with six peers
instead of seven. A tie-break in the balancer did not help. Listing it in the version that evicts it did, and is faster as well. The
width of a copyset is evidently a matter of luck at the margin.

## Reassertion

Sending the outcome with the reassertion would end the doubt at once, but large outcomes would need a download inside a seal. Instead
the reassertion says whether a store was sent. If so the doubt stays, and only that executor's prepare passes it: while it holds
the claim, no other outcome can have been saved. The doubt used to end with any promise in the new configuration, which would have
let a crash between that prepare and its store reopen the hole. It now lasts while any older promise does.

The first model scenario for this passed without the rule. The rerun was a short function's second attempt, which another rule
already refuses while disks are missing. With a long function the search finds a run after the save in 16 steps.
