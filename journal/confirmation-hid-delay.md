# A confirmation made delayed copies seem recent

**Found by** an independent tester (a model). An edge router resumed after a pause, with HTTP callers that still waited and with copies of calls that had been
answered elsewhere. Of 300 answered calls, 279 ran again.

**Cause.** After a confirmation, a hop took the link's latest packet for a prompt one, to recover from a neighbour's stopped clock. That packet was
a [delayed Interest](answered-call-ran-again.md), so the copies behind it had no age.

**A fix that was reverted.** Only a time of sending replaced the offset: that of a device's confirmation, or of a probe that followed a confirmation within 500 ms.
In one run each, 0 instead of 97 of the 300 calls ran again. But `three_times_the_highest_rate_is_served_at_80_percent_after_6_s` then served 48% with seed 7.
The probable reason is that the present reset also ends the confirmations of an overload's backlog, which would otherwise prolong it.

**State.** Open. Release 0.7.0 runs all such copies again.

**Test.** The expected failure `confirmation_hides_no_delay`.
