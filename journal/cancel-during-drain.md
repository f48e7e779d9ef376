# A cancel failed during a drain

**Found by** an independent tester (a model). While compute nodes were restarted with SIGTERM, 3 of 2,190 cancels got `unavailable`.

**Cause.** No router moves a confirmed cancel, since a second copy could kill a later run. A drained node exited without regard to the cancellations
that it coordinated.

**Fix.** The node stays until they end. Once it has no other work it refuses new ones, before their confirmation, so routers take them elsewhere. Without
that refusal a cancel could start between the decision to leave and the exit. A draining node that still runs work accepts cancels, because it may be the only
node with the function.

**Cost.** An exit waits for the rounds' timeouts at most, about 5 s. Not measured. A submitted job still cannot be cancelled while one of its replicas is down.

**Test.** `draining_node_finishes_its_cancellation_and_starts_no_other` in the executor's `redundancy.rs`.
