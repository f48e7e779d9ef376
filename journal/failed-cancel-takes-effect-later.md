# A cancel that had already failed killed a later job

An independent tester (a model) paused an edge router, let a `cancel` time out, repeated it through another edge router and
submitted the job again. When the first router resumed, its copy of the cancel killed the new job: 3 of 3 were lost.

A compute node asks whether a cancel's caller still waits. The client libraries offered to answer only for calls, so the edge
router answered for them, and said yes because the connection was open. They now answer for cancels too.

A reviewing tester (a model) then found that no device with a round trip above 300 ms could cancel, because the round had the
timeout of a link between nodes. It is now 2.5 s, within the routers' 3 s; `device_with_a_round_trip_of_two_seconds_can_cancel`
shows it. A device whose link is queued for longer gets `unavailable`, which is better than a lost job.

The first test is `cancellation_is_confirmed_only_until_it_has_failed`. A cancel takes one more round trip to the device. Clients of
0.5.0 keep the fault. An HTTP client that gives up must close its connection, as HTTP/1.1 requires anyway.
