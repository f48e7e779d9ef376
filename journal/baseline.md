# The baseline

The tag `baseline` is commit `d93948c579da3f228db6e803a508bef9a7cd661b`: the first on which the whole main job passed its
tests on real processes (`crates/nearfield/tests/main_job`, with the 90 s plan). It already has controllers and leases.

`benchmarks/port.py` with its defaults, once, on an otherwise idle 32-vCPU AMD EPYC virtual machine with data on tmpfs:
400 edge routers, 150 compute nodes, 30,000 devices, 60,000 requests/s for 120 s, stand-in CPU share 0.

| | |
|---|---|
| Cluster ready | 1.2 s |
| Requests | 7,200,120: all results, no busy reply, no violation |
| First-seen OCR | p50 44.6 ms, p99 484 ms, p99.9 589 ms, max 720 ms |
| Send lag of the load generator | p99 393 ms |
| Stack plans within runtime + 5% + 0.5 s | 120 of 120 |
| Cores | 29.6 busy (compute 20.0, edge 5.6, zone routers 1.9, load 2.3), 0.55 stolen |

The host was saturated: most of the p99 is the load generator waiting for a core. Runs of 12 s on a slightly earlier commit
gave p99 40, 47 and 116 ms, so short runs flatter. The stores have flushed little by then, and compute nodes use 18 cores
rather than 20.
