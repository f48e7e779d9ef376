# Measurements of release 0.3.0

These figures stood in the reference pages of release 0.3.0. Release 0.4.0 changed the request path, the claims and the store, and
they were not measured again, so they left the manual. They remain a baseline, each with its command.

## Faults

One run of `NEARFIELD_FULL_SCALE=1 cargo test --release --test faults -- --include-ignored --nocapture`: three or six compute nodes
at 2,000 requests/s, with data on tmpfs, on a 32-vCPU AMD EPYC virtual machine. A range covers several kinds of fault.

| Event | Measured |
|---|---|
| Crash to a plan's rerun | 370 ms, of which 300 ms is the stagger |
| Silent executor to failure notice | 2.86 to 2.89 s |
| Stalled function to failure notice | 3.00 s |
| Silent host to rerun | 10.3 s |
| Worst delay with a paused edge router, zone router or compute node | 201 ms, 155 ms, 217 ms |
| Two of six nodes lost, to the last failed request | 10.4 s |
| Restart to ready with a small intact, old, empty or corrupt store | 86 to 219 ms |
| The same with ten million results (2.6 GiB) after a 30 s outage, without dropping the page cache | 0.65 s |
| Free disk space to the next new result | 44 ms; space is checked once a second |
| Three times capacity: useful work | 98% of capacity, in at most 34 MiB per node |
| Three times capacity: p99 of results and of busy replies | 185 ms, 1 ms |
| Median OCR latency in the first second of load after the overload | 20 ms |
| 90 s of overlapping random faults, 180,000 requests (`NEARFIELD_FAULT_SEED=1`) | No violation; ready and idle 1.6 s after the end |

## Latency by interface

Median milliseconds for a first-seen request to a function that does no work, saved on two nodes. The
first three columns are JSON parameters; the blobs go to a Python worker. Measured in one run of
`PYTHONPATH=python/tests python interop/time_interfaces.py`, with release builds and data on tmpfs, on a
32-vCPU AMD EPYC virtual machine shared with other work (load average near 60).

| Interface | 300 B | 200 KB | 16 MB | 200 KB blob | 16 MB blob |
|---|---|---|---|---|---|
| `nearfield call`, with process start and file read | 11.3 | 15.6 | 184 | 17.3 | 112 |
| Python | 1.6 | 5.0 | 191 | 4.2 | 64 |
| Python asyncio | 1.9 | 5.3 | 189 | 4.8 | 63 |
| curl, without process start | 1.9 | 4.3 | 132 | 5.1 | 89 |
| python-ndn | 2.5 | 6.9 | 283 | | |
| NDNts | 3.5 | 6.2 | 265 | | |
| Chromium `fetch` | 11.0 | 18.3 | 344 | 17.6 | 158 |
| Chromium server-sent events | 9.8 | 17.4 | 299 | 16.2 | 149 |
| Chromium WebSocket | 4.4 | 15.3 | 628 | | |

In a browser, pass a large body to `fetch` as a `Blob`; a 16 MB string takes about twice as long. Most of
the WebSocket time for 16 MB is spent in the browser.

## `nearfield status`

`nearfield status` takes about 0.2 s for 559 nodes without TLS (release 0.3.0).

## Canonical parameters

Medians from `cargo bench -p nearfield-canonical`, on one vCPU of a busy 32-vCPU AMD EPYC virtual machine. The client libraries
send canonical CBOR, which an edge router only has to check.

| Parameters | Check canonical CBOR | Convert JSON |
|---|---|---|
| OCR request, 326 bytes | 0.13 µs | 1.3 to 1.8 µs |
| Manifest of 30,000 containers, 1.5 MB | 1.3 ms | 14 ms |

## Catch-up

The table gives the time from opening a store with ten million results until the node votes again, in three outages of
each size. All three nodes share one thread and use no sockets or controllers, so it is the sum of their work. The stores
are on tmpfs, on a 32-vCPU AMD EPYC virtual machine with a load average of 50 to 80.

| Results missed in 30 s | All three nodes | The restarted node's share |
|---|---|---|
| 18,000: one node's share of the port's load | 1.2, 2.2 and 3.7 s | 0.6, 0.9 and 1.0 s |
| 180,000: ten times that | 7.6, 10.3 and 11.0 s | 2.6, 3.6 and 4.9 s |

The two slower outages in the first row directly followed a large one, whose copies the peers were still checking.

