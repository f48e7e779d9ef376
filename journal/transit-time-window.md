# A window that tells a stall from an overload

## Problem

A five-minute test at 200 requests/s got 29 `busy` replies within 0.6 s while other tests loaded the host. The same
[window](edge-window.md) also [relapsed](overload-relapse.md) in a real overload. It counted everything outside upload, queue and run as
backlog, so slow syncs closed it, to half of the few entries of a light load. Entries without progress closed it during any pause of over
850 ms. And a second of prompt results removed it, whatever it refused.

Which of the first two caused the test's failure was not recorded. New situations of `nearfield-sim load --compute-nodes 3` reproduce both, with seed 0:

| Situation | `busy` before | Now |
|---|---|---|
| `slow-disks`: syncs take 200 ms for 4 s, at a tenth of the port's load | 189 of 544, and 95 afterwards | 0 |
| `process-stall`: compute nodes stop for 0.6 s; for 1 s, at a quarter | 9; 60 | 0; 0 |
| `disk-stall`: one sync takes up to 1 s, at a quarter | 0 | 0 |

## Design

The signal is the *transit time*, a result's latency less all its stages on the compute node. The limit begins when that keeps
growing, since a stall delays the first request most and an overload the last. It then follows the delay proportionally, as in TCP Vegas, and
ends only when it has refused nothing for 1 s. One limit covers all functions: with 60 of them, each had too few samples and a minimum of two entries.

The score with its three weights, the overdue entries with their timer, and the two rules that ended or prolonged a limit are gone. An entry
leaves the window at its first progress report, so [long runs](window-filled-by-long-runs.md) cannot fill it. It weighs one more for each
128 KiB that it carries. Pulled inputs are not weighed, because their size is unknown at admission; the weights' gain was not measured.

## Options

Shares of the highest rate in `cpu-overload`, as lowest/median over seeds. Rows with few seeds only show a direction.

| Design | Seeds | 1.5 times: 1 to 6 s; later | 3 times: 1 to 6 s; later |
|---|---|---|---|
| Before | 40 | 0.40/0.60; 0.65/1.01 | 0.33/0.41; 0.41/0.85, 18 seeds under 0.8 |
| Transit time alone, target 100 ms | 6 | 0.39/0.52; 0.47/0.59 | 0.34/0.40; 0.49/0.69 |
| The same, target 25 ms | 6 | 0.48/0.59; 0.88/1.04 | 0.34/0.40; 0.42/0.93 |
| With all of the claim and the store. A slow disk then holds the limit at its minimum. | 6 | 0.48/0.57; 0.89/1.01 | 0.34/0.41; 0.89/0.95 |
| With them up to three times the transit, starting at a quarter of the deadline | 12 | 0.45/0.51; 0.82/0.97 | 0.33/0.40; 0.41/0.90 |
| Starting at an eighth | 6 | 0.53/0.63; 0.80/1.04 | 0.37/0.44; 0.89/1.03 |
| At a sixteenth, by the sum with claim and store. Too close to a busy host's jitter. | 6 | 0.64/0.68; 0.95/1.06 | 0.41/0.51; 0.94/1.12 |
| An eighth, and a new call does not end the back-off of a device's probes | 12 | 0.48/0.60; 0.88/0.97 | 0.32/0.41; 0.88/0.98 |
| An eighth, and no `Update` for a shed entry | 12 | 0.49/0.55; 0.88/0.96 | 0.39/0.44; 0.94/1.03 |
| That only after its deadline, with the growth rule below (chosen) | 12 | 0.42/0.60; 0.84/0.98 | 0.39/0.48; 0.92/1.05 |
| **And the [back-off of lookups](zone-return.md)** | 40 | 0.46/0.62; 0.87/1.01 | 0.35/0.52; 0.47/1.08, one seed under 0.8 |

I expected transit time to suffice. But a node without CPU time reads faster than it finishes, so the backlog first grows in its
claims. I also expected the devices' probes, 4,250 a second in a collapse, to be the remaining cause. Spacing them changed nothing.

| Also considered | Finding |
|---|---|
| Holding requests at the edge router, with CoDel's timeouts | Not built. With a slow disk the window would still starve the held requests, and devices would keep uploading. |
| A limit of the highest recent rate times half the deadline, as in BBR | Not built. It allows a standing backlog of 1 s, in which probes take the CPU time. |
| Confirming by a request that arrives after the first late result | At five times the capacity the backlog reached 3.3 s, against 1.7 s when comparing samples in order of arrival. |
| A baseline that drifts upwards at the minimum limit | It stops as soon as the limit rises, so a path that had become slow stayed limited. |
| Zone routers also withhold inputs from silent nodes | The pulls then cross two zone routers: 12 missed deadlines after a stall of 1 s. |

## The compute node's queue

Eight requests per slot cover 160 ms, so after the edge router's fix a stall of 1 s still cost 21 `busy` replies at the node. A queue may now exceed
its capacity for a wait of 1.5 s times the recently idle share of the slots. An overload leaves no idle share, and the same queue as before.

The runs that a stall had delayed also raised the mean runtime, and requests were refused as too late. They now count as one outlier.

## Limits

- One seed of 40 still serves under half at three times the highest rate, and two more under 90%.
- In its first six seconds, a sudden overload is still served at only about half of the highest rate.
- Two stalls without a prompt result between them, of which the second is longer, start a limit.
- With seeds 0 to 5 of the three situations, one request got `busy`, after all nodes had stopped for 1 s, and 25 missed their deadline in one run of `slow-disks`.
- A stall of all nodes at the port's full load, with zone routers of 0.03 cores, failed up to half of the requests before. It was not measured again.

## Many functions

`benchmarks/dense.py --node-rates 1000 --seconds 9` on a host with a load average of 105, one run each, had no `busy`:

| | Crops' p99 | Frames' p99 | Compute main thread, µs per request |
|---|---|---|---|
| One function | 51.6 | 74.6 | 294 |
| 60 functions, 7 deployments | 56.1 | 85.2 | 378 |

With 60 functions, about 11% of that thread is in the scheduler's loops over all functions, most of which are idle. A list of the active ones
would remove that, and was not built.
