# The simulator reported a timely failure notice as early

**Found by** the simulator, in 1 of 5,000 seeds: `progress-timeout` arrived 2.68 s after the progress that the device had seen.

**Cause.** The work last advanced at 2.222 s and the notice arrived at 5.263 s, so it was not early. The report to the device was lost and retransmitted, which took 358 ms
and made the progress look that much more recent. The check allows for the time by which a fault delays a report, but the network model counted a
retransmission as ordinary latency.

**Fix.** A segment's due time excludes its retransmission. The product and the checker are unchanged. The allowance is the longest such delay in a run, so in a run
with packet loss it can grow by up to 0.4 s.

**Test.** `retransmission_counts_as_a_delay_by_a_fault`.
