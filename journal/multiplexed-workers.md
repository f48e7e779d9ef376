# Handlers that wait: many requests in one worker

**Problem.** An independent tester (a model) measured 113 requests/s for a 200 ms lookup on 24 workers, since each request held a process and a slot. The target
was 2,000/s on one worker, which is 400 requests in flight. Sending them is easy. The difficulty is that they now share a crash, while each has only two attempts
and may never run twice at once.

## Slots

| Option | Outcome |
|---|---|
| A worker is one run in one slot, which requests join like a batch | Under steady load that run never ends, so it keeps its slot from other functions for ever. Not built. |
| **Each request is a run, in a pool without a limit** | Chosen. Admission, fairness between callers, work stealing and scaling work unchanged. |

Predicting a wait sorts the ends of all runs, and early claims scan them. With 1,000 runs neither is useful, so a multiplexed function has a closed formula and no early claims.

## Reruns after a crash

| Option | Outcome |
|---|---|
| Rerun together | The request at fault exhausts all others. |
| Charge nobody, and bisect | Neighbours run up to ten times, which breaks the limit of two. |
| The worker publishes which task is running, and only that one reruns alone | A guess: a thread or the kernel's out-of-memory killer can end the process during another's step. |
| Each alone on an ordinary worker | With one worker, 400 reruns take 80 s, and each first waits for the worker to drain while new requests wait too. |
| **Each alone in a temporary worker, eight at a time** | Chosen. New requests do not notice. It costs up to eight more processes for some seconds, so `gpus` is refused. |

Only the last was built. Waiting reruns hold no claim, since a crash of the node would charge their last attempt without a run.

## Stopping one request

Killing the worker for each timeout would turn a database outage into thousands of isolated reruns. Draining it first would take it out of service for up to `max_runtime`
each time. So the first design asked the worker to cancel, and accepted its reply as proof that the work has ended, as it does for any reply.

`Task.cancel` alone is no such proof: `to_thread`, a shielded task and a subprocess all continue. The Python worker therefore recorded them in a context variable, and stayed silent unless all
had ended. Silence fell back to draining and killing. A first version shielded each executor call in order to wait for it. That would also have run calls that the handler had cancelled before they
began, so an abandoned call then counted as unobservable.

**That design broke the run-once promise.** An independent reviewer (a model) awaited `asyncio.wrap_future(pool.submit(work))` on a `ThreadPoolExecutor` whose thread already existed. No hook saw
the work, the reply came at once, and the next run overlapped the first for 1.2 s. A library that owns a thread, or a queue to a batching task, passes work on in the same way. The wrong guess was
that a process can list a request's work. The gap was known, and P4 had been reworded around it instead of the design being changed.

| Option | Outcome |
|---|---|
| Also track `Executor.submit` | Closes one case of an open set. Not built. |
| Wait for the worker's death only after a cancel | The overlap remains after a timeout that is transient, or whose saved error has expired. Not built. |
| **A stopped request ends only when its worker is dead** | Chosen. The node withholds the reply, drains the worker and kills it. The Python worker's task factory, audit hook and executor wrapper are gone, and P4 has its earlier wording. |
| The same, with a replacement that starts during the drain | Not built. Two live processes would share a `NEARFIELD_WORKER_INDEX`, and repeated cancels would need a new limit on the processes beyond `concurrency`. |

The price is the one that the first design avoided: each stop takes a worker out of service for up to `max_runtime`, and a cancel beside a request that runs for over 2 s more gets `unavailable`,
although it takes effect. Throughput under a steady share of timeouts was not measured. The `cancel` line remains, since it ends most work early and its reply says whether the loop was blocked.

A blocked event loop makes the oldest request time out first, and that one is probably innocent. The node can see that its `cancel` line is still in the socket, and then saves no timeout. The same
count shows which requests the worker never read, and those use no attempt. If the loop was blocked only for a while, the worker measures that and marks the timeout as transient.

A mixed run at 600 requests/s on three nodes then showed a gap. While one loop was blocked, its node kept sending it requests, and 499 took over 1 s although two other workers were idle. With the default `max_runtime` they
would have waited for two minutes. Replacing such a worker would never let a handler finish that loads a model on its first call. So it only counts as not ready until it reads again.

## What this does not fix

A batch is one call of the handler, so [one hung member](hung-batch-member.md) is still indistinguishable from the others. The gateway attributes a call to its process, so `calls` is refused.

## Measurements

`benchmarks/scheduling.py multiplexing`: one Python worker, `max_requests_in_flight = 1000`, three nodes. One run of the `dev` profile, on a shared 32-core host at a load average of about 100.

| Offered, per second | Results per second | p50, p99 of results |
|---|---|---|
| 2,500 | 2,491, and no other reply | 212, 255 ms |
| 4,000 | 4,013, and no other reply | 217, 334 ms |
| 7,500 | 4,274, and the rest `busy`. The limit of 1,000 allows 5,000. | 1,355, 1,581 ms |

At 2,000/s with one request that crashes the worker, all 19,956 others got their results. 380 took over 1 s, and the last 10.8 s. The crashing request got `attempts-exhausted`.
