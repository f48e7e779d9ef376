# `cancel` said "the request has finished" for a queued job

An independent tester (a model) saved 40 errors, moved shards away from the function's only node, reset the errors, and
submitted and cancelled the jobs again. 14 to 21 cancels were refused in each of three runs, and those jobs ran.

A former replica keeps its shard for 10 to 20 minutes, but no reset reaches it, and it reported its stale error as an outcome.
Only a current replica now reports one. That also covers the fence of a cancellation and the state in a lookup, which ask the
same question.

The test is `former_replica_reports_no_local_outcome`. There is no cost in availability or format.
