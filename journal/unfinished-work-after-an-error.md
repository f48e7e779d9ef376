# A failed handler's thread overlapped its rerun

**Found by** an independent tester (a model), from a documented limit. An `async def` handler awaited a thread under `asyncio.timeout`, or in `asyncio.gather`
beside a refused connection. The runs of 5 of 5 jobs overlapped.

**Cause.** The node took a transient error for the end of the run, and retried after 1 s.

| Option | Outcome |
|---|---|
| Track each request's threads and tasks | [Failed before](multiplexed-workers.md): work can be passed on in ways that no hook sees. |
| Replace the worker after every transient error | Not built. An outage would restart every worker continuously, and each error would wait for its neighbours. |
| **Replace it unless the whole process is provably idle** | Chosen. It needs no hook, and what the worker cannot attribute counts as the request's. |

**Fix.** After a transient error the worker looks for 0.25 s at its threads, tasks and children. If any may be active, the error has `unfinished_work`, and the node
withholds it until the worker is dead, as after a cancel. That applies to plain and batch handlers too. A thread or task also counts as idle where it waited before the
first request. Without that, one exporter of metrics would replace a worker at every transient error. It misses a consumer that polls its queue, and native threads.

After a saved error only the request's own tasks count. Threads cannot be attributed, and [a replacement after each bad input](corrupt-worker.md) cut a worker's
rate to a sixth. Such a thread must outlast `error_retention` to overlap, which remains a known issue. A prototype applied the check after saved errors
too. One bad input then ended a worker that used `tqdm`, or that started a `QueueListener` in its first request, since each keeps a thread that is not where
any waited before. It was not kept.

A first version kept a reference to its own frame while it read the threads' stacks. That cycle retained a request's parameters, so its result no longer
counted as independent of its batch.

**Cost.** 1,500 calls of 100 ms in 5 s to three workers, in three alternating runs on a busy host. Every healthy call got its result.

| Calls that fail after 100 ms | Replacements | p50, ms: 0.7.0 | Now | p99, ms: 0.7.0 | Now |
|---|---|---|---|---|---|
| All, without a thread (latency of errors) | 0 | 104, 108, 112 | 123, 140, 125 | 177, 202, 139 | 215, 387, 299 |
| 1%, without a thread | 0 | 104, 109, 109 | 112, 113, 140 | 119, 126, 128 | 134, 130, 197 |
| 1%, with a thread of 2 s | 10, 10, 10 | 106, 109, 106 | 111, 114, 112 | 115, 129, 122 | 254, 273, 287 |

The new binary was a test build, and the old one a release. That worker starts in a fraction of a second, and one with a model is out of service for its load.
Each error of an `async def` handler takes 10 ms longer. The first version [replaced idle workers](idle-workers-replaced.md), and [missed some tasks](coroutines-overlapped-rerun.md).

**Tests.** `python/tests/test_worker_unfinished_work.py`, `a_request_that_fails_while_its_thread_continues_ends_only_after_its_worker_is_dead` and
`an_error_with_unfinished_work_in_a_batch_ends_after_the_others_and_their_worker`.
