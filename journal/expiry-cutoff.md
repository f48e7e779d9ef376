# A longer retention still revived some expired outcomes

**Found by** the models that wrote and reviewed the fix in `longer-retention-revives-results.md`.

**How it showed.** A node was down with an outcome, which expired, ran again and expired again. After the retention was
lengthened and the node returned, calls got the first outcome. That took one of these:

- Another replica had an empty disk, or the other replicas were down too and the leader was new.
- `retention` and `error_retention` differed, and the shorter one was lengthened.

**Cause.** The deletion that accompanies a longer retention took its cutoff from the second highest expiry that the disks had
applied, so it needed reports from the two disks that had held the outcome. It also could not select results or errors
alone, and a longer `error_retention` added none.

**Fix.** A node reports the time of its latest expiry pass, even if that pass found nothing, and the leader takes the highest
report. Any running node therefore covers those that are down. A new disk stores the time of its first pass, which covers its
predecessors. Each report is a lower bound on the cluster time, so one wrong clock cannot raise it; a node that expires by
its own clock during an upgrade reports nothing. If the retentions differ, a second deletion selects only the class with the
shorter one.

**Alternatives.** A field for the class would change the map's wire format, which nodes of 0.4.0 and 0.5.0 must read. The
class is instead a suffix of the selector's version, by which those nodes select nothing. Backups and map recovery carry it
unchanged.

**Cost.** Up to two deletions in the map per lengthened version. A longer `error_retention` now clears the routers' caches of
that function, and waits up to 3 s under a new leader. Speed was not measured.

**Tests.** `longer_retention_revives_no_result_*` and `longer_retention_of_one_class_deletes_only_that_class` in
`crates/nearfield-replication/tests/cluster/retention.rs` fail without the fix.
