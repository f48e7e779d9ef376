# One full disk refused identical concurrent calls

**Found by** an independent tester (a model). With one of six disks full, 30 to 50 of 900 calls got `busy` when three edge routers sent
the same new request together.

**Cause.** A claim failed once any replica had voted `DiskFull` and two had answered. A healthy replica abstains while it syncs a grant,
and that counted as its answer. A replica that took over 50 ms to sync had the same effect, without any concurrent call.

**Fix.** The claim fails only when too few replicas remain that may accept it. One that abstains may, and so may a silent one until the
round counts as stalled. Requiring two full disks was the alternative, but one full and one dead replica would then cost each claim 2 s.

**Cost.** Beside a full disk, a silent replica delays `busy` by about 0.5 s until it is declared dead. A hung disk gives `unavailable`
after 2 s instead of `busy`. These follow from the timers, and were not measured.

**Test:** `claims_beside_a_full_disk_wait_for_a_slow_one`.
