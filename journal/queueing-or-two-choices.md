# Queueing at the replica, or the better of two nodes

Release 0.4.0 searched for a free slot with the image. Queueing at the replica ends that search, but a request may then wait
beside an idle node. The usual answer is two-choice selection. `work-stealing.md` has an abstract model of it; this entry runs the
real state machines.

## Method

`nearfield-sim balance --node-count 24 --utilization 0.8`, one seed, 20,000 to 96,000 distinct requests per cell, on the code just
after work stealing landed. An uncommitted patch selected the policy:

| Policy | The edge router sends a new request to | Hand-offs |
|---|---|---|
| Replica | Its in-zone replica | Off |
| Two, 2 ms | The one of two nodes of its zone, drawn by the request's digest, that has fewer jobs. Every router reads all counts every 2 ms, at no cost. | Off |
| Two, 100 ms | The same, every 100 ms. A real edge router hears from a node every 330 ms. | Off |
| Two + pull | As "Two, 2 ms" | On |
| Replica + pull | Its replica, within the node's share. This is what was built. | On |

Each cell is the p99 in milliseconds beyond the function's runtime, of which about 20 are links and syncs. The share of requests
without a result follows in brackets, and those requests are not in the p99. "Heavy tail" is 5 or 20 ms, with 5% of 200 ms and
1% of 2 s. "Spread" is 5, 20, 100, 500 and 2,000 ms, equally often. "Batches" is one worker that takes up to four requests in 20 ms.

## Results

| Even zones | Workers | Replica | Two, 2 ms | Two, 100 ms | Two + pull | Replica + pull | Hand-offs per request in the last two |
|---|---|---|---|---|---|---|---|
| 20 ms | 2 | 107 (0.3%) | 47 | 120 (0.17%) | 43 | 44 | 0.09; 0.17 |
| 20 ms | 8 | 40 | 32 | 96 (0.083%) | 32 | 34 | 0.00; 0.01 |
| 20 ms | 32 | 27 | 27 | 82 | 27 | 26 | 0.00; 0.00 |
| Heavy tail | 2 | 1,780 (20%) | 1,460 (4.4%) | 1,610 (3.3%) | 111 | 120 (0.025%) | 0.38; 0.49 |
| Heavy tail | 8 | 244 (3.3%) | 68 (0.026%) | 170 (0.23%) | 40 | 45 | 0.04; 0.12 |
| Heavy tail | 32 | 62 (0.3%) | 27 | 65 (0.15%) | 27 | 31 | 0.00; 0.01 |
| Spread | 2 | 4,140 (11%) | 2,410 (0.45%) | 2,470 (0.41%) | 398 | 395 | 0.61; 0.72 |
| Spread | 8 | 2,080 (1.7%) | 427 | 480 | 74 | 81 | 0.16; 0.39 |
| Spread | 32 | 505 (0.012%) | 24 | 48 | 24 | 32 | 0.00; 0.07 |
| Batches | 1 | 78 | 50 | 116 | 51 | 51 | 0.27; 0.31 |

| Zones at 45%, 33% and 22% | Workers | Replica | Two, 2 ms | Two, 100 ms | Two + pull | Replica + pull | Hand-offs per request in the last two |
|---|---|---|---|---|---|---|---|
| 20 ms | 8 | 154 (2.7%) | 155 (2.5%) | 154 (2.9%) | 40 | 38 | 0.06; 0.08 |
| Heavy tail | 8 | 318 (7.2%) | 229 (4.5%) | 310 (5.3%) | 53 | 53 | 0.16; 0.21 |
| Spread | 8 | 2,240 (9.7%) | 1,810 (5.4%) | 2,040 (5.3%) | 92 | 93 | 0.38; 0.51 |
| Batches | 1 | 821 (0.062%) | 825 (0.062%) | 757 (0.089%) | 54 | 53 | 0.37; 0.39 |

## Conclusions

- **Neither choice is enough without hand-offs.** With two workers and varied runtimes, even exact counts leave a p99 of 1.5 to 2.4 s,
  because a count does not say that a 2 s run has just begun. With uneven zones every policy without hand-offs loses requests.
- **Two choices need counts that routers do not have.** At 100 ms they are worse than the plain replica for 20 ms runs, since all
  routers pick the same nodes.
- **With hand-offs, exact two-choice selection gains at most 10 ms of p99**, and usually under 5. It moves fewer requests afterwards,
  but most executors are then no replica, so a 20 ms request costs 25 frames instead of 17, before any report is counted.

So a request goes to its replica, and idle workers pull. What remains is two workers with widely spread runtimes: a p99 of
0.4 s under both policies. Two in five of those runs last 0.5 s or more, and the cluster has only 48 workers.

My first tables showed thousands of failures in even zones. The devices had started before their zones could serve, and had settled in
other zones.
