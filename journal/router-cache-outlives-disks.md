# A router's cache served a version that the disks had lost

**Found by** an independent tester (a model).

**Symptom.** After `bootstrap --recover` and `restore`, version 2 was deployed again with other code. A router that had kept running
answered 20 of 20 requests with the lost code's results.

**Cause.** `restore` cleared a cache only if the router's epoch exceeded the compute nodes'. A recovery raises theirs.

**Fix.** Both commands empty every router's cache, in the order that `delete` uses.

**Cost.** Both fail while a running router does not answer, unless `--offline` names it. Caches refill from storage.

**Test.** `a_router_that_outlives_the_disks_serves_no_result_of_a_lost_version`.
