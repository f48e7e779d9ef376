# A call restarted cancelled work and then got `cancelled` (open)

**Found by** the simulator's `uploads` suite, in 1 of 16,000 seeds of all suites. A call and a cancel were sent at the same instant. The call started a new run, as
it may. After a failover another node answered it with `cancelled`, and the run continued without a caller.

**Cause.** Each node orders the call against its own cutoff, with the delay of its own confirmation. For a call within about one network delay of the cancel,
two nodes can decide differently, and the first decision does not travel with the call.

**No fix has been tried.** The edge router could remember the fence that a call has passed, and report it in each confirmation. That needs a new message. Ending the
cutoff with the first later run would need none, but would give that run's result to every earlier call that is still moving.

**Test.** `call_that_has_started_a_run_is_not_cancelled_after_a_failover`, an expected failure.
