# A backlog of jobs stopped a rolling upgrade

**Found by** an independent tester (a model), in a review of the fixes for lost jobs.
With full submission memory, `status --wait` failed after the first node was upgraded.

**Cause.** It waited for third copies, which replicas of 0.5.0 refuse by their admission limit.

**Fix.** A job with two synced replicas does not wait for a replica of 0.5.0. So until the upgrade ends, some jobs may have two copies, as they do in that release.

**Test.** `status_does_not_wait_for_a_third_copy_that_an_old_replica_refuses` failed before the fix.
