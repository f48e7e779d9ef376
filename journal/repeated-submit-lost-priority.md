# A repeated `submit` lost its higher priority

**Found by** an independent tester (a model), from reading the code. Two tests confirmed it: a job submitted with `low` and then with `high`
ran with `low`, after a retry and also from its queue, so that its function's calls inherited `low`.

**Cause.** The submission and the node's job each kept the priority of the first `submit`.

**Fix.** Both keep the highest. The renewal's description carries it to the holders, which sync it before they acknowledge. No format changed.
A holder that is down during the renewal, or runs 0.5.0, may keep the earlier priority.

**Tests.** `submitted_job_keeps_the_priority_of_a_repeated_submit` and `repeated_submit_raises_the_priority_of_a_queued_job`.
