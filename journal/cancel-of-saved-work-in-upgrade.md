# A cancel succeeded although the result was saved

**Found by** the audit's rolling upgrade from 0.4.0, once. A run on an upgraded node finished 12 ms after a privileged cancel was sent. Its four callers got the
result, no worker was killed, and the cancel got `cancelled`. Four of the six compute nodes ran 0.4.0, and a fifth had restarted 150 ms earlier.

**Cause.** If a run finishes between the first round and the stop, no node has a job any more. The coordinator learns why only from the replicas' `has_outcome`,
which an answer of release 0.4.0 lacks. Those nodes also count towards the commit's quorum without being asked. The fault is thus in the current code, and in 0.5.0.
Without a 0.4.0 node, the commit's quorum meets the store's. A script gives `cancelled` with that release's queries and `not-found` with the current ones.

The logs do not name the cancel's coordinator, so the opposite direction was checked too. An upgraded node answered a 0.4.0 coordinator with `Cancelled` for a
queued job although its own disk had the result, and for a job that only followed another node's run.

**Fix.** While a 0.4.0 node is connected, the coordinator reads the replicas before it commits. To a 0.4.0 coordinator, a node with an outcome answers `Finished`,
and a follower answers `Silent`, which the executor's answer outranks. Treating every run that has vanished as finished would have been shorter, but misses a
queued copy of saved work.

**Limit.** A 0.4.0 coordinator still answers `cancelled` if it ends a queued copy whose result no upgraded node has.

**Cost.** One replica lookup for each cancel during such an upgrade, which downloads a large result that it finds. If the coordinator's own job is busy with
another operation, the cancel gets `unavailable`. Not measured. No format changes.

**Tests.** `cancellation_finds_a_result_that_only_legacy_replicas_have` and `legacy_cancellation_spares_a_queued_job_whose_result_is_saved`. The follower's answer
has no test that fails without it.
