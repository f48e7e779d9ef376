# Large valid parameters got `progress-timeout`

**Found by** an independent tester (a model): 16 MiB of decimals failed 3 of 3 times on a busy host.

**Cause.** The node reported no progress while a task parsed the parameters, hashed a result, or converted the parameters for a
worker. With too little CPU, each takes over 3 s.

**Fix.** All three count as progress. They only compute, and their input is bounded, so they cannot hide a hang.

**Cost.** One more pass over a node's jobs in each sweep.

**Test.** `parsing_and_hashing_count_as_progress`. The conversion for a worker has no test, since nothing can hold it back.
