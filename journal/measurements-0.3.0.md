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
(three runs of `benchmarks/repair.py --compute-nodes 9 --double-loss --duration 10 --rate 60000`).

## Fuzzing for ten minutes

| Target | Property | Inputs in 10 minutes | Failures |
|---|---|---|---|
| `params` | Canonicalization is idempotent, agrees with the fast check, and preserves what serde_json reads. | 28 million | 0 |
| `packet` | Parsing never panics, and accepted Data survives encoding. | 138 million | 0 |
| `edge_router` | No sequence of frames and timeouts panics an edge router or leaks an entry. | 1.7 million | 0 |
