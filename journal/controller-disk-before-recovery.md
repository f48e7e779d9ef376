# One old controller disk undid `bootstrap --recover`

**Found by** an independent tester (a model).

**Symptom.** A controller started from a copy that preceded a recovery. The group adopted the old map, and restarted compute nodes
could not rejoin.

**Cause.** A recovery on empty disks restarts Raft's terms and indexes. The catch-up compared only those, so the earlier group's log
could count as the newest.

**Fix.** The catch-up ignores a log whose map precedes a recovery that a majority of controllers hold. Its vote stays binding, but no
longer makes a leader.

**Rejected.** Preferring any single recovered log. Its recovery may never have committed, or the other controllers may be running on
restored disks.

**Cost.** None in formats or messages. If most controllers have empty or earlier disks, the map may need another `bootstrap --recover`.

**Test.** `a_disk_from_before_a_recovery_does_not_replace_the_recovered_map`.