```sh
cargo run --release -p nearfield-claims --example replication -- \
    --rate 50000 --stored-count 10000000 --missed-counts 18000,180000,18000,180000,18000,180000
```

In that run a new request took 54 µs of event-loop CPU over all three replicas, including their stores. With
`--stored-count 200000` on an idle machine of the same type, it takes 20 to 22 µs (four runs).

## Start, election and repair

Three runs each, on a 32-vCPU AMD EPYC virtual machine at a load average of about 50, with a debug build and data on tmpfs.

| Event | Method | Time |
|---|---|---|
| 150 compute nodes ready | `nearfield up --compute-nodes 150` | 0.8 to 1.0 s |
| The same after every process was killed | The same command again | 0.8 to 2.0 s |
| New leading controller | `nearfield fault kill`; `/v1/status` | 1.7 to 1.9 s |

On an idle machine of that type with a release build, shards reopened 12.7 to 12.8 s after two of nine compute nodes and the leading
controller were killed. All 600,000 results had three replicas after 16.8 to 17.0 s, with a `repair_delay` of 13 s
(three runs of `benchmarks/operations.py repair --compute-nodes 9 --double-loss --duration 10 --rate 60000`).

## Fuzzing for ten minutes

| Target | Property | Inputs in 10 minutes | Failures |
|---|---|---|---|
| `params` | Canonicalization is idempotent, agrees with the fast check, and preserves what serde_json reads. | 28 million | 0 |
| `packet` | Parsing never panics, and accepted Data survives encoding. | 138 million | 0 |
| `edge_router` | No sequence of frames and timeouts panics an edge router or leaks an entry. | 1.7 million | 0 |

## The performance pages of 0.3.0

### Performance

These figures are from 32-vCPU AMD EPYC virtual machines, each running the whole cluster and the load generator.
performance-machines.md has those from separate machines. Every run checks every answer and
syncs each result on two nodes. The stand-ins sleep (CPU share 0). *Steal* is the number of cores that the hypervisor
withheld; port load leaves little headroom on one host, so steal decides the tail. Times are in milliseconds, and the
binary is `cargo build --release` of commit 3930772 unless another is named.

#### First-seen OCR at port load

400 edge routers, 150 compute nodes with 8 slots, 30,000 devices, 60,000 requests/s of the `port` workload for 120 s, with
plans of up to 90 s. The function takes 20 ms, and the goal is a p99 of 25 ms. **Data is on tmpfs, which stands in for a disk
per node**; a sync there needs no second thread.

```sh
cargo build --release
benchmarks/port.py
benchmarks/port.py --up=--secure
```

| Release 0.3.0, three alternating runs | p50 | p99 | p99.9 | Busy cores | Steal |
|---|---|---|---|---|---|
| Without TLS | 21.4, 21.7, 21.4 | **24.0, 27.6, 24.7** | 29.1, 33.7, 29.6 | 23.2, 23.3, 23.0 | 0.0, 0.5, 0.2 |
| TLS everywhere | 22.9, 21.4, 22.5 | **35.6, 23.2, 31.4** | 45.7, 28.1, 38.6 | 24.2, 23.5, 23.9 | 1.3, 0.0, 1.2 |

All 7,200,120 requests of each run got a result, with no violation. Over 99.9% of executions ran in the first requester's
zone, and no stack plan took more than 0.12 s beyond its runtime. In the quiet run with TLS, compute nodes used 13.6 cores, edge
routers 5.2 and zone routers 2.7, which is 2,800 requests/s per core. The load generator used 3.0.

Five more runs shared the host with other work. They had p99s of 2,690, 24.4 and 28.2 ms without TLS, and 30.6 and 31.4 ms with it.
In the first, the load generator itself fell over 2 s behind during the first 20 s; 182 requests failed, and 69 replies were late.

##### The cost of TLS

The goal is under 1 ms at p99. Only consecutive runs with similar, low steal can resolve that. The short ones use
`--bench='--longest-plan 1s'`.

| Duration | Linux | p99 without; with TLS | Steal without; with | Added p99 | Added cores |
|---|---|---|---|---|---|
| 20 s | 7.3 | 23.4; 23.9 | 0.3; 0.3 | 0.6 | 0.5 |
| | | 22.4; 22.8 | 0.1; 0.1 | 0.4 | 0.9 |
| | | 22.4; 22.6 | 0.0; 0.1 | 0.2 | 0.9 |
| 15 s | 6.18 | 23.0; 23.8 | 0.3; 0.5 | 0.8 | 0.7 |
| | | 25.6; 23.7 | 1.3; 0.2 | Not comparable | |
| | | 29.0; 31.6 | 2.7; 3.4 | Not comparable | |

