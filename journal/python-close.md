# `close()` did not wait

**Found by** an independent tester (a model). The Python clients' `close()` returned at once with a call pending, although the manual says
that it waits. `asyncio.run` then cancelled the call's task.

**Cause.** It only dropped the reference to the native client. Nothing counted the calls.

**Fix.** Each process's client registers its calls. `Client.close` waits for them, unless its own thread is inside one, where waiting would
deadlock. `AsyncClient.close` returns an awaitable instead of becoming a coroutine, so code that does not await it still closes the client.

**Cost.** Leaving a `with` block now lasts until other threads' or tasks' calls end. The bookkeeping was not timed.

**Tests.** `test_close_waits_for_the_calls_of_other_threads` and `test_async_close_waits_for_the_calls_of_other_tasks` fail on 0.5.0.
