# A submitted job cannot be cancelled beside a silent replica (open)

**Found by** the developers (models). The `cancel` gets `unavailable` until the replica answers or is declared dead. With three nodes, that took 10.9 s
after a kill of the node and its supervisor, and 12.2 s after a pause (one run each).

**Cause.** A submission's cancellation needs every node that it asks, because a silent holder may return with a queued job.

**What was tried.** With a quorum instead, 2,000 seeds of the simulator's `jobs` suite pass. But that suite injects one fault at a time, and reading the
code shows two ways in which a cancelled job could then run. Neither was reproduced.

- The silent node learns of the cancellation from a fence ahead of a vote. Fences are in memory, so a replica that has restarted or is new has
  none. The durable record reaches the silent node only with a periodic sweep, which its claim can overtake.
- The silent node may hold a second submission of the request, which the cancellation has not named.

Closing both needs fences on disk, and every reconfiguration would have to copy them before it opens. The failure is retryable and ends by
itself, so the rule stays.

**Test.** `job_is_cancelled_while_one_replica_is_down` in `calls/known_issues.rs` is expected to fail.
