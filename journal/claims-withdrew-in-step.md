# Two claims on slow disks withdrew in step

**Found by** the simulator's `stalls_at_a_light_load_fail_no_request`: with syncs of 200 ms, 45 calls missed their deadline of 2 s.

**A wrong guess.** The test had failed once before, and confirmations of hand-offs were blamed. A trace shows no confirmation at all. All 45 calls were
one burst for one identity, whose claim took 1.6 s instead of 0.4 s. Any change of timing could hide or expose that; seeds 1 to 3 have no such failure.

**Cause.** Two nodes claimed at once, and each one's own replica granted its claim. The third replica, which would have decided, had abstained because it was
syncing. An abstention counted as its vote, so both contenders withdrew a few milliseconds before it answered. Their back-offs of 2 to 8 ms
ended within the same sync, and this repeated three times.

**Fix.** A claim that has passed its first timeout keeps its round while its grants and the abstentions could still form a quorum. It stops waiting at
the third timeout, so one stalled disk does not block both contenders.

| Rejected, by reading | Why |
|---|---|
| Always wait for an abstaining replica | One slow disk would delay contenders that two fast ones can separate in milliseconds. |
| A back-off as long as a round | It still loses the first round, and adds up to another. |
| Only the higher ballot waits | It loses the round whenever the third replica has granted the lower one. |

**Cost.** No message and no state. The phase has 100% results instead of 91.7%, and a 99th percentile of 977 ms instead of 987 ms.
Rounds of over about 600 ms can still withdraw in step.

**Tests.** That one, and `third_replica_decides_between_two_claims_on_slow_disks`.