In the two 120 s runs without steal, the difference is -0.8 ms and 0.3 cores.

##### Against the baseline, and against load

Against the `baseline` tag, in alternating runs with `--duration 60 --bench='--longest-plan 10s'`:

| | p50 | p99 | p99.9 | Busy cores | Steal |
|---|---|---|---|---|---|
| `baseline` (d93948c) | 28.4, 23.8, 24.2 | 56.1, 30.5, 31.4 | 83.8, 46.5, 43.4 | 29.3, 28.7, 28.4 | 0.1, 0.0, 0.0 |
| 3930772 | 21.3, 21.3, 21.3 | **22.4, 22.4, 22.3** | 25.0, 25.0, 24.8 | 22.6, 22.5, 22.1 | 0.0, 0.0, 0.0 |


Each point is one run of `--duration 10 --bench='--longest-plan 1s' --rate N`, with steal of 0 to 2.1. When the host is out of
CPU, the load generator is starved too, and its devices miss their own deadlines: `bench` counted up to 3.4% of replies as late
or missing.

##### One real disk

All 150 nodes share one virtual disk: three runs of `--duration 30 --data-parent /tmp --bench='--longest-plan 1s'`, with steal
under 0.2. The goal is 25 ms plus the bare disk's sync p99 under 150 writers, which `disk-sync` measured after each run.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| p50; p99 | 28.8; **44.4** | 27.8; **45.3** | 27.5; **45.2** |
| Goal, with writers that append | 43.4 | 49.4 | 44.6 |
| Goal, with writers that overwrite, as the store does | 32.4 | 35.3 | 34.9 |

A result waits for the sync in progress and then for its own, on the slower of two nodes.

#### Roofline

| Per first-seen request | Count |
|---|---|
| Sequential round trips | 5: three hops, the claim, the store |
| Messages | 10, and a third copy that shares a later write |
| Process wake-ups | At most 11: one per message, and the function's end |
| Sequential syncs | 1, on two nodes at once |

A loopback message costs about 32 µs of CPU in bare epoll relays of the same shape. The workload has about 390,000 messages
a second, so the floor is about 12.5 cores, against the 23 in use. The message count is the least that this path allows. The
rest is the cost of each wake-up with cold caches, among 559 processes. `perf` shows over half of the busy time in the kernel.
The event loop is the largest user function, at 4%.

Two builds reduce those cache misses. Neither is needed where a machine runs a few nodes.

| Build | Compute nodes' CPU | Cost |
|---|---|---|
| `deploy/build-profiled.sh` (profile-guided) | 17% less | Two builds, and `llvm-profdata` |
| `cargo build --release --features fixed-address` | 10% less | No address randomization for the executable |

Each figure is from one pair of 24-node clusters with TLS, running at once on the same cores. Both predate the direct calls that
`.cargo/config.toml` selects, which take part of the same gain.

#### Through a failure

Three 30 s runs at port load per fault, such as `--fault 'pause zone-router-1'`. The goal is a p99 of 50 ms. No run had a violation.

| Fault | p99 | p99 of the worst second | First-seen requests over 50 ms, of 900,000 | `deadline-exceeded` | Steal |
|---|---|---|---|---|---|
| Compute node killed | 69.0, 23.7, 22.6 | 119, 28, 29 | 39,313; 6; 8 | 7, 5, 3 | 3.9, 0.2, 0.1 |
| Compute node paused | 35.1, 23.1, 23.0 | 55, 24, 24 | 968; 159; 152 | 34, 4, 51 | 1.1, 0.3, 0.1 |
| Zone router killed | 28.2, 23.4, 23.6 | 55, 25, 25 | 649; 6; 8 | 0 | 0.2, 0.2, 0.1 |
| Zone router paused | 23.6, 23.4, 24.1 | 139, 143, 152 | 1,088; 935; 1,027 | 0 | 0.0, 0.2, 0.2 |

With a paused zone router, the slowest request took 220 ms. The plot shows the third run of each fault.


#### Ten times the traffic

```sh
benchmarks/port.py --rate 600000 --duration 30 --edge-routers 6 --compute-nodes 30 --devices 48 \
  --up='--slots 768 --set store.log_segment_bytes=67108864 --set control.copyset_width=4' --bench='--longest-plan 1s'
```

