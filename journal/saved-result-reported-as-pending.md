# A saved result was reported as queued, running or busy

**Found by** an independent tester (a model). `lookup` answered `queued` for 88 of 200 saved results when a call for each
arrived with it at a node that was no replica, and `submit` did the same in random histories. An earlier check had once seen
`busy` for a result that had just been delivered.

**Cause.** A node answered from its own job. That job had either not yet asked the replicas, or had asked before the request
arrived, and another node can save the identity at any time. The flag `was_found_unsaved` had no date, so a call that joined
an old job was refused with it. A scripted test reproduces that; whether it caused the one observed `busy` is unknown.

**Fix.** A job records when its last lookup or claim that found nothing started. That counts only for waiters that had
arrived by then.

- A job repeats its lookup before it refuses a later call for lack of capacity.
- A `lookup` that meets a job queries the replicas, whose answers now say whether they have an outcome. The state is reported
  if two have none, or if the executor itself answers under a valid lease. Otherwise the lookup waits for the outcome.
- A `submit` waits for the same evidence.

The claims engine has one operation per key, so it cannot look up a job that is attached or claiming. The query needs no operation.

**Cost.** One more round trip for a lookup or a submit that meets a job which its node is not running, and up to 300 ms while a replica is
silent. Such lookups now count toward the 256 queries per node. While an outcome is on only one disk and cannot be saved, a
lookup waits like a call, where it used to say `running`. None of this was measured. No format changes, but replicas of 0.5.0 do
not report their outcomes, so the fix is complete only after the upgrade.

**Tests:** `saved_outcomes.rs` of `nearfield-executor`.
