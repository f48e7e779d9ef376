# A job that broke a kept process pool failed other requests

**Found by** a developer (a model), as a limit of [the earlier fix](handled-broken-executor.md). A handler kept a `ProcessPoolExecutor`, and raised a transient error from its
`BrokenExecutor`. The job was retried without a limit, and each time the worker failed up to 16 other requests.

**Cause.** A transient error kept its worker, whatever its cause showed about the process.

**Fix.**

| The error | The worker |
|---|---|
| Is transient only by inference, as from a `ConnectionError` among its causes | Exits, so the job ends after two runs |
| Is a `TransientError`, and other requests are in flight | Exits. Each reruns alone, so the job cannot fail the others again at every retry. |
| Is a `TransientError` otherwise | Replies with [`unfinished_work`](unfinished-work-after-an-error.md), and is replaced before it gets another request |

A job whose handler always raises `TransientError` is still retried, as the handler has asked.

**Cost.** A handler with a pool for each request loses its worker too, since nothing shows whether the pool outlives the request.

**Tests.** `test_a_request_that_breaks_a_kept_process_pool_fails_no_other`, and a new case of `test_a_worker_exits_after_an_exception_that_every_later_request_would_get`.