Three runs had a first-seen p99 of **38.8, 123 and 37.0 ms** (goal 50), at steal 0.2, 0.5 and 0.1, on 25 cores. All 18 million
requests of each run got a result.

#### One router core against peers

Requests per server CPU second, as median and range of `benchmarks/peers/run.py --suite pipelined single hits --seconds 1.5`. The
pipelined native and nats-server cells have nine alternating rounds at commit f4f1ef0, and the others three.
benchmarks/peers has the method, and the figures for pending entries and blob uploads.

| Server and client | Distinct, pipelined | Distinct, 64 connections × 1 | Cache hits |
|---|---|---|---|
| Nearfield, native NDN | 680,000 (597,000–719,000) | 67,400 (66,600–67,500) | |
| Nearfield, NDN with JSON and signed Data | 314,000 (296,000–317,000) | 65,000 (58,000–66,800) | |
| nats-server, request-reply | 391,000 (284,000–405,000) | 27,500 (26,100–28,400) | |
| Nearfield, HTTP POST | | 45,700 (45,700–50,300) | 46,800 (45,200–48,900) |
| nginx, POST | | 9,300 (9,000–11,500) | 39,000 (34,000–40,000) |
| nginx, GET | | 10,800 (9,300–10,800) | 41,200 (38,500–43,300) |
| Varnish, GET | | 6,100 (4,100–6,400) | 20,900 (20,500–21,000) |

Pipelined requests reach 1.7 times nats-server, against a goal of 2. The ratio depends on the machine: on another of the same type,
seven runs each gave 985,000 (675,000–1,074,000) against 412,000 (250,000–495,000), or 2.4 times. The kernel takes 44% of the
router's core, a third of it to wake the receivers. The rest is flat; the largest function has 8%.

storage.md has the store's figures, functions.md a worker's overhead, and
clients.md the time of each interface.

### Performance on separate machines

These figures come from AMD EPYC virtual machines: up to 48 compute machines with 8 vCPUs and a virtual disk each, 24 router
machines with 4 vCPUs, and 12 load machines with 3. Their traffic passes through user-space tunnels, so a round trip takes about
2.8 ms, far longer than on a LAN. Their hosts are shared, and speed varies between machines and between runs.

Each cluster came from `nearfield init`, with three zones and TLS. The binary is `cargo build --release` of commit
38d1665 unless another is named; both commits precede the adaptive `hedge_delay`. Load came from
`bench --part`, and `bench --check --executions` checked every reply against every execution
log: 33.4 million requests in the 67 runs up to release 0.2.0, with no violation. Latencies are those of first-seen OCR requests (20 ms of work), in
milliseconds, without a warm-up.

The **floor** is the time of five sequential TCP round trips and one `fdatasync`, without any Nearfield code. The compute machines
sample it during each run, against one load machine, two router machines and two other compute machines.

```sh
benchmarks/machines/latency_floor.py serve 0.0.0.0:5801 &
benchmarks/machines/latency_floor.py measure --duration 130 --directory /var/lib/nearfield PEER:5801... > floor-HOST.jsonl
benchmarks/machines/fault_windows.py part-*.jsonl --fault-at UNIX_TIME --floor floor-*.jsonl
```

#### The full port, losing a machine

The cluster has 400 edge routers, 12 zone routers and 5 controllers on the router machines, and 150 compute nodes on 30 machines.
Its stand-ins sleep, since burning would take 600 cores. About 30 s into
`bench --devices 30000 --rate 60000 --duration 120s --longest-plan 90s`, one machine is partitioned from the rest, and 4 s later it
loses power. Each run starts a new cluster and sends 7,200,120 requests.

| | Run 1 | Run 2 | Run 3 | Run 4 (2c56114) |
|---|---|---|---|---|
| Lost | 5 compute nodes | 16 edge routers, a zone router, the leading controller | 5 compute nodes | 5 compute nodes |
| Failed requests, all `deadline-exceeded` | 14 | 0 | 30 | 28 |
| Whole run: p50; p99 | 42; 77 | 41; 74 | 42; 75 | 42; 150 |
| Whole run, floor: p50; p99 | 19; 49 | 18; 46 | 20; 49 | 19; 61 |
| p99 before the fault | 76 | 75 | 65 | 219 |
| **p99 over the 30 s around the fault (target 50: missed)** | 83 | 79 | 71 | 229 |
| The floor's p99 over those 30 s | 52 | 50 | 46 | 67 |
| Results above 200 ms, of the 900,000 first-seen in those 30 s | 91 | 932 | 68 | 11,895 |
| p99 in the worst second | 118 | 294 | 123 | 576 |
| Slowest result | 886 | 401 | 1,435 | 987 |
| Executions in the requester's zone | 99.9% | 99.4% | 99.9% | 98.9% |
| Cores over all machines: busy; of those in tunnels; steal | 136; 34; 24 | 134; 34; 23 | 138; 34; 25 | 139; 35; 24 |

