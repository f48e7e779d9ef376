# Giving a worker its next request early

Saturated Python workers of a 5 ms function were 86% to 93% busy, depending on the host's load. Between two requests the worker's
reply woke the node, the node ended the run and wrote the next request, and that write woke the worker. The goal was 97%.

## The design

The obstacle was that an early request is bound to one worker. If the current run turns out slow or crashes, the next request must
not wait behind it or lose an attempt. But the node already keeps a duplicate of the worker's end of the socket, so it can read the
request back. The kernel serializes reads of a Unix socket. Either the node gets every byte, and the request provably never started,
or the worker has begun, and the node resends the rest at its turn.

| Question | Answer | Rejected |
|---|---|---|
| Who gets early requests | Workers that declare `pipeline` | All: protocol 1 promises one request at a time, and an event-driven worker would run two |
| When to write | Once the worker has read the current request. A peek on its end shows that, and waits for a read in progress. | `FIONREAD`, which is zero while a read that has emptied the socket may still take more. A buffered reader would then hold two requests. |
| Which jobs | Granted first attempts, with at least one waiting job for each run, behind a run of up to 25 ms that is about to end, and never ahead of a higher priority or another function's share | Whenever a job waits: at moderate load another worker would often be free sooner |
| A late predecessor | The request is taken back when its grant would have expired, and queues again | |
| One queue that all workers read | | It needs no binding, but the node would not know which worker has a request until that worker says so, and a crash in between could not be attributed |

Batches are not sent early: their gap was 1.1 ms of 22, and a batch grows while it waits. Neither are the requests of a function with
`calls`, whose gateway must know which request a worker is running.

A first version let successors overtake a request that waited in the pool for a worker's replacement, for as long as the backlog
lasted. They now go behind it.

## Each change alone

`benchmarks/scheduling`'s sleeping function on six compute nodes, in a release build. Four variants ran at once, each on its own eight
cores of a quiet 32-vCPU host, in random positions, with data on tmpfs. Ranges are of five runs. A sixth had CPU steal, and is in
brackets. The worker's figures are per request, and include its one sleep.

| 5 ms, one worker per node, three times the capacity | Utilization, % | Worker CPU, µs | Worker's context switches |
|---|---|---|---|
| Successors switched off | 92.8–93.3 (91.8) | 151–165 (199) | 3.0 |
| The worker waits in `poll` | 92.8–93.4 (91.7) | 137–165 (194) | 2.5 |
| And the node holds the successor, and writes it on the reply | 93.8–94.2 (93.0) | 148–162 (191) | 2.5 |
| And the successor waits in the socket | 96.1–96.5 (96.1) | 123–141 (171) | 1.7 |

| 1.1 times the capacity | Before | After |
|---|---|---|
| 5 ms, one worker per node | 93.5–94.2 (93.0) | 95.3–95.8 (94.8) |
| 20 ms, eight workers per node | 97.8–98.0 (97.7) | 98.8–99.0 (98.9) |

The node's CPU for a result was 5% to 10% lower in the first table, probably in part because each result came with fewer refusals, and its
context switches fell by 0.7. p99 did not change beyond its noise. On a host with a load average of 115 to 185, two alternating runs
gave 82% and 83% before, 86% and 89% with the successor held in the node, and 92% and 93% with it in the socket.

A blocked `read` wakes when the peer reads, because both directions share one wait queue, while `poll` filters by event. That is the
half switch of the second row. Its CPU gain is within the noise here.

**97% was missed by half a point or more.** The guess was that many successors came late, but the next request was already in the socket
995 times in 1,000. What remains is Python's own work with cold caches, and the node preempting the worker that has just woken it.
Timed after a 5 ms sleep on the loaded host, with 15 µs for an empty call:

| Step | µs | Tried |
|---|---|---|
| Encoding a two-field result | 102 | 64 with `json.encoder.c_make_encoder`, which is not public API, so not kept. 92 without the check for cycles. |
| Parsing the request's line | 89 | 59 with `raw_decode`, which is kept |
| Building the `Request` | 49 | |

In the node, a request's header is now one buffer instead of a string for each part. That was not measured. The watchdog's timer costs no
wake-up for a run under 200 ms.

A check of 20,000 requests with runtimes of 0 to 300 ms, blobs of up to 700 kB, 38 crashing inputs and recycled workers had no wrong
result. Each of the 17,686 accepted requests ran once and each crashing one twice, and the metric of started executions agreed exactly.

## Shared memory for blobs

A prototype of the transfer alone, with Python on both sides: the sender copies the blobs into a shared mapping and sends only the line,
and the worker copies them into `bytes`, which the API promises. CPU per request in µs, in the same six runs:

| Blobs | Socket: sender; worker | Shared memory: sender; worker |
|---|---|---|
| Four of 16 KiB | 56–72; 37–50 | 52–60; 28–35 |
| One of 2 MB | 265–364; 287–390 | 143–254; 127–266 |

For the image request it saves 4 to 13 µs in the node, about 1% of its 1,060, and 8 to 16 in the worker. For 2 MB it saves about 0.25 ms,
on a request that is also hashed and encrypted on two links. It would need a second transport in every worker library, and a mapping
sized for each worker's largest request. It was not kept.
