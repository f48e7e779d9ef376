# A cancel that had already failed killed a later job

An independent tester (a model) paused an edge router, let a `cancel` time out, repeated it through another edge router and
submitted the job again. When the first router resumed, its copy of the cancel killed the new job: 3 of 3 were lost.

A compute node asks whether a cancel's caller still waits. The client libraries offered to answer only for calls, so the edge
router answered for them, and said yes because the connection was open. They now answer for cancels too.

The test is `cancellation_is_confirmed_only_until_it_has_failed`. A cancel takes one more round trip to the device. Clients of
0.5.0 keep the fault. An HTTP client that gives up must close its connection, as HTTP/1.1 requires anyway.
