# Measurements of release 0.7.0

Commit `0c9bab1e` ran alternately with release 0.6.0 (`fca2937a`), and then with [the baseline](baseline.md) (`d93948c5`), three times each, the older one first.
Each comparison had a fresh virtual machine with 32 AMD EPYC cores and no other work, on a shared host. No run was dropped or repeated. Times are in ms, and CPU is µs per first-seen request.

**The hypervisor took up to 57% of the CPU time in the first round against 0.6.0, and up to 29% in 0.6.0's second run.** The medians include those runs.
So a median is usually the worse of the other two, and a small difference means nothing.

## The frame mix against 0.6.0

Both sides had fat LTO: `cargo build --release` for 0.6.0, and `--profile production` for 0.7.0. The scripts, generator and workers were 0.7.0's.

```sh
benchmarks/dense.py --bench-binary NEW/nearfield --binary SIDE/nearfield --seconds 8 --node-rates 1875 3750 --brief
```

| Per node | Release | Run | Stolen | Results | Busy; failures | Crops: p50, p99, floor | Ratio | Frames: p50, p99, floor | Ratio | CPU: servers, compute, edge | Send lag p99 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1,875 | 0.6.0 | 1 | 29% | 66.2% | 27,794; 2,635 | 157, ∞, 45.0 | | ∞, ∞, 50.5 | | 1,122, 429, 689 | 9.3 |
| | | 2 | 14% | 84.7% | 12,771; 1,016 | 61.5, ∞, 37.5 | | 343, ∞, 41.0 | | 1,200, 543, 654 | 4.9 |
| | | 3 | 1% | 98.0% | 1,678; 155 | 45.9, ∞, 25.7 | | 83.3, ∞, 27.2 | | 1,195, 599, 593 | 1.0 |
| | 0.7.0 | 1 | 57% | 31.1% | 60,851; 1,160 | ∞, ∞, 112 | | ∞, ∞, 107 | | 691, 213, 471 | 71.8 |
| | | 2 | 0% | All | 0; 0 | 27.0, 36.6, 24.6 | 1.49 | 30.6, 49.8, 26.3 | 1.90 | 1,625, 810, 812 | 0.9 |
| | | 3 | 0% | All | 0; 0 | 26.3, 33.0, 23.2 | 1.42 | 29.4, 43.6, 25.7 | 1.70 | 1,538, 783, 752 | 0.7 |
| 3,750 | 0.6.0 | 1 | 36% | 25.1% | 130,803; 3,987 | ∞, ∞, 65.6 | | ∞, ∞, 69.4 | | 407, 96, 308 | 16.6 |
| | | 2 | 29% | 29.7% | 121,929; 4,546 | ∞, ∞, 38.8 | | ∞, ∞, 43.1 | | 552, 151, 399 | 6.2 |
| | | 3 | 0% | 71.2% | 50,669; 1,140 | 143, ∞, 24.4 | | 1,336, ∞, 25.4 | | 752, 329, 422 | 0.8 |
| | 0.7.0 | 1 | 56% | 28.8% | 116,705; 11,445 | ∞, ∞, 91.0 | | ∞, ∞, 109 | | 387, 126, 256 | 40.5 |
| | | 2 | 0% | All | 0; 0 | 33.5, 60.6, 24.8 | 2.45 | 40.0, 91.0, 26.7 | 3.40 | 1,342, 644, 696 | 2.5 |
| | | 3 | 8% | All | 0; 0 | 43.0, 90.3, 28.2 | 3.21 | 55.5, 165, 29.1 | 5.69 | 1,380, 666, 711 | 6.2 |

A request without a result counts as infinite, and a ratio is the p99 over the floor. The CPU time of a run with refusals is not the cost of a served request.
Only 0.6.0's third run had a quiet host. There, at 1,875/s, its servers needed 1,195 µs for 98% of the results, and **0.7.0 needed 1.29 and 1.36 times as much** for all of them.

No answer was wrong. The first round had violations, which were not examined:

| Late replies; missing replies | 1,875 | 3,750 |
|---|---|---|
| 0.6.0 | 11; 0 | 4; 2 |
| 0.7.0 | 157; 0 | 319; 1 |

## Images against 0.6.0 and the peer

This followed each run above. The three cases ran at the same time on cores 0-7, 8-15 and 16-23, with one disk. The sides ran in turn: 0.6.0, the peer, 0.7.0.
The peer had Debian's nats-server and conda-forge's Valkey. Release 0.6.0 used its own `image-load`.

```sh
taskset -c CORES benchmarks/images/compare.py --repeats 1 --seconds 6 --worker-count 64 --find-max-rate --cases CASE --sides baseline peer --baseline OLD
taskset -c CORES benchmarks/images/compare.py --repeats 1 --seconds 6 --worker-count 64 --find-max-rate --cases CASE --sides nearfield
```

