# A job ran after a repeated cancel had got `not-found`

**Found by** an independent tester (a model). While the disks stalled, a `cancel` got `unavailable` and its repetition `not-found`. After a
power loss, 59 of 59 such jobs ran.

**Cause.** A commit removes the copy from memory at once, and only its own answer waited for the sync. Later cancels and lookups were
answered from memory.

**Fix.** A node that has ended a copy without an outcome holds back its answer that the shard has no such work, until the tombstone is synced.
At the query's timeout it does not count as having answered, so two such disks give `unavailable`. Counting it as silent would
have let one hung disk fail every later cancel.

**Cost.** Beside a hung disk, lookups and cancels of unknown work in that shard take up to 300 ms longer. No format changed.

**Test.** `job_is_not_reported_as_gone_until_its_cancellation_is_synced` in the executor's `redundancy.rs`.
