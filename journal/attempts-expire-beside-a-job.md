# A job crashed for ever because its attempts expired

**Found by** an independent tester (a model). With `retention = "5s"` and a worker that loads for 8 s, one submit caused 8 crashes in 70 s.

**Cause.** The count of attempts is in a tombstone, which expired while the rerun waited. Each claim was then the first attempt.

**Fix.** A replica that has a pending job of the request gives an expired tombstone a new date, under the same ballot, and keeps dead holders'
grants. Deletions still apply. For callers that wait without a job, the executor claims the last attempt after its own worker's crash.

**Rejected.** A minimum retention, which a longer wait exceeds. Counting only on the executor, since a job can move at every rerun.

**Cost.** The attempts can outlive their job by one retention, and `delete --older-than` sees their new date.

**Tests.** The model's `pending_job_keeps_its_crashed_attempt_until_that_is_deleted`, and `pending_request_crashes_twice_although_its_attempts_expire`.
