# Calls of earlier runs slowed a parent's worker down

**Found by** an independent tester (a model). Each run left four calls of a callee that takes 100 s. The worker's throughput fell
sixfold within 32 s.

**Cause.** At the end of each run, the gateway abandoned every call of an ended run again. Such a call stays until its reply, so the
work was quadratic. A download that the function had dropped stayed until its connection closed.

**Fix.** The gateway abandons a call once, and moves it to a map that only replies consult. A run's end also removes its downloads.

**Test.** `a_call_that_outlives_its_run_is_abandoned_once_and_still_gets_its_reply` in `crates/nearfield-worker/tests/gateway`.
