# A job that blocked its own event loop reran for ever

**Found by** an independent reviewer (a model) from reading, and confirmed by an independent tester (a model). An `async def` job looped over a blocking call.
Each run exceeded `max_runtime`, retired a worker, and was retried.

**Cause.** A timeout was transient whenever the loop had been blocked, since another request might be at fault. A transient error uses no attempt.

**Fix.** The node counts it as a crash, as it does a batch's timeout. The second attempt runs alone, where a timeout is saved. So the job runs twice.
Saving the first timeout of a request that had no neighbour was rejected: a task that an earlier request has left can block the loop too.

**Cost.** An innocent neighbour uses one attempt. In return its caller gets the rerun's result instead of `unavailable`.

**Test.** `a_request_that_blocks_its_own_event_loop_gets_a_saved_timeout_after_two_runs`.
