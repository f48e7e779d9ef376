# A queued call got no notice of a stalled run

**Found by** an independent tester (a model). A call waited in one node's queue while another node started the request and was
paused. In 8 of 12 trials the caller had no notice by its 10 s deadline.

**Cause.** A queued job reported progress at every sweep, and a replica that had seen no claim repeated no lookup. A short function's
claim omits one replica, which therefore never learned of the run.

**Fix.** Replicas repeat the lookups of queued jobs like other nodes, and a job's progress is dated from its last lookup that found
nothing. A lookup once a second was the alternative, but reports would then be older than a hand-off's 750 ms timeout.

**Cost.** Up to 512 lookups a second per node, for jobs that have queued for over 250 ms. A queued job's progress is 0.25 to 1.5 s
old, so its callers time out that much sooner when its node pauses. The simulator's load tests pass unchanged; nothing else was measured.

**Long queues.** With over 768 queued jobs on one node, each was looked up less often than every 1.5 s, so the notice was late by
another 250 ms per 128 jobs. A job with a caller is now looked up once its last lookup is 1.25 s old, beyond that limit. It costs up to
0.8 lookups a second for each caller that has waited so long, beside its four progress reports. Submitted jobs without a caller add none.

**Tests:** `queued_job_reports_no_advance_after_another_node_has_started_it` and
`job_in_a_long_queue_reports_no_advance_after_another_node_has_started_it`.
