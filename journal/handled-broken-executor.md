# A `TransientError` raised from a `BrokenExecutor` became `attempts-exhausted`

**Found by** an independent tester (a model). A handler ran a decoder in a process pool per request, caught the pool's failure
and raised `TransientError` from it. The request failed permanently.

**Cause.** [The exit of a corrupt worker](corrupt-worker.md) examined every cause of an exception, even of a transient one.

**Fix.** A transient error is sent as a reply. It is marked as a local fault, so a worker that keeps a broken pool is still replaced.

**Unchanged.** Any other exception raised from a `BrokenExecutor`, and a CUDA error that a subprocess returns, still count as a
crash. The worker cannot tell whether the pool outlives the request, and if it does, errors of valid requests would be saved.
`raise ... from None` saves the handler's own error.

**Test.** `test_a_transient_error_that_was_raised_from_a_broken_executor_is_answered`.
