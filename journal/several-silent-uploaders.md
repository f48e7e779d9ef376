# Three silent devices made a healthy device's identical call fail

**Found by** an independent tester (a model). Three devices sent one call with a blob and went silent. A healthy device with the same
call got `progress-timeout` in 8 of 8 trials, and was never asked for the blob.

**Cause.** The edge router asked the waiters in order of arrival. Each silent one cost 1 s of the call's 3 s.

**Fix.** A waiting device probes its edge router at least once per second. After a stall, the edge router first asks the devices that
have probed since the stall began.

**Test.** `device_that_has_probed_during_a_stall_is_asked_before_silent_ones`.

Silent devices at different edge routers needed [another fix](silent-uploaders-at-several-edges.md).
