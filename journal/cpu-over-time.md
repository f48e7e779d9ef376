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

## At the port's size

The figures above scale six nodes to 150, and that was wrong for the plans: the workload starts one a second whatever its size. So the whole
port ran for 125 s on one 32-core host, once with plans and once without, and each thread of the compute nodes was sampled every 10 s. The
host was saturated in both runs, so the event loops could not show a small trend.

| Cores in all compute nodes | First 10 s | After 40 s | Last 10 s |
|---|---|---|---|
| `store-read`, with plans; without | 0.00; 0.09 | 0.50; 0.63 | 0.72; 0.80 |
| Its context switches per second | 30; 3,500 | 20,000; 28,000 | 31,000; 34,000 |
| `store-flush` | 1.43; 1.00 | 1.24; 0.80 | 1.10; 0.83 |
| `store-compact` | 0.01 | 0.01 | 0.04 |

So half of the 1.5 cores is the reader threads, with or without plans. A young node has all its outcomes in its write buffers. Later a repeated
request needs a read, which also parks it and wakes the event loop again; we assume that this is most of the other half, and did not measure it.

Part of it was waste. After each read, the channel's receiver yielded four times before it slept. The readers now wait on a condition variable.
Two clusters of six nodes ran at once on a crowded host, with three samples of 5 s and about 750 reads each:

| Reader threads | Channel | Condition variable |
|---|---|---|
| Context switches | 2,778, 2,610, 3,193 | 1,085, 1,078, 986 |
| CPU, ms | 180, 148, 187 | 140, 131, 130 |

The binaries also differed by an hour of unrelated commits. The rest is the price of keeping the event loop off the disk.
