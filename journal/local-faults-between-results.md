# A worker with a broken process pool was never replaced

**Found by** an independent tester (a model). After one process of a global pool was killed, 600 of 600 valid requests got
`unavailable`, because every tenth request needed no pool and succeeded.

**Cause.** Local faults counted only as consecutive errors, which each result reset. A lone worker has no peers to be compared with.

**Fix.** A worker is also replaced after 16 local faults in all, subject to the same cooldown. In the tester's case, 15 of 600 now fail.

**Cost.** A healthy worker that reports local faults now and then, such as one with a pool for each request, restarts after every 16.

**Unchanged.** A request that breaks the pool breaks each replacement again whenever it is retried, since its error is transient.

**Test.** `sixteen_local_faults_replace_a_worker_despite_results_between_them`.
