# One of two voters continued without results that it had expired early

**Found by** an independent tester (a model), from reading. A scripted test reproduced it.

**Symptom.** A shard had two voters. One was cut off while a retention was lengthened, and expired a result. The other
crashed with an intact disk before the refetch. The shard continued from the first, and the request ran again.

**Cause.** Two voters both store every outcome, so that recovery has no survivor check, and only the check
[noticed an early expiry](refetching-expired-results.md).

**Fix.** A member tracks the shards that it has yet to refetch. As the source of a recovery that omits a voter, it reports
itself incomplete, unless `node remove --force` has given that voter up.

**Also considered.** The whole survivor check needs observers and a first poll, so complete voters would wait too.

**Cost.** Such a shard waits for the other voter and for every missing disk. No message changes. A controller of release
0.5.0 ignores the report, so under it the shard waits until the reporting node restarts or the controllers are upgraded.
Speed was not measured.

**Test.** `one_of_two_voters_continues_alone_only_once_it_has_refetched` in `nearfield-replication`, which fails without the fix.
