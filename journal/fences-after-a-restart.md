# Fences are restored at a start

**Found by** the simulator. A device had left a draining edge router, whose entry stayed because the call was detached. The device cancelled through another
router, all three replicas restarted within a second, and the first router's repetition ran the work. Fences were only in memory.

| Option | Verdict |
|---|---|
| A router drops an entry that no device confirms | It is asked only under a fence, and may be paused or cut off until the replicas have restarted. |
| A replica reads the job's register before each vote | One more read for every request. |
| Every detached call needs a confirmation shortly after a start | It drops detached work that nobody has cancelled, and "shortly" has no bound. |
| Load fences from the index of cancellations at a start | Chosen. The request path is unchanged. |

A cancel already synced its register before it replied, but only a job's was indexed. A cancelled call now has an index of its own, so that it
cannot displace a job from the list that a backup keeps. A restored fence has no cutoff, so an earlier call whose device still waits
counts as a later one, as it does when the replicas have lost the cutoff otherwise.

**Test.** `earlier_call_starts_no_run_after_every_replica_has_restarted`. The time that the two scans add to a start was not measured; they read at most 65,536 entries.