| | Case | 0.7.0 | 0.6.0 | Peer | Ratio of medians to 0.6.0 | To the peer (aim) |
|---|---|---|---|---|---|---|
| p99 beyond the work | `4x16KiB-tls` | ∞, 7.0, 9.3 | 276, 23.8, 7.0 | 337, 12.9, 13.1 | 0.39 | 0.71 |
| | `16x16KiB-tls` | ∞, 10.0, 23.4 | ∞, 36.9, 14.4 | 370, 52.9, 19.5 | 0.63 | 0.44 |
| | `1x2MB-tls` | 1,268, 31.4, 23.5 | 342, 39.8, 34.1 | 566, 82.7, 91.8 | 0.79 | 0.34 |
| p50 beyond the work | `4x16KiB-tls` | 314, 3.1, 3.5 | 86.4, 3.6, 3.4 | 120, 5.9, 6.4 | 0.97 | 0.55 |
| | `16x16KiB-tls` | 663, 4.4, 5.1 | 137, 6.5, 5.9 | 126, 8.2, 7.1 | 0.78 | 0.62 |
| | `1x2MB-tls` | 237, 12.7, 12.6 | 116, 16.4, 14.9 | 103, 18.1, 17.1 | 0.77 | 0.70 |
| Server CPU | `4x16KiB-tls` | 1,546, 1,746, 1,842 | 1,631, 1,800, 1,778 | 1,639, 1,886, 1,919 | 0.98 | 0.93 (0.7) |
| | `16x16KiB-tls` | 3,367, 3,050, 3,508 | 4,039, 3,761, 3,589 | 3,733, 3,836, 3,617 | 0.90 | 0.90 (0.5) |
| | `1x2MB-tls` | 21,183, 10,500, 10,700 | 18,300, 12,233, 11,267 | 22,583, 16,783, 16,817 | 0.87 | 0.64 (0.4) |
| Client CPU | `4x16KiB-tls` | 414, 425, 442 | 543, 519, 486 | 464, 439, 415 | 0.82 | 0.97 |
| | `16x16KiB-tls` | 942, 936, 967 | 1,419, 1,239, 1,233 | 1,183, 1,047, 967 | 0.76 | 0.90 |
| | `1x2MB-tls` | 5,467, 4,000, 4,167 | 6,800, 5,633, 5,283 | 6,833, 5,533, 5,267 | 0.74 | 0.75 |
| Highest rate | `4x16KiB-tls` | 3,962, 5,705, 7,500 | 0, 6,250, 4,754 | 0, 5,705, 5,705 | 1.20 | 1.00 (1.5) |
| | `16x16KiB-tls` | 1,340, 1,929, 2,536 | 0, 2,113, 2,113 | 0, 2,113, 2,113 | 0.91 | 0.91 (2) |
| | `1x2MB-tls` | 265, 500, 789 | 0, 457, 500 | 0, 265, 265 | 1.09 | 1.89 (2.5) |
| Stolen cores of eight, at the fixed rate | `4x16KiB-tls` | 3.82, 0.01, 0 | 3.05, 0.09, 0 | 2.73, 0, 0 | | |
| | `16x16KiB-tls` | 3.30, 0, 0.01 | 2.54, 0.07, 0 | 2.52, 0, 0 | | |
| | `1x2MB-tls` | 3.35, 0, 0 | 2.73, 0.04, 0 | 1.80, 0, 0 | | |

**All six [aims](cost-against-the-peer.md) are missed.** A highest rate of 0 means that none of seven probes passed. No answer was wrong, and no request at the fixed rate ran twice.
In the first round 0.7.0 returned 10,420 of 14,400 results at 64 KiB and 4,579 of 7,200 at 256 KiB, and 0.6.0 returned 6,770 of those 7,200. The peer returned all, with less CPU time stolen.
All other runs at the fixed rate returned every result.

Without the first round, 0.7.0's mean server CPU is 1.00, 0.89 and 0.90 of 0.6.0's, and 0.94, 0.88 and 0.63 of the peer's. At 64 KiB the two releases' ranges overlap in every measure of the servers.

## Two thirds of the port against the baseline

Both sides had thin LTO (`cargo build --release`), and each used its own script and generator. There are no images and no TLS, and data is on tmpfs.

```sh
benchmarks/port.py --binary target/release/nearfield --compute-nodes 100 --edge-routers 267 --devices 20000 --rate 40000 --duration 8
```

| | 0.7.0 | Baseline | Ratio of medians |
|---|---|---|---|
| First-seen p50 | 23.7, 26.3, 26.6 | 21.4, 21.8, 22.0 | 1.21 |
| p99 | 32.7, 36.2, 37.6 | 33.4, 36.6, 33.7 | 1.08 |
| p99.9 | 37.9, 42.5, 45.7 | 53.6, 58.9, 56.9 | 0.75 |
| Maximum | 56.8, 71.9, 58.0 | 81.3, 101.9, 105.1 | 0.57 |
| p99 of the worst second | 35.5, 40.0, 43.5 | 50.2, 55.4, 53.2 | 0.75 |
| First-seen requests over 50 ms | 3, 17, 41 | 297, 518, 416 | 0.04 |
| Send lag p99 | 0.8, 1.6, 1.8 | 0.3, 0.9, 1.2 | |
| Cores of all servers | 23.33, 23.24, 23.17 | 19.93, 20.77, 20.84 | 1.12 |
| Compute nodes | 16.45, 16.17, 16.13 | 13.63, 14.24, 14.31 | 1.14 |
| Edge routers | 6.80, 7.00, 6.97 | 4.18, 4.34, 4.35 | 1.61 |
| Zone routers | 0.04, 0.03, 0.03 | 2.11, 2.18, 2.17 | 0.01 |
| Controllers | 0.04, 0.04, 0.04 | 0.01, 0.01, 0.01 | |
| Cores of the generator | 3.77, 3.54, 3.54 | 2.37, 2.37, 2.32 | 1.49 |
| Stolen cores | 0.06, 1.03, 1.04 | 0.03, 1.10, 1.68 | |
| Seconds until ready | 1.9, 1.5, 1.5 | 0.6, 0.7, 0.7 | |

In each run all 320,008 requests got a result, without a violation, and all eight plans met their target. **Without images, 0.7.0 needs more CPU time than the baseline and has a higher p50.**
Its p99 is within the baseline's range, and only the tail beyond that is shorter. The causes were not examined here.
