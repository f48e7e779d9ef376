# A longer retention revived superseded results

**Found by** an independent tester (a model).

**How it showed.** With a retention of 3 s, a node was killed while it held 30 results. They expired, ran again and expired
again. After the retention became an hour and the node returned, all 30 calls got the first results. Salvaging a store
revived old results in the same way.

**Cause.** A replica applied only the current retention, and its old copy won a read against two empty replicas.

**Fix.** Each disk stores the time of the latest expiry that it has applied, and heartbeats carry it. The map version that
lengthens a retention also deletes the outcomes that had expired by the second highest such time. A request runs again
only after two replicas have let its result expire, so that covers every superseded result and no live one. A new leader
delays a longer retention for up to 3 s, until every member has reported. `restore` deletes nothing, because it brings
back a retention that already applied.

**Alternatives.** A time in `FormerRetention` would change the map's wire format. A deletion by `function deploy` would
miss the functions files. The current time as the cutoff would delete the results that lapsed while a cluster was stopped
to lengthen their retention.

**Cost.** One metadata key, one trailing heartbeat field, and one of the map's 1,000 deletions per lengthened version. It
needs an upgraded leader and two upgraded compute nodes. Speed was not measured.

**Later.** `expiry-cutoff.md` corrects the cutoff, and gives results and errors separate ones.

**Tests.** `longer_retention_does_not_revive_a_superseded_result` in
`crates/nearfield-replication/tests/cluster/retention.rs` fails without the fix. `longer_retention_keeps_every_live_result`
checks the cutoff. No test covers the salvaged store.
