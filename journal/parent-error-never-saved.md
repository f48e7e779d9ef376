# Some parents' own errors were never saved

**Found by** an independent tester (a model), before the release. A parent left an event stream after its `result` event and raised
an error. 15 of 15 calls were `unavailable`, and a job ran 15 times in 40 s.

**Cause.** An unread byte counted as [a client's timeout](call-timeout-saved.md), and the body's terminator came in a later write. A client
that reads only the status, or opens a spare connection, likewise looked as if it timed out in every run.

**Fix.** The terminator shares the last event's write. For the other clients, a node counts a request's runs that show either sign after
the same number of calls, and saves the third one's error. A rerun gets saved outcomes at once, so it does not time out there again.

**Rejected.** Trusting every fast reply, since a client's timer may be short or nearly over.

**Cost.** Those other clients need three runs on one node for each real error. A private timer that is too short even for a handshake or
a saved result can be saved at its third expiry. The counts take at most about 4 MiB. Speed was not measured.

**Tests.** `an_event_streams_terminator_arrives_with_its_last_event` and `an_error_is_saved_at_the_third_run_…` in
`crates/nearfield-worker/tests/gateway`.
