# Two tests raced in their set-up

**Found by** developers (models), on a loaded machine. Neither test's assertions changed.

- `successors_do_not_keep_overtaking_a_request_that_waits_for_a_worker` named a predecessor that the worker had started but the
  runner did not yet know as current, and rightly got "not started": 5 of 600 runs, 60 at a time on four cores. It now waits
  for the previous reply.
- `an_edit_under_up_keeps_the_accepted_jobs_of_the_previous_version` submits a job that always fails transiently. If the run
  ends before the job is accepted, `submit` gets that retryable error. It now repeats the `submit`, as a device would.
