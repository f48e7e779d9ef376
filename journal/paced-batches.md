# Pacing the starts of batches

**Problem.** A free worker started at once. So the first few requests of a burst took all workers within a few milliseconds, and the rest waited for
most of a run. The workers then ended together, and stayed in step. An independent reviewer (a model) prototyped a fix: once batches have 1.5
requests on average, start a partial batch no earlier than runtime ÷ workers after the last start.

## A queueing model

The host was too busy to show a few milliseconds, so I first compared rules in a model of one function on one node, with the node's own runtime
estimator, timers up to 1 ms late and 30,000 requests. A *portal* sends 1 to 39 requests within 50 ms, and a *sharp* burst within 5 ms. p50 and p99 in ms:

| Runtime of n requests; workers; traffic | Immediate | Prototype | Always runtime ÷ workers | **Fixed cost ÷ workers** | Midway to the next end |
|---|---|---|---|---|---|
| 20; 8; Poisson, 50/s | 20.8, 21.3 | 20.8, 21.3 | 20.9, 23.8 | 20.8, 21.3 | 20.8, 21.3 |
| 20; 8; portals, 300/s | 21.4, 32.5 | 22.0, 29.4 | 22.1, 24.2 | 22.0, 24.1 | 21.8, 25.6 |
| 20; 8; portals, 1,800/s | 22.3, 30.7 | 22.2, 24.1 | 22.2, 24.0 | 22.2, 24.0 | 22.1, 24.3 |
| 20; 8; sharp, 300/s | 31.4, 40.6 | 22.4, 24.3 | 22.4, 24.2 | 22.4, 24.2 | 22.3, 28.6 |
| 20; 2; portals, 300/s | 27.3, 39.9 | 26.2, 31.7 | 26.2, 31.7 | 26.1, 31.6 | 26.2, 31.7 |
| 15 + 0.5n; 8; portals, 1,800/s | 22.8, 48.9 | 20.2, 29.0 | 20.2, 27.3 | 19.9, 31.9 | 20.3, 31.2 |
| 15 + 0.5n; 2; Poisson, 1,800/s | 41.1, 62.6 | 40.1, 59.1 | 40.0, 57.7 | 44.0, 66.7 | 46.0, 70.3 |
| 0.2 + 5n; 8; Poisson, 1,200/s | 5.7, 39.6 | **17.8, 58.1** | 18.2, 57.6 | 5.7, 42.4 | 5.7, 41.2 |
| 0.2 + 5n; 8; portals, 1,200/s | 22.8, 280 | **64.9, 455** | 64.6, 474 | 22.8, 262 | 22.9, 258 |

The prototype triples the median of a model on a CPU, whose batches save nothing: an idle worker makes batches larger, which makes the
interval longer. Its threshold also misses the start of each burst at a low rate. So the interval is the estimator's intercept, the runtime of an empty batch.
That needs no threshold, since the estimator assumes an intercept of zero until it has seen batches of different sizes. It loses 7% in one row,
where larger batches and larger runtimes are hard to tell apart.

A first version could make a request miss a tight deadline, because work that is admitted for an idle worker is exempt from its deadline. Pacing now
looks at the real one.

## On a cluster

`benchmarks/dense.py --seconds 6`, the frame mix with four functions on three nodes of one 32-core guest, in three alternating runs. Crops, in ms. The host
stole CPU time in most rounds, and the last figure of the first row and of the third, and the middle one of the second, are from rounds without that.

| First-seen/s per node; workers | Queue p99: immediate | Prototype | Kept | Total p99: immediate | Prototype | Kept |
|---|---|---|---|---|---|---|
| 300; 8 | 4.5, 3.9, 3.8 | 3.2, 3.5, 3.0 | 3.6, 2.8, 2.9 | 36.9, 33.4, 33.8 | 35.6, 32.9, 33.3 | 70.4, 43.7, 33.9 |
| 1,875; 8 | 6.2, 4.6, 4.9 | 4.4, 3.5, 3.5 | 3.8, 3.0, 4.1 | 64.5, 36.6, 41.0 | 51.7, 39.3, 41.9 | 45.8, 36.0, 47.0 |
| 1,875; 2 | 63.7, 16.3, 17.7 | | 42.3, 13.2, 11.0 | ∞, 51.8, 47.5 | | ∞, 63.2, 42.1 |

In the quiet rounds pacing takes 0.9 to 1.6 ms off the queue's p99 with eight workers and 6.7 ms with two, and adds up to 0.7 ms to its median.
With eight workers the total does not show it, since other stages vary more. The gain is smaller than the model's, because each portal's images are spread over three nodes and
four functions. In the round with ∞ the host stole 286 CPU seconds in 50 s, and the checker counted 19 and 44 violations whose kind the script did not keep.
Later runs on a host that was short of CPU time had similar counts, of late replies.

## Sending more ahead to a batch worker

Writing the next batch early would fix its members early, and a batch grows while it waits. At the target's load no batch of 128 is full, so
that cannot raise throughput, and I did not build it. What can go ahead is the bytes. A prototype copied each frame into the function's
[shared memory](worker-shared-memory.md) when its claim was granted, so that the batch's start had only crops to copy. Three alternating runs at 1,875 first-seen requests a second per
node, on a quiet guest, for crops:

| Functions; workers | | Run beyond its 20 ms, p50 | Total p50, ms | Total p99, ms | Event loop, µs |
|---|---|---|---|---|---|
| 4; 2 | At the start | 1.08, 1.01, 1.05 | 31.7, 31.2, 31.4 | 51.6, 41.9, 42.9 | 314, 310, 309 |
| | At the grant | 0.92, 0.89, 0.85 | 31.2, 30.8, 30.9 | 40.4, 42.6, 40.8 | 323, 318, 319 |
| 1; 1 | At the start | 3.44, 3.42, 3.15 | 42.4, 42.2, 41.5 | 63.5, 63.1, 59.4 | 266, 266, 260 |
| | At the grant | 2.11, 2.15, 2.11 | 40.0, 40.1, 39.8 | 57.0, 57.9, 60.8 | 270, 266, 268 |

It gains 0.5 ms with two workers and 2 ms with one, for up to 3% more of the event loop, which is what limits a node. It also needs a lifetime for copies whose jobs
never start. It was not kept, and is worth another look for a node that has one worker.

I also tried copying a batch of 2 MiB or more with up to four threads. On a busy host, with one worker at 1,500/s, the run took 4.3, 4.0 and 4.0 ms beyond its work
against 3.5, 3.5 and 3.4, probably because the batch waits for its slowest thread. It was not measured on a quiet host, and not kept.
