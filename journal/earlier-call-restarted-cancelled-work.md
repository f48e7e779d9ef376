# An earlier call restarted cancelled work

**Found by** the simulator and by reading, as the limits of [cutoffs](cancel-during-failover.md). An independent tester (a model) showed the first on real processes: with a call in a paused
edge router and every compute node restarted, 11 of 12 cancelled requests ran again.

| Cause | Fix | Test |
|---|---|---|
| A fence from the disk had no cutoff, so any waiting call counted as later. | The node asks the replicas. If none knows the cutoff, the earliest time at which one had the fence bounds it. A call from before then gets `unavailable`, since it may also have followed the cancel. | `earlier_call_whose_device_still_waits_starts_no_run_after_every_replica_has_restarted` |
| A confirmation could answer another node's check, which hid its delay. | A check has an identifier, and the answer repeats it. | `answer_to_the_check_of_another_node_starts_no_run` |
| A second device's cancel replaced the cutoff. | A fence keeps those of up to eight earlier callers. | `earlier_call_is_cancelled_although_another_device_has_cancelled_since` |
| A confirmation's delay makes its call seem later, so one from just before the cancel could pass. | The cutoff moves on by the time that the register's lock takes: two round trips and two syncs. | `call_that_precedes_its_cancel_by_less_than_a_network_delay_is_cancelled` |

| Rejected, by reading | Why |
|---|---|
| A cutoff on the disk | The monotonic clock restarts with its host, and the age counter has whole seconds and stops in an outage. |
| A cutoff at the confirmation's arrival, or at the commit | The device may have given up by then and called again. That call would be cancelled. |
| Wait 20 ms before each cancel's confirmation | Every cancel would pay, and a slower link would still have the gap. |

**Limit.** Without a common clock, a call can be ordered only to within its confirmation's delay. One that precedes the cancel by less than that delay's excess over the cancel's own first rounds
still counts as simultaneous. Failing it instead would also fail a call that directly follows the reply. A library before 0.7.1 repeats no identifier.

**Cost.** A check and its answer have up to 10 more bytes, which earlier releases ignore. After a restart, a once-cancelled identity's first call takes one more round trip. If all three replicas restart while such a call is on its way, it fails.
