# Shedding new work at the edge

## Problem

Slots and queues bound what a compute node has read. They do nothing when the routers, the links or the nodes' event loops are the
bottleneck. With images attached to Interests this became worse than in 0.3.0, because every request now delivers its bytes
whether or not anyone can use them. On an 8-core virtual machine, 8,000 image requests a second gave 4% results.

The collapse fed itself. Backlogs in sockets delayed probes, so devices left healthy edge routers and resent every pending call.
The resent calls had no attachments, so executors fell back to lookups, elections and pulls.

## Design

An edge router limits the rate of new work with a token bucket, set just under its measured rate of results while a backlog
lasts. Cache hits and merges need no token. A shed request still goes to its replica, without inputs, for a saved result or a
running job. The client offers its inputs after a busy reply or behind its own backlog, so a refusal precedes the upload.

| Signal considered | Verdict |
|---|---|
| Busy replies from executors | No. One saturated function would throttle the others, and the scheduler knows deadlines. |
| CPU share of the router | No. On shared cores a starved router has a low share. |
| The event loop has not slept | Yes, after 250 ms and above 500 requests/s, since a large transfer also keeps it awake. |
| Time on the links alone | Tried first, and the cluster still collapsed. The likely cause is that a node reads faster than it finishes, which leaves the backlog in claims and stores. |
| Time outside upload, queue and run, above its recent minimum | Yes. The minimum keeps a slow disk or a long link from counting. |
| A lookup on a quorum for each shed request | No. At three times capacity those would cost more than the admitted work. |

## Measurements

Results per second of the image request with TLS, half distinct, with a 2 s deadline. Cluster and generator share one 8-core virtual
machine; one step of 4 s at each rate, in this order.

| Offered | Edge sheds | Client also offers behind a backlog and on resends, with four threads instead of two |
|---|---|---|
| 8,000 | 7,326 | 7,495 |
| 10,000 | 3,355, and 58% deadline failures | 7,815, 8,035 |
| 13,000 | 9,563 | 7,637 |
| 24,000 | 2,423, and 87% deadline failures | 5,926 |

Shedding alone was bistable: a backlog inside the client is invisible to the edge. The client's changes were made together, so their
separate gains are unknown. With them, every other reply was busy. At 24,000 a second the generator, which creates and hashes
every image, takes a growing share of the same eight cores.

The first version also reset its count in any period without a result, and a deep backlog has many of those.

A threshold of 50 ms shed load that larger batches would have absorbed, so it is now 100 ms. The price is paid by short deadlines:
at 10,000 a second with a 250 ms deadline, 80% were results, 16% busy and 3% late. Release 0.3.0 gave 35% results and no busy.

With the final thresholds, in steps of 5 s: 7,000 offered gave 6,990 results a second, 8,000 gave 5,768, 10,400 gave 5,233 and 24,000
gave 4,271, with no failure. That is 75% of the highest rate at 1.5 times, and 61% at 3.4 times, short of the goal of 85%. The cores
were busy throughout: at 10,400 the generator took 2.4 of the eight, and the servers 4.1. A generator on its own machine was not tried.
