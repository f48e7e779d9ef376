# The results of dropped calls kept a slow device busy

**Found by** an independent tester (a model).

**Cause.** An edge router renews every offer to a slow and active device until its call's deadline. Dropping a call did not end its
offer, so unwanted results filled `max_transfer_bytes`.

**Fix.** A withdrawal ends the call's offer, and a call that has withdrawn gets none. A device also withdraws when it is offered a
result for a call that it no longer has, which covers a reply that was waiting for its turn.

**Tests.** `result_of_a_dropped_call_is_not_held` and `releases_a_large_result_that_arrives_after_its_call_was_dropped`.
