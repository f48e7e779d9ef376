# A result that release 0.5.0 had expired returned after the upgrade

**Found by** an independent tester (a model), once, without a control.

**How it showed.** Under 0.5.0, a retention was shortened until results expired, and then restored. One node returned with an older disk.
Of 20 results in each case, these were served again:

| Lengthened by | Restarted as | All nodes up | One of the other two down |
|---|---|---|---|
| 0.5.0 | 0.5.0 | 0 | 20 |
| 0.5.0 | This release | 20 | 20 |
| This release | This release | 0 | 0 |

In every case, 20 requests that had run again kept their second results.

**Cause.** Release 0.5.0 lengthens a retention without deleting what had expired, as `longer-retention-revives-results.md` describes, so
the old copy is live in both releases. The upgrade makes that visible sooner: replicas [compare all keys](refetching-expired-results.md)
once, and copy it.

**Not fixed.** The map of 0.5.0 has the version that lengthened the retention, but not its time. So nothing shows whether a result had
expired by then. Deleting all that the former retention has ended since would lose the results for which it was lengthened. Skipping
them in the comparison would leave unrepaired what a cut-off replica of 0.5.0 had expired early, and the second column would stay.

**Test.** `old_disk_revives_no_result_that_expired_before_an_old_leader_lengthened_its_retention` in
`crates/nearfield-replication/tests/cluster/retention.rs` is expected to fail.
