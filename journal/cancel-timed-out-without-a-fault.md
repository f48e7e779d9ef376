# A cancel failed if its worker or a disk took 2 s

**Found by** independent testers (models). A cancel got `unavailable` if its worker needed over 2 s to exit, as an `async def` worker with other requests does. A submitted job was then
killed, stayed pending and ran again. A sync of 2 s also failed a cancel.

**Cause.** Fixed timeouts could not tell a slow step from a silent node: 2 s for the stop and for the register, and 3 s for the locks and at the routers.

**Fix.** While a worker is exiting, its node says so at each sweep, and the coordinator asks again. The repeated query renews the locks, and stops only a run that precedes the fence. The coordinator reports
progress to the canceller. A cancel's update of the register waits 10 s for replicas that are not silent, and renews the locks meanwhile.

**Rejected, by reading.** A longer timeout for the stop: every silent replica would delay a cancel by that long. Repeating a failed update: each new ballot needs a new sync.

**Cost.** With two stalled disks a cancel fails after 10 s instead of 2 s, and that node's other requests to the job's register wait behind it. Until the protocol version is 2, the stop keeps its 2 s.

**Tests.** `cancel_succeeds_if_its_run_takes_5_s_to_stop` and `cancel_succeeds_if_every_sync_takes_2_s`.
