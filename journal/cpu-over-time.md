# Why compute nodes use more CPU after 120 s than after 20 s

At the port's load, compute nodes used 1.5 more cores in 120 s runs than in 20 s runs. That is 50 µs per execution. We suspected
the store's compactions.

A first attempt followed one cluster for 300 s. Its CPU per execution moved between 260 and 480 µs with the load of the shared
host, which hid the effect. So we ran a cluster that was 100 to 165 s into its load at the same time as one that was 2 to 20 s
into it. Both had six compute nodes of release 0.3.0 on tmpfs, under `nearfield bench --rate 2400`. Three pairs for each workload:

| Per execution | Young | Old | Difference |
|---|---|---|---|
| Process CPU, default workload, µs | 317, 334, 350 | 357, 375, 396 | 39, 41, 46 |
| The same with `--longest-plan 100ms` | 319, 316, 346 | 335, 333, 360 | 16, 17, 14 |
| Of that, flushes and compactions | 4.9, 5.3, 5.8 | 7.8, 10.5, 9.7 | 3, 5, 4 |
| Requests answered from storage | 0.12 | 0.17 to 0.19 | |

42 µs is 1.3 cores at the port's rate, which is most of the 1.5.

- About 26 µs come with the long plans. They run for up to 90 s, so the number that are running and reporting progress rises for
  the first 90 s.
- About 11 µs are on the event loop with short plans too. The workload repeats earlier requests, and as its history outgrows the
  routers' content stores, half as many again reach storage.
- About 4 µs are the store's background work.

So the guess was mostly wrong. A 20 s run has not reached the workload's steady state. What does keep growing is compaction,
from 17 µs of store CPU per result and replica at one million results to 23 µs at ten million.
