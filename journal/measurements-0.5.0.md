# Every figure measured on the way to release 0.5.0

These runs were made on development builds after 0.4.0. [Performance](../docs/performance.md) keeps the current headline
figures. This entry has the rest: single runs, smaller clusters, component benchmarks and builds that were not kept.

The unit is **the image request**: four fresh 16 KiB chunks, a 20 ms function in a worker process, TLS on every link, and default
settings. Half of all requests are first-seen, and only those count towards a latency. Every run checks every answer against the
image's bytes. Times are in milliseconds.

All machines are AMD EPYC virtual machines on shared hosts, so speed varies between machines and between runs. Between machines,
traffic passes through user-space tunnels and a round trip takes about 3 ms, far longer than on a LAN. The **floor** is four bare
TCP round trips, two of them carrying the image, and two disk syncs, sampled during the same run without any Nearfield code.

## The full port

150 compute machines have two cores and eight workers each. There are 402 edge routers on 66 more machines, and 30,000 devices on 36.
Each load machine sends its [part](../docs/reference/bench.md#several-load-machines) of:

```sh
nearfield bench --config cluster.toml --workload port-images --devices 30000 --rate 60000 --duration 157s
```

This is one run of 9.4 million requests. No answer was wrong or late. Two got only the client library's timeout, which `bench` counts as
a missing reply. Ten of 157 plans got `progress-timeout`.

| Situation | p99 | Image requests without a result |
|---|---|---|
| The first 4 s of a new cluster | 131 to 334 | None |
| Steady; the p50 was 36 | 87, and later 74; the floor had 49 and 41 | None |
| A compute machine falls silent: the worst second; afterwards | 102; 85 | None |
| A router machine does | 134; 78 | None |
| The controller leader is paused for 6 s: the worst second; all six | 132; 102 | None |
| A zone is cut off, twice: the second of the cut | 574; over 1% failed | 57; 578 |
| The rest of each cut | 345; 278 | 0.017%; 0.013% |
| **The zone returns** | Over 1% failed | **12% for 9 s; 11% for 6 s**, and 42% and 30% in the worst second |

Compute nodes used 41 cores, edge routers 22, and zone routers and controllers 0.2 together, which is 950 requests/s per core.
Scraping every node's `/metrics` in the same second did not raise p99.

With the edge routers on only 30 machines, their network was congested: steady p99 was 272, and 13% to 18% failed during a zone's loss.

## 48 compute machines

There are 126 edge routers on 18 more machines, and 9,600 devices on 12, which send 19,200 requests/s and no plans.
No answer was wrong or late in 4.9 million requests. The three zone losses followed each other in one run.

| Situation | p99 | Requests without a result |
|---|---|---|
| Steady, before each zone loss; the p50 was 33 to 35 | 83, 60, 77; the floor had 35, 30, 29 | None |
| A zone is cut off: the second of the cut | 289, 293, 322 | 27, 154, 121 |
| The next second | 305, 282, 284 | None |
| From 2 s after the cut, for 15 s | 116, 82, 98 | 2, 0, 0 of about 290,000 |
| The 7 s after it returns; the first of them | 106, 97, 103; 157, 172, 139 | None |
| 1.62 times the load, with 86% of the workers busy | 84, 106, 78 | None |
| One router machine is 50 ms slower: its first 4 s; after 10 s | 132 to 136; 68 | None |
| One router machine is starved of CPU: its worst second; after 10 s | 358; 75 | None |
| A compute node restarts: the worst second | 162 | None |
| A compute machine falls silent: the worst second | 143 | 4 |

On another, slower set of machines, a development build had a p99 of 304 in the second of a zone's return, and 148 with 90% of the
workers busy. With 97% busy it refused 1.6%.

## Twelve compute machines

There are 30 edge routers on six more machines, and 2,400 devices send 4,800 requests/s. Each figure is one run.

| Situation | p99 | Requests without a result |
|---|---|---|
| Steady | 49, 51; the floor had 28, 26 | None |
| A compute machine falls silent: that second; each later one | 120; 43 to 66 | 4 |
| A router machine does | 263; 49 to 56 | None |
| The controller leader does | 53 to 59 | None |
| One disk is limited to 200 operations/s | 46 | None |
| One compute machine sends 20 ms late | 94 | None |
| One router machine sends 50 ms late: its first 4 s; later | 145; 45 | None |
| One edge router gets 1,200 more requests/s, a fifth of the total | 49, and 55 for those | None |
| 90% of the workers are busy | 69 | None |
| The same, with 62% of the requests in one zone | 103, and 127 for its extra requests | None |
| 10,000 more devices ask for one OCR result within 1 s | 47 | None |
| They ask for one plan of 1,500 containers | 144 | 3 of them |
| They ask for one plan of 6,000 containers: during its run | 68 | Once all download it, 11% of them, and 1,374 image requests |

## One hour of faults

Six two-core machines ran every role under 1,200 requests/s and a plan a second. Each minute, a node or all nodes of a machine were killed,
paused or restarted. Of 4.3 million requests 71 failed, each after a compute node's crash or pause. No answer was wrong or late.
Memory and descriptors are those of the three machines without faults.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| p99 of the last ten minutes | 44 | 44 | 58 | 57 | 48 | 50 |
| Largest compute node: MiB; descriptors | 91; 134 | 118; 134 | 117; 152 | 119; 135 | 118; 135 | 120; 135 |
| Largest edge router, with 67 descriptors: MiB | 108 | 110 | 112 | 115 | 115 | 116 |
| Largest zone router, with 22: MiB | 29 | 31 | 32 | 34 | 35 | 36 |

## Against a peer

The peer is three nats-server processes, with Valkey and one replica for claims and synced results. It has no failover, progress or
authentication. Servers and workers have four quiet cores and the generator four others, with data on ext4, in three alternating runs.

```sh
taskset -c 0-7 benchmarks/images/compare.py --seconds 6 --find-max-rate
```

| | Nearfield | Peer | Ratio of medians |
|---|---|---|---|
| p99 beyond the 20 ms of work | 6.9, 5.2, 8.8 | 12.2, 12.9, 14.3 | 0.53 |
| Server CPU per first-seen request at 2,400/s, µs | 1,729, 1,631, 1,696 | 1,906, 1,972, 2,047 | 0.86 |
| Client CPU with `Client::new_on_runtime`, µs | 499, 486, 489 | 426, 439, 449 | 1.11 |
| Highest rate with 99.9% results, thousands/s | 6.3, 6.8, 7.5 | 5.7, 7.5, 6.8 | 1.00 |

Other shapes (`--cases`) and HTTPS (`--sides http`) had one run each, with the three sides at the same time on 24 shared cores:

| Server CPU per first-seen request, µs | Rust client | HTTPS | Peer |
|---|---|---|---|
| One blob of 5 KiB | 1,544 | 1,642 | 1,594 |
| Sixteen of 16 KiB | 3,104 | 4,062 | 3,900 |
| One of 2 MB | 8,550 | 13,775 | 18,025 |

Over HTTPS the image request takes 1.18 times the server CPU, partly because the edge router hashes every upload. Python's
`AsyncClient` takes 500 to 665 µs per request at 400/s, where one Rust `Client::new` takes 450 to 475.

With a 1,500-byte MTU, an emulated 30 ms round trip and `tcp_slow_start_after_idle = 0` on nodes and devices, an image on an idle link
takes 4.5 to 5 round trips. Device connections keep their host's congestion control. On a BBR host, one of three runs had a 40 ms stall.

## Roofline

A first-seen request takes four sequential round trips and ten messages, and a stored result two and four. The simulator counts both.

| Server CPU per first-seen request | µs |
|---|---|
| One SHA-256, AES-GCM on two links, and the kernel's copies | about 120 |
| Twelve messages, with the worker's, at 11 µs between busy cores; or at 43 µs when each wakes an idle core | 130; 520 |
| Four syncs, at about 80 µs each on a virtual disk, unless requests share them | 0 to 320 |
| Limit with busy cores and shared syncs; with idle cores | 250; 960 |

So at the port's load per node the servers use about 1.8 times the limit, and near saturation, at about 930 µs, 3.7 times. The
[profile](request-cost.md) is flat: 25 context switches per request each start with cold caches.

That cost makes one host a poor stand-in for the port, whose 562 nodes saturate 32 cores even without images or TLS. With two thirds
of the nodes, devices and rate, `benchmarks/port.py --duration 8` had a p99 of 46, 36 and 32 while the hypervisor withheld 3.5, 1.7 and 0.4 cores.
That build also had [fewer device probes](request-cost.md).

## Scheduling

`benchmarks/scheduling.py SCENARIO` starts six compute nodes with default settings and Python workers, and sends open-loop
HTTP requests. It ran on eight-core machines with data on tmpfs, once unless several figures are given. Only the rows with six runs
were measured on this release.

| Scenario | Situation | Result |
|---|---|---|
| `overload` | 300 ms, at 1.1, 3 and 10 times the capacity | 100% of the capacity each time |
| | 20 ms, at 1.1 times | 98.8% to 99.0% in six runs |
| | 5 ms with one worker per node, at 1.1 and 3 times | 94.8% to 95.8%, and 96.1% to 96.5%, in six runs |
| | Refusals in all of these | Over 98% arrive within 50 ms |
| `plans` | 60 plans of 90 s for 24 slots, with 120 s deadlines | 24 results, and 36 `busy` within 50 ms |
| `flood` | One device at three times the capacity, through one and three edge routers | Another gets every result, at a p99 of 82 and 97 against 56 when idle |
| `slow-function` | A 2 s function at three times the capacity, beside a 20 ms one | The fast one gets every result, at a p99 of 26 against 28 |
| `priority` | Low priority at three times the capacity; 100 ms | High priority has a p99 of 197 against 107 |
| `nesting` | 100 parents at once on 48 slots, each with a child | 100 results within 0.4 s |
| `batching` | 15 ms plus 0.5 ms a request, `max_batch_size = 32` | Ten times the unbatched 183/s, at a p99 of 56, 62 and 106 |

In the simulator (`nearfield-sim load cpu-overload`), a cluster that is out of CPU serves 92% of its highest rate at 1.5 times that rate,
and 37% at 3 times, from the sixth second on.

Batches help a model whose cost is mostly per call. On one busy CPU core, all-MiniLM-L6-v2 went from 372–477 to 1,208–1,327 requests/s,
and the example's PP-OCRv4 fell from 156 to 81. `benchmarks/scheduling.py batching --onnx-model FILE` measures an image model.

## A pipeline

Fifty cameras read the eight numbers of one frame with the [OCR example](../examples/README.md), which is 0.55 MB of
unique data. `examples/ocr/measure_traffic.py` counted this in three runs on the default cluster of `nearfield up`:

| Who calls the stages | Bytes between nodes, with 0.74 MB for saving | Uploads | Runs of detect, crop and recognize |
|---|---|---|---|
| A parent function | 3.7 to 4.2 MB | 9.3 MB | 1, 8, 8 |
| Each device, with references | 3.3 to 3.7 MB | 9.3 to 9.6 MB | 1, 8, 8 |

## Deployment and restarts

`benchmarks/operations.py deployment spread` deployed a fresh 200 MB model to 150 compute machines in 8.1, 8.4 and 7.4 s, and to one in 7.8, 7.5 and
8.5 s.

`benchmarks/operations.py rolling-restart` restarts six compute nodes in turn under 200 requests/s. These are single runs of a debug build on a
busy host, with data on tmpfs. No request failed.

| Cluster | From SIGTERM until `status --wait` returns, per node |
|---|---|
| Workers that load for 20 s | 20.3 to 20.8 s |
| 100,000 stored results | 0.1 to 0.6 s |
| 990,000 stored results | 0.7 to 0.8 s |

## Workers and the store

Both tables are from a busy 32-core host, so their times are upper bounds. `cargo bench -p nearfield-worker` gives the median time
that a node adds to a function. The sandbox is about 2.5 ms of a program's.

| Blob | Python worker | Shell program |
|---|---|---|
| None | 0.17–0.28 | 10–14 |
| 64 KiB | 0.24–0.39 | 15–20 |
| 16 MB | 8–9 | 36–47 |

`cargo bench -p nearfield-store --bench storage -- capacity --results N` fills a [store](../docs/internals/storage.md) on ext4 with 182-byte OCR
results, empties the page cache and reopens it. Ranges cover two or three stores.

| | 1 million | 10 million |
|---|---|---|
| Disk space per result | 414–416 bytes | 405–406 bytes |
| Bytes written per result, with the log | 1,290–1,360 | 1,660–1,710 |
| CPU per result | 17–19 µs | 22–23 µs |
| Open | 0.13–0.24 s | 0.31–0.45 s |
| Peak memory | 153–213 MB | 224–277 MB |
| Descriptors | 25–32 | 35–41 |
| Cold read, median | 0.13–0.16 | 0.21–0.30 |
| Cold scan | 124,000–166,000/s | 85,000–99,000/s |
| From a deletion until its space returns | 35–44 s | 52 s, in one run |

## Large stores

Three compute nodes share one ext4 disk on a busy host. Each holds every result and gains 600 a second, as a node of the port does.
Requests go to the 20 ms stand-in, without images or TLS. These are single runs, and a p99 is the median over 5 s windows.

```sh
nearfield up --compute-nodes 3 --edge-routers 6 --slots 1024 --cpu-share 0 --set router.limits.content_store_bytes=0 &
for seed in $(seq 10); do
  nearfield bench --workload distinct --seed $seed --devices 60 --rate 20000 --duration 60s
  [ $seed = 1 ] && touch nearfield-data/first-tenth
done
benchmarks/operations.py large-store --cold read restart
benchmarks/operations.py large-store delete repair
```

| Results per node | 1.2 million | 11.6 million |
|---|---|---|
| Disk space per result | 431 bytes | 422 bytes |
| Memory after a start; at the peak of a repair | 87 MiB; 171 MiB | 118 MiB; 303 MiB |
| A stored result, with value files evicted from memory: p50; p99 | 1.4; 2.4 | 2.3 and 1.5; 6.1 and 2.6 |
| Planned restart, until `status --wait` returns; no request failed | 0.7 and 0.7 s | 1.1 and 0.8 s |
| Repair of an empty disk; no request failed | 74 s | 392 s, after the deletion |
| p99 before and during that repair | 28, 42 | 29, 44 |
| p99 before and during the deletion and compaction of a tenth | | 27, 27; 163 in the worst window |
| From that deletion until the growing store is 5% smaller | | 18 min |

A node gains 350 million results a week, or about 150 GB, which has not been tested. In proportion, its repair would take 3.5 hours.
These stores fit in memory. If each result costs a cold read of 0.2 to 0.3 ms instead, one source needs 19 to 29 hours, and a
larger cluster divides that among several.

## The release's final runs

These were measured with release 0.5.0 itself, and stood in the manual until release 0.7.0.

### 48 compute machines, final run

The method of the full port, with 129 edge routers on 21 machines and 9,600 devices that send 19,200 requests/s. No answer was wrong
or late in 3.9 million requests. Each row is one run, and the last is in three parts.

| Situation | p99 | Floor | Requests without a result |
|---|---|---|---|
| Steady | 92 | 46 | None |
| A zone is cut off: its first 1.5 s; the rest | Up to 343; 98 | 62; 65 | 84; 1 |
| The 9 s after the zone returns | 116 | 56 | None |
| A router machine sends 50 ms late: at first; after 10 s | 138; 88 | 52; 49 | None |
| A compute machine sends 20 ms late | 211 | 115 | None |
| A compute machine has a slow disk | 147 | 130 | None |
| A compute node restarts | 114 | 99 | None |
| 1.69 times the load, with 85% to 88% of the workers busy | 188, 167, 219 | 135, 87, 128 | 0, 0, 59 |

### One host, without images

`benchmarks/port.py` runs every node and the load on one 32-core machine, without TLS or worker processes. The whole
port saturates it: p99 was 53 over 120 s and 105 in the worst second, and every request got its result. Two thirds of
the port ran for 8 s, alternating with the [baseline](baseline.md):

| | Nearfield | Baseline |
|---|---|---|
| p99 | 32, 34, 32 | 51, 37, 35 |
| Cores in compute nodes and edge routers | 21.8, 21.1, 21.3 | 18.7, 18.6, 18.9 |
