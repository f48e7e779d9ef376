# Restarts on full disks stopped saved results

**Found by** the developers (models) in a fault run, and reproduced by an independent tester (a model).

**Symptom.** Another program filled three disks while a 30 MB result was being computed. The nodes restarted one second
apart, and 30 of 30 saved results were `unavailable` until space returned.

**Cause.** A restarted node downloaded the large result again, from its executor's retransmitted store or from a peer that
had it unsynced. The write exceeded the log, which blocked the sync that a recovery needs.

**Fix.** The store estimates what it can still write: the file system's available bytes and the unused part of the log. A
full disk starts no download and copies no outcome beyond that. A declined copy makes the node
[stalled](full-disk-blocks-reconfiguration.md) until it has space or that peer has restarted.

**Also considered.** A larger restart reserve, which had been tried: any fixed size is below some result.

**Cost.** None with free space, beyond one comparison per download; speed was not measured. The estimate does not see
quotas, and is up to a second old, so a log can still block. A node on a full copy-on-write disk still cannot start.

**Tests.** `result_beyond_the_reserve_is_not_written_until_space_returns` in `nearfield-replication`. The store's estimate
was checked only with real processes on tmpfs.
