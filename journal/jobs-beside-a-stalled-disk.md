# Jobs stayed queued beside a full disk

**Found by** an independent tester (a model), in a review of the fixes for lost jobs.
After the two healthy replicas restarted, 27 of 27 jobs stayed queued on idle workers.

**Cause.** A copy from disk waits for every replica, in case one knows of its cancellation. A node with a stalled disk is a placeholder, which counted as a replica that had not answered.

**Fix.** The placeholder of a live node does not count. That node must still answer, as every live node must. It costs nothing.

**Test.** `loaded_job_runs_beside_a_live_node_with_a_placeholder` failed before the fix.
