# Saved results were unavailable while two restarted disks were too full to rejoin

**Found by** an independent tester (a model), as a contradiction between two documents.

**How it showed.** Three nodes restarted, two of them on full disks that lacked 40 MB of results. 24 of 40 saved results were
`unavailable` until space returned, although the third disk had all of them. If that node had kept running, it served them, but
the other nodes could not.

**Cause.** A shard reopens only once two members have copied every outcome. Until then no node sent a lookup, and a restarted
node answered none.

**Fix.** Recovery is unchanged. A lookup is sent even without a quorum, and only a committed result ends it. A node that has
restarted on a member's disk gives that vote too, while the shard has no quorum. It knows the current deletions and retentions, so
it is at least as current as a replica that is cut off, which already answers alone.

**Rejected.** Opening the shard with an incomplete full disk would add a kind of member that every recovery rule must distrust.

**Still unavailable.** New requests, errors, and results within 10 s of their expiry need two replicas, and wait for space. A
restarted node also serves nothing while the controllers' map is unconfirmed, as after a power loss that destroys one of four or
fewer compute nodes. The documents omitted that until an independent tester (a model) showed it.

**Cost.** No format changes. A shard without a quorum gets lookups, and fails a request after 50 ms instead of 250 ms once the
outage has lasted 2 s. Speed was not measured.

**Tests.** `committed_results_are_served_while_two_restarted_disks_are_too_full_to_rejoin` in `nearfield-replication` fails without
the fix. The model check covers the lookups, but has no restarted nodes. With real processes, 40 of 40 results were served.
The three `shard_without_a_quorum_serves_no_*` tests cover deleted, expired and uncommitted results, and fail if the vote omits `is_final`.
