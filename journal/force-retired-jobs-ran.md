# Jobs ran after `retire --force`

**Found by** an independent tester (a model). The version was deployed again at once, and 12 of 12 jobs that had been waiting for a retry ran. Jobs in a node's queue ran even without a deployment.

**Cause.** A job ended only if its version was unpublished at its next start, which can be 32 s away. A queued job was never checked.

**Fix.** The map keeps the map version of each version's latest retirement, and a job already had that of its acceptance. A job that precedes the retirement of its version or of a callee
ends at its next start, and at the read that follows its grant.

**Rejected, by reading.** Letting the command wait until the jobs have ended: it can be interrupted, and `--force` must work while a shard is unavailable.

**Cost.** One number in the map for each retired version, from protocol version 2 on. A lookup can still say `queued` until the job's next start.

**Test.** `retirement_ends_the_earlier_jobs_although_their_version_is_deployed_again`.
