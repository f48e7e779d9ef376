# A cut-off room denied saved results

**Found by** an independent tester (a model). One room was cut off, and the other took its shards over. Lookups in the first got `not-found` for 10 of 30 saved results and 8 of 30 running jobs.

**Cause.** Two replicas that were dead in the current map were still a quorum in their own, and two empty answers meant `not-found`.

**Fix.** A node without a lease answers `not-found`, or `cancelled`, only if every replica has answered. A shard is taken over only after its replicas' leases have ended.

**Cost.** While leases cannot be renewed and a replica is silent, unknown work gets `unavailable`.

**Limit.** The lease is that of the answering node. If it is cut off some seconds after two replicas and still reaches them, it trusts them until its own lease ends.

**Test.** `two_replicas_without_a_lease_deny_no_request`.
