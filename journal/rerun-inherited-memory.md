# A last attempt ran in a process with other requests' memory

**Found by** an independent tester (a model). An `async def` handler cached 8 MB for each request, under a limit of 120 MB. 8 of 160 healthy jobs got
`attempts-exhausted`, and up to 2 of 80 with a plain handler.

**Cause.** A temporary worker ran any number of reruns, so it reached the limit too. Plain workers take turns and so reach it together, and the rerun after
one's kill went to the next.

**Fix.** With `memory_bytes`, a temporary worker runs one request. A plain worker that has had a request is replaced before a last attempt, and the run waits for
that replacement with progress. That applies only once the version has exceeded its limit on the node, so other crashes still rerun without a model's load.

Temporary workers for plain handlers were rejected: they would double a GPU's memory, and have a `NEARFIELD_WORKER_INDEX` above `concurrency`.

**Cost.** One start of a worker for each such rerun. The tester's 160 jobs took 28 s with the cluster's start, against 20 s (one run each, on a busy host).

**Test.** `a_last_attempt_gets_a_new_worker_once_the_limit_has_been_exceeded`.
