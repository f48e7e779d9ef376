# A cut-off room answers `not-found` for saved results

**Found by** an independent tester (a model). One of two rooms was cut off, and the other took over its shards. Lookups in the first room got the final
`not-found` for 10 of 30 results and 8 of 30 jobs that the other had accepted since.

**Cause.** Two replicas that are dead in the current map still form a quorum in their own, and a lookup needs no lease.

**Fix.** A node whose lease has expired sends `unavailable` in place of the three failures that rest on the absence of a result: `not-found`, `missing-blob` and
`attempts-exhausted`. The other room replaces no node before that expiry. The node still serves the results that it holds.

Making the replicas abstain was rejected, by reading: the same lookup precedes calls, which would then wait for a timeout instead of failing at once.

**Test.** `node_without_a_lease_serves_its_results_and_denies_none`.
