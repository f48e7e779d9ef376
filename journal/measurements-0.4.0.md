# The figures of release 0.4.0

These were its performance page. The method and the terms are those of today's page.

## The full port

150 compute nodes run on their own machines with eight workers each, 400 edge routers on 50 more, and 30,000 devices on 20. Each
load machine sends its [part](../docs/reference/bench.md#several-load-machines) of:

```sh
nearfield bench --config cluster.toml --workload port-images --devices 30000 --rate 60000 --duration 20s --longest-plan 2s
```

Percentiles are those of the median load machine. Three consecutive runs sent 1,200,020 requests each, and no answer was wrong.

| | Run 1, on a new cluster | Run 2 | Run 3 |
|---|---|---|---|
| p50 | 47 | 42 | 44 |
| **p99** | **384** | **92** | **150** |
| The floor's p99 | 204 | 181 | 117 |
| Requests without a result | 2.5% | 1.6% | 4.5% |
| Of those, on the three slowest load machines | 89% | 100% | 99% |
| Cores in Nearfield: compute nodes; edge routers | 48; 31 | 47; 22 | 46; 22 |

In each run three load machines could not keep up. They sent 30 to 80 ms late at p99, their requests timed out, and they handed
350 to 880 of those timeouts over after the deadline. The other 17 had no failure in run 2, and under 0.5% in the others. The first seven
seconds of run 1 were much worse than the rest, for an unknown reason. In runs 2 and 3 the port cost about 870 requests/s per core.

**Losing a zone at this load is not yet absorbed.** With one zone cut off for 20 s of a 45 s run, 8.4% of all requests got `busy` or timed
out, until about 5 s after it returned.

## Twelve compute machines

Each has eight workers and the port's load per node, which is 4,800 requests/s in all, through 30 edge routers on six more machines.
One [`image-load`](../benchmarks/images/README.md) machine per zone sends for 12 s after a warm-up. The releases alternate, and each cell
has the three zones' p99. "Busy" means that over 1% of the requests were refused.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.3.0 | busy, busy, busy | 187, busy, 245 | 429, busy, busy |
| **0.4.0** | **54, 100, 92** | **53, 144, 58** | **56, 200, 52** |
| Goal: 20 + 1.15 × the floor's p99 | 65 | 78 | 77 |

The second zone's load machine sent up to 11 ms late at p99, and its median was 46 to 59 against 36 to 39 in the other zones.
Saturated with requests without images, these workers complete 94% to 96% of their nominal 400 requests/s per node.

## Against a peer, on eight cores

The peer is three nats-server processes, with Valkey and one replica for claims and synced results. It has no failover, progress or
authentication. Six compute nodes and the generator share eight quiet cores, with data on tmpfs, in three alternating runs.

```sh
TMPDIR=/dev/shm taskset -c 0-7 benchmarks/images/compare.py --find-max-rate
```

| | 0.4.0 | 0.3.0 | Peer | Against the peer (goal) |
|---|---|---|---|---|
| Server CPU per first-seen request at 2,400/s, µs | 1,367, 1,397, 1,347 | 1,617, 1,724, 1,812 | 1,978, 1,904, 2,024 | 0.69 (0.5) |
| p99 beyond the 20 ms of work | 3.7, 3.9, 3.7 | 3.3, 3.5, 3.7 | 4.1, 4.3, 4.2 | 0.88 (0.5) |
| Client CPU, µs | 587, 603, 587 | 586, 636, 669 | 454, 433, 460 | 1.29 (0.7) |
| Highest rate with 99.9% results, thousands/s | 13.0, 11.8, 11.8 | 14.2, 13.0, 13.0 | 15.6, 14.2, 13.0 | 0.83 (2) |

Other shapes, as ratios of medians against 0.3.0 and against the peer. Each row ran on its own eight-core machine.

| Request | Server CPU | Client CPU | p99 beyond the work |
|---|---|---|---|
| One chunk of 5 KiB | 0.84; 0.80 | 0.87; 1.46 | 0.78; 0.86 |
| Sixteen chunks, 600/s | 0.64; 0.58 | 0.83; 1.00 | 0.78; 0.30 |
| One chunk of 2 MB, 100/s, which the peer refuses | 0.79 | 0.89 | 0.73 |
| 10% first-seen | 1.00; 0.47 | 1.04; 1.31 | 0.81; 0.45 |
| 100% first-seen | 0.71; 0.78 | 0.82; 1.22 | 0.76; 0.70 |
| A 1,500-byte MTU, with BBR | 0.89; 0.78 | 0.95; 1.28 | **4.2; 3.0** |

With that MTU and BBR congestion control, some runs stall for 20 to 50 ms at p99. With Reno, three of four machines showed no such
stall, and the fourth was slow throughout. Linux's usual default, CUBIC, has not been measured.

