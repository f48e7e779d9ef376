# Workers that die, stop or keep failing

In 0.3.0 every worker fault was the request's saved outcome. An OOM kill failed a healthy request for good, workers that
exited cleanly between requests failed 25 of 980, and one corrupt worker of six failed 400 of 600, because a worker that
fails at once is free most often.

## Did the worker read the request?

A request may run again without using an attempt only if the function provably never saw it.

| Option | Outcome |
|---|---|
| An acknowledgement from the worker | Protocol 1 workers send none, and it costs a write and a wake-up for each request. |
| `ECONNRESET`, which a Unix socket reports if its peer closed with unread data | Rejected: it also follows a worker that read the header, started, and died before the blobs. |
| The node keeps a duplicate of the worker's end, and compares `FIONREAD` with what it wrote | Chosen. It is exact, works with any worker, and costs nothing until one dies. |

The duplicate hides the worker's exit from the socket, so the end of the output pipe now shuts the socket down.

## Stopped processes

`progress = "automatic"` meant "has not exited", so a stopped worker kept its callers waiting for `max_runtime`. A
heartbeat thread in the worker would need a protocol change, and would go silent whenever native code holds Python's lock.
CPU time says nothing about a worker that waits for a GPU. The node instead reads the state of each of the function's
processes and of their cgroup freezers, every 200 ms, which a 20 ms request never reaches. A deadlock still looks like a
wait; only `progress = "reported"` finds it. For the same reason the heartbeat for solvers is a duration in the progress
message, which the node counts down, and not a thread.

## A worker that keeps failing

The node cannot tell a corrupt worker from bad inputs by one error.

| Option | Outcome |
|---|---|
| Replace after N consecutive errors | A device that sends bad inputs restarts every worker every N requests, and each restart loads a model. |
| Compare with the node's other workers | Right when there are some, but the default `concurrency` is 1, and one input can corrupt all of them. |
| Rerun a failed request on a peer to compare | Breaks run-once. |
| Both rules, and a cooldown that only a successful replacement lifts | Chosen. |

A worker is replaced when its decayed error rate is at least 40% and eight times its peers', or after 16 consecutive saved
errors. Transient errors count only against peers, since a database outage fails every worker. Idle workers are used in
turn so that their rates are comparable. The cooldown doubles from 30 s to 10 minutes, and ends when a replacement's first
four requests succeed.

| Case | Result |
|---|---|
| One corrupt worker of six, 600 requests on a cluster | 12 fail, against 400 |
| Ten minutes of only bad inputs, eight workers (unit test) | 5 restarts |
| 1% to 50% errors on every worker, 100,000 requests (unit test) | at most 3 restarts |

The errors from before the replacement stay saved, as run-once requires; `nearfield reset` clears them.

## Recycling

A node that withdrew a version whenever its only worker was being replaced would fail requests at each
`max_requests_per_worker`. Starting the successor first needs twice the GPU memory. A worker whose last start took under 2 s
therefore counts as `restarting`, and requests wait for it. Slower ones leave service, and the first of each gets a random
limit between half and all of the setting, so that equally loaded workers do not reload together.

## Model loads and threads

24 loads of 1 s on two cores all missed a 5 s `startup_timeout`, again and again. A node now runs as many loads as half its
cores, and all 24 finish with 24 starts. A plain semaphore would serialize loads that only wait, and let one hung load block
every function for two minutes, so a load gives up its permit once none of its threads has been runnable or in disk wait for
150 ms. Pacing also replaced the fixed 150 ms delay before the first start.

NumPy workers on two cores gave 7 results/s with a BLAS thread per core. With `OMP_NUM_THREADS` set to the cores per slot
they give 114/s, against 111/s with the variable set by hand.