Every failed request was sent within 50 ms of the partition. All 480 plans took at most their runtime plus 5% plus 0.5 s, and every
shard had three replicas again when the load ended. This network cannot meet the 50 ms target even without a fault: 20 ms of work
plus the floor's p99 is at least 66 ms.

- The slowest result of run 2 was for a device of a lost edge router, with a client that fails over later than the
  current one. Other devices waited at most 254 ms.
- The slowest results of runs 1 and 3 had run on the lost machine. In those runs, 11 identities that two zones requested at once
  also took 372 to 956 ms in one of them. Commit b5136d0 fixes that, and run 4 had no such case.
- In run 4, one router machine became slow 11 s before the fault, and retransmitted 3,900 TCP segments during the run. Its zone sent
  99% of the requests that took over 250 ms.

Release 0.3.0 ran the same test once, on compute machines with 6 vCPUs and without the floor probe. It lost five compute nodes, and 23 requests
failed, one of them a plan. There was no violation. The p99 was **106 ms**: about 68 before the fault, and about 95 in a typical second after it.
94% of executions ran in the requester's zone.

On another set of such machines, two releases alternated in 40 s runs with plans of up to 1 s. After 10 s, one machine's five compute nodes were
stopped, and 4 s later killed. Each load machine checked only its own replies, and found no violation.

| Release | p50 | p99 | Failed requests, of 2,400,040 |
|---|---|---|---|
| 0.2.0 | 40, 38, 36 | 96, 74, 63 | 16, 78, 26 |
| 0.3.0 | 40, 39, 38 | 68, 72, 67 | 102, 31, 19 |

#### One slow machine

One machine delays all that it sends by 20 ms during `bench --devices 3600 --rate 10000 --duration 30s --longest-plan 1s`, with 36 compute
nodes on 18 machines, and six zone routers on their own. The runs alternate, and include the time to detect it.

| p99 with a slow | Release 0.2.0 | Commit 8edd5b8 |
|---|---|---|
| Compute machine | 94, 96, 104 | 63, 58, 55 |
| Zone router | 85, 85 | 78, 75 |

#### Losing a router machine

Commit f4f1ef0's client, on nine router machines with 16 edge routers each, and 54 compute nodes on nine more. One router machine is
partitioned during `bench --devices 10800 --rate 18000 --duration 10s --longest-plan 1s`. Every request got a result, and the
median was 35 to 40 ms. One silent router may delay a request by 300 ms.

| Lost | Slowest result, three runs | Slowest result before the fault |
|---|---|---|
| 16 edge routers and a controller | 392, 284, 286 | 131, 146, 98 |
| 16 edge routers and a zone router | 275, 368, 330 | 94, 115, 75 |

#### Functions that burn CPU

Each of 24 machines runs one compute node with 8 slots and `cpu_share = 1`, at the port's load per node:
`bench --devices 4800 --rate 9600 --duration 20s --longest-plan 2s`, through 64 edge routers. The target is 20 ms plus 1.25
times the floor's p99 during the same run. Every request got its result.

| Commit | p50 | p99 | The floor's p99 | Target for p99 |
|---|---|---|---|---|
| 2c56114 | 37.5, 36.8, 36.3 | **58.8, 55.0, 54.1** | 36.6, 34.6, 34.6 | 65.8, 63.3, 63.3 |
| 38d1665 | 38.4, 37.0, 37.3 | 152.4, 55.4, 55.4 | 106.9, 30.8, 32.8 | 153.6, 58.5, 61.0 |

In the run with 152 ms, one compute machine was slow for 15 s: its own floor had a p99 of 351 ms. The probe competes with the
functions for cores. In the idle seconds before the runs of 2c56114 its p99 was 28 to 30 ms. That gives targets of 57.6, 57.1 and
55.5 ms, and the first run misses its own by 1.2 ms.

