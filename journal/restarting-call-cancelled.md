# A call restarted cancelled work, and then got `cancelled`

**Found by** a reviewer (a model), and shown with a scripted test. It was not reproduced with real processes.

**Cause.** Nodes have [cutoffs](cancel-during-failover.md) of their own, and a slow confirmation makes a call seem later. One node
could thus restart the work for a call, which another cancelled after a failover.

**Fix.** Every cutoff precedes the time at which a node learns of the fence. A node that restarts the work for a call from
before that time, or up to 20 ms after it, sends its peers the difference, ahead of its claim. Each moves its cutoff back by that much.

A new fence would also have spared the call, but its epoch could equal that of a concurrent cancel.

**Cost.** One message to each connected compute node for such a restart. Other calls within the margin join the new run. A node
that has its own cutoff and no link to the sender keeps that cutoff.

**Test.** `call_that_has_started_a_run_is_not_cancelled_after_a_failover`.
