# Workers that follow demand

## Problem

Every node kept `concurrency` workers of every function loaded. An independent tester (a model) ran ten functions on three nodes of
eight slots. With one worker each, the function in demand got 75% `busy` while 21 of 24 slots were idle. With eight, 240 models stayed loaded.
The target was 60 functions whose ranking changes, with 99.9% results and a quarter of the fixed pools' memory.

## Who decides

| Option | Outcome |
|---|---|
| The pool starts a worker when a batch finds none, as versions on standby do | Not built. The request holds its claim during the load, so no other node can run it, and a crash of the loading node costs an attempt. |
| Each node looks only at its own queue | Built, as the chosen design without peers. Routers spread a burst by its parameters, so every node loads the model. |
| Routers send a function without workers to one node | Not built. A zone router knows only its zone, so each zone would load it, and routers do not know runtimes or free slots. |
| A node hands its requests to a node that is loading | Not built. Their inputs travel before any worker is free, and a failed load sends them on again. It also says nothing about when a second node should start. |
| The controllers plan | Not built. A load would then need a leader and a commit. |
| **A node with a backlog asks its peers, and plans for all** | Chosen. The plan is a pure function of the answers, and gives absolute counts, so concurrent plans agree and a lost message costs 250 ms. Requests stay queued, and work stealing moves them as it always has. |

Routers needed one change. A node without workers first looked like one that cannot serve, but a zone of such nodes would then have told
devices that it is not ready. So it reports a value of its own, and loses its share only to a node of its zone that has a worker.

## Measurements

`benchmarks/worker_pools.py`: 60 functions on three nodes, `concurrency = 4`, 240 requests/s of 50 ms by Zipf's law, and models that load in 2 s.
The deadline is 10 s and `idle_timeout` 10 s. The first phase starts with only `min_workers` loaded.

These runs had four phases of 10 s, models of 8 MiB and a `dev` build, on a busy 32-core host. The variants of one round ran side by side, and the last row's
six runs did so later. No quiet machine has repeated them.

| Pools | Results of about 9,600 | Workers' private memory in GiB: mean; peak | p99 after the first phase |
|---|---|---|---|
| Fixed, three runs | All | 15.2; 15.2 | 76 to 106 ms |
| `min_workers = 1`, three runs | All | 3.9 to 4.0; 4.0 | 1.8 to 2.8 s |
| `min_workers = 0`, three runs before the last change of admission below | 99.61%, 99.95%, 99.98% | 2.1 to 2.6; 3.1 | 3.0 to 3.6 s |
| `min_workers = 0`, six runs | All | 1.8 to 2.1; 2.5 | 3.5 to 4.0 s |

The price is the tail: a function that jumps to the top of the ranking waits for one load, and then for its backlog.

Each part by itself, with `min_workers = 0` and three phases of 10 s. These are single runs on a host with a load average of 250, so only large differences count:

| Variant | `busy` of about 7,150 | Mean workers | p99 after the first phase | Workers for 20 requests/s of one function on six nodes |
|---|---|---|---|---|
| Chosen, before the last change of admission | 0 | 112 | 3.6 s | 2 |
| Each node decides alone | 42 | 141 | 1.5 s | 6 |
| The queue's limit and predicted wait apply during a load | 697 | 91 | over 1% failed | |
| They apply again as soon as no worker can be added | 0, and 45 in an earlier run | 104 | 3.9 s | |

Deciding alone has the better tail, because a function that becomes popular already has a worker on more nodes. `min_workers = 1` buys
that for those who want it, so it needs no switch.

The 45 refusals were a wrong guess: that the exception could end with the growth. The requests of the last two seconds were still queued
then, beyond the limit, and had eight seconds left. So the limit returns four horizons later.

The second wrong guess was that the predicted wait could apply at once. After a cold start all 60 backlogs share the slots, so a popular function's share is one slot, and
the prediction ignores that the others will soon be done. A few such refusals then closed the edge router's window, which refused more: 68 of 7,136 in the worst of five runs.
Now both return together. In an overload that follows a growth, requests therefore fail near their deadlines, not at once, for four horizons.

Five clusters that were started together without CPU priority, on a host with a load average of 170, lost their replicas' quorums and nearly all requests. The
same five with priority did not. Fixed pools were not tried under that starvation.

## How many

One worker for each queued request would start `concurrency` workers on every node for a burst that one finishes in a fraction of a load. Doubling
would take several loads to meet a large rise. The plan uses the request rate instead, which includes refused requests, and averages it over the
duration of a load. A burst then counts only as much as it would outlast the load. A short function that has never run has no runtime, so its first burst takes
two loads. That sets the first phase's p99.

The formula cannot see a hung run, a function that calls itself, or a peer whose slots other functions keep. One rule covers them all: a queue that has not
moved for 1 s while nothing was starting gets one more worker.

## Which worker stops

A timer for each worker would never expire: the longest idle worker gets the next request, so that their error rates are comparable. Giving it to the most
recently used one would end that comparison. The pool instead records when it last had *n* workers busy together, which stops the same number.

A GPU's free memory would need the vendor's library. A failed start stands in for it, once for each series of failures, so that a broken version does not
keep unloading the others.

## Left open

A function that was popular on all nodes keeps one worker on each for as long as each gets a request within `idle_timeout`.
