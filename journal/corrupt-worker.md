# A corrupt worker fails requests before it is replaced

**Found by** a developer (a model), in [worker-health.md](worker-health.md). One request corrupts a worker, and its errors for the next 4 to 15
requests are saved.

**Fixed for two causes.** After a `BrokenExecutor`, or a CUDA error that fails every later call, the Python worker exits instead of
replying. The request gets a crash's one rerun, and no other request sees that process. The cost is that an input which always
causes such an error runs twice, and ends as `attempts-exhausted`. The test is
`test_a_worker_exits_after_an_exception_that_every_later_request_would_get`. Its CUDA error is constructed; no GPU was used.

**Tried for the general case.** A prototype replaced a worker after every saved error, which needs no rerun. One run each, on a loaded machine:

| | Now | Prototype |
|---|---|---|
| Valid requests that fail after one corrupts 1 of 6 workers, of 600 | 11 | 0 |
| Requests/s of one worker that loads for 1 s, with 10% bad inputs | 48.7 | 7.6 |

It was not kept. A worker is to load its model once, whatever its inputs, and any device could keep all workers of a function
reloading. With a limit on such restarts, ordinary bad inputs would use it up. It also misses corruption by a request that succeeds.

`error_of_a_corrupt_worker_does_not_outlast_its_replacement` is still expected to fail.
