# With a round trip above 1.5 s, every cancel reported failure

**Found by** an independent tester (a model): at 1.6 and 2 s, 12 of 12 cancels failed although they ended their jobs.

**Cause.** A cancel takes two round trips, and the client allowed 3 s for both. A device with one edge router also replaced its
connection whenever a probe between calls took 1 s, whatever the link's round trip.

**Fix.** The query for the confirmation restarts the 3 s, and the probe's timeout adds the last round trip.

**Tests.** `cancellation_waits_for_two_round_trips_of_two_seconds` and `keeps_its_only_connection_if_every_probe_takes_over_a_second`.

**A regression,** found by a developer (a model) with `job-faults` seeds 2704 and 3860: the confirmation restarted the cancel's
timer on any link, so the notice of a lost reply came late. Reporting it as progress made the routers' notices early instead, in 12
of 15,000 seeds. It now restarts the timer only on a link whose round trip may be 1 s or more.

**A gap in that,** found by an independent tester (a model): over TLS at a round trip of 0.78 s, `nearfield cancel` always failed, since a new
connection's handshakes count too. The limit is now 400 ms. `cancellation_waits_for_its_reply_after_three_round_trips_of_800_ms` shows it.