#### Scale-out

The same kind of node serves `bench --workload distinct --duration 10s` at rising rates, in steps of 20 requests/s per node, with one
router machine for every two compute machines. Each size has three runs, and the shares compare medians. The target is 85% of linear.

| Compute machines | Highest step with 99.9% results, requests/s | Of linear | Results/s at 340 requests/s per node | Of linear |
|---|---|---|---|---|
| 6 | 1,680, 1,680, 1,560 | | 1,727, 1,771, 1,747 | |
| 12 | 3,120, 3,120, 3,120 | 93% | 3,325, 3,424, 3,430 | 98% |
| 24 | 6,240, 6,720, 6,720 | 100% | 6,817, 7,019, 7,079 | 100% |
| 48 | 12,480, 12,480, 12,480 | **93%** | 13,421, 13,504, 13,324 | **96%** |

The worst run of 48 machines against the best of 6 gives 93% and 94%. The overload figures include the queues that drain after the
last send, about 3%. Eight slots could serve 400 requests/s, and serve about 280 here with 6.4 of 8 cores busy, partly because a
request holds its slot during the claim's round trip. On a slow network, configure more slots than cores: with release 0.1.0,
`slots = 12` raised the throughput of 48 machines by 15%.

### Pending entries

The backend reports progress and is then stopped. Memory is the router's whole resident set, including
socket buffers and allocator rounding. The time includes the 3 s progress timeout and one failure notice
per request. Three runs each of `run.py --suite pending` at commit f4f1ef0, with the two cases side by
side. The goal is 4 s; each notice to a JSON client needs a signature.

| One router | Resident MB | Bytes per entry beyond its parameters | Seconds until all are freed |
|---|---|---|---|
| 3,600,000 native requests | 1,875 (1,872 to 1,878) | 218 (217 to 219) | 4.04 (3.97 to 4.12) |
| 3,600,000 requests with JSON | 1,874 (1,871 to 1,875) | 217 (217 to 218) | 4.61 (4.36 to 4.63) |

### Large transfers

`blob-transfer` sends 1,000 first-seen OCR requests a second through one edge router, two zone routers
and three compute nodes: first alone (p99 21 ms), then beside another device's back-to-back transfers of
new content. It checks every reply. Rates cover whole calls, including the claim and the save, and for a
result its replication. `--help` lists the other kinds.

Each cell has three runs of `--rounds 1 --phase-duration 3s` with release 0.3.0, data on tmpfs and no pinning. The goals are
500 MB/s for a blob, and under 2 ms of added p99. The Linux 6.18 machine was idle. The Linux 7.3 machine ran tests on two cores,
and in its slowest 64 MiB runs the p99 without transfers was 24 to 27 ms.

| `--kinds` | Transfer | Size | Linux | MB/s | Added OCR p99, ms |
|---|---|---|---|---|---|
| `ndn-upload` | Blob to a compute node | 64 MiB | 7.3 | 866 (791 to 1,060) | 0.6 (0.1 to 0.8) |
| `ndn-blob` | Blob to a worker | 64 MiB | 6.18 | 554 (532 to 559) | 0.6 (0.5 to 0.7) |
| | | | 7.3 | 644 (200 to 745) | 1.5 (0.2 to 6.9) |
| | | 16 MB | 7.3 | 648 (593 to 656) | 0.3 (-0.3 to 0.5) |
| | | 200 KB | 7.3 | 101 (95 to 107) | 0.3 (0.1 to 0.9) |
| `http-blob` | Multipart blob to a worker | 64 MiB | 6.18 | 539 (528 to 549) | 1.8 (1.8 to 1.9) |
| | | | 7.3 | 634 (444 to 687) | 0.5 (0.5 to 1.2) |
| `http-params` | JSON parameters to a worker | 16 MB | 6.18 | 71 (66 to 73) | **3.3** (3.2 to 3.5) |
| | | | 7.3 | 74 (71 to 80) | 0.2 (0.1 to 2.0) |
| `ndn-result` | Result from a worker | 64 MiB | 7.3 | 167 (130 to 167) | 0.7 (0.7 to 2.0) |
| | | 16 MB | 6.18 | 148 (148 to 153) | **2.3** (2.2 to 2.4) |
| | | | 7.3 | 189 (176 to 192) | 0.5 (0.4 to 0.7) |

The HTTP client writes each body in one system call. Where it shares a core with a node, that adds to the p99.
