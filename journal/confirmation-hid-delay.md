# A confirmation made delayed copies seem recent

**Found by** an independent tester (a model). An edge router resumed after a pause, with HTTP callers that still waited and with copies of calls that had been
answered elsewhere. Of 300 answered calls, 279 ran again.

**Cause.** After a confirmation, a hop took the link's latest packet for a prompt one, to recover from a neighbour's stopped clock. That packet was
a [delayed Interest](answered-call-ran-again.md), so the copies behind it had no age.

**Fix.** Only a time of sending replaces the offset: that of a device's confirmation, or of a probe that follows a confirmation within 500 ms.
The latest probe before the confirmation would not do, since the same pause has delayed it.

**Cost.** A compute node adds a probe to its answer to a peer's check. After a router's clock has stopped, its calls need confirmations until a probe
follows one. A cut that delays the confirmation itself still hides the age of the copies behind it.

**Test.** `answer_hides_no_delay`.
