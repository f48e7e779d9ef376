# A cancel's timeout was extended on a fast link

**Found by** a developer (a model), with one of 3,000 seeds of the simulator's `uploads`: a cancel got its reply after 3.49 s, with
no failure notice at 3 s.

**Cause.** The query for a cancel's confirmation restarts its timeout [if the round trip may be long](cancel-with-long-round-trip.md).
Any unanswered probe counted as that, even one that had just been sent.

**Fix.** A probe counts only after 400 ms without a reply.

**Still open.** That seed had another trigger: the device's link delivered nothing for 3 s, and then a probe reply just before the
query. At that moment the device cannot tell the outage from a link that has become slow, where it needs the extension. The failure
notice can then come up to 6 s after the cancel's start.

**Tests.** `probe_in_flight_on_a_fast_link_does_not_delay_the_failure_of_a_cancellation`.
`outage_of_a_fast_link_does_not_delay_the_failure_of_a_cancellation` passes since a prompt probe reply ends the extension.
`two_outages_of_a_fast_link_do_not_delay_the_failure_of_a_cancellation`, where that reply never comes, is expected to fail.

**A later sweep** of 5,000 seeds of `uploads` had two failures. One was that case, with a notice after 4.2 s. The other was reported as an early notice,
but came 3.0 s after the run's last progress. One report had taken 269 ms to reach its device, which the check's tolerance did not include.
