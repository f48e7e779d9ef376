# `cancel` got `not-found` for a queued job

**Found by** an independent tester (a model). One replica had a full disk and had missed a `reset`. Cancels of the resubmitted jobs got
`not-found`, and the jobs ran.

**Cause.** A cancellation took an outcome on any one replica for a saved one. The other two had the reset's tombstone, under a higher ballot.

**Fix.** If the first round finds both pending work and an outcome, a lookup by ballot decides. It is repeated if the stop or the commit
reports an outcome, since the stale one would hide that of a run that has just finished.

**Cost.** Up to three lookups for such a cancel. If its coordinator's own job is in a phase that a lookup cannot interrupt, it gets
`unavailable`. No format changed.

**Test.** `replica_that_has_missed_a_reset_does_not_make_queued_work_finished` in the executor's `queries.rs`.
