# Measuring on separate machines

One host hides the network and shares one disk among all nodes. Three questions needed separate machines: the default of
`hedge_delay`, the cost of losing a machine at peak, and scale-out. The first series ran at commit 37d42ca, on 48 compute machines.
The [second](#second-series) followed changes to the event loop, the store, failover and the routers, and gave
[the figures of 0.3.0](measurements-0.3.0.md).

## The default of `hedge_delay` stays 4 ms

A claim and a store each ask two replicas, and the third after the delay. With a round trip of 2.6 ms and a sync of 1 ms, a store
takes about as long as the default delay, so the default could have been wrong in either direction.

| Delay | Median p50 | Median p99 | Worst p99 | TCP segments on a compute machine |
|---|---|---|---|---|
| 0 | 37.3 ms | 61.4 ms | 62.9 ms | +14% |
| 4 ms | 38.9 ms | 61.2 ms | 62.1 ms | |
| 20 ms | 39.3 ms | 64.7 ms | 73.6 ms | -12% |

Asking all three at once gains 1.6 ms at p50. Any gain at p99 is smaller than the variation between runs, and the extra messages
would be sent on a fast network too, where the 4 ms timer should seldom fire. 20 ms was worse at p99 in all three rounds. The third
runs of 0 and 20 ms met more steal, which the concurrent floor probe also shows.

## The tail belongs to the machines

Three runs of the full port each lost a machine with three or four compute nodes. They had p99s of 75, 91 and 104 ms, and 14, 7 and 56
failed requests.

In the second run, p99 per second rose from about 75 ms to 100-170 ms, from 7 s to 30 s after the fault. That
looked like a cost of eviction, although the first run had shown none. The third run therefore also sampled steal every second and
ran the floor probe throughout.

- Its slow period came before the fault, and p99 fell to 55 ms afterwards.
- p99 per second followed total steal, with a correlation of 0.77.
- The probe, which uses no Nearfield code, had a p99 of 90 ms against Nearfield's 104 ms.

Steal is therefore the likely cause in the second run too, but that run has no samples to prove it. The floor also moved on idle
machines, from a p99 of 46 ms to 32 ms in twenty minutes. Against the first figure the latency target seemed met by 16 ms. Against a
probe during each run it is met by 3 to 7 ms, and against the second it is missed by up to 2 ms. The concurrent probe competes with
the functions for cores: its sync p99 is 8 ms, against 3 to 4 ms when idle.

Every first-seen request that failed was sent in the second of the partition. That is expected of requests whose claim the lost
machine held, since their 2 s deadline passes before it can be proved dead.

The first second of load on a new cluster is the worst in every run of the port, with a p99 above 200 ms. It is included in all
figures, and was not profiled.

## Slots limit throughput before cores do

The first estimate was 340 requests/s per node: eight slots, each held for a 3 ms claim and 20 ms of work. Nodes saturated at 295
in a cluster of 6 and 267 in one of 48, with only about 6.5 of 8 cores busy. A slot is thus held for 27 to 30 ms; the remainder was
not broken down. Twelve slots on eight cores raised the use to 7.2 cores and throughput by 15% and 16%, in two alternating pairs of
runs. Latency below saturation was not measured with twelve.

From 6 to 48 machines, TCP segments per saturated compute machine rose from 20,000 to 36,000 a second, and the tunnel's CPU from
0.23 to 0.32 cores. That probably explains part of the 9% lost against linear. The sustained figure is coarse: one run of 48 machines
returned 99.83% at 12,480 requests/s, so it counts as 11,520, which is 83% of linear against the best run of 6.

## Method

- The checker compares times across machines, whose clocks were up to 42 ms apart, twice the function's runtime. They were set
  from one machine three times, and drifted by up to 32 ms in between. No false violation resulted, but six early reports count up to
  17 fewer executions than results, as they would if those were stamped before the run's start.
- The execution logs were kept outside the file system that lost power. Otherwise their unsynced lines would vanish, and correct
  results would have no logged origin.
- The clusters of 6, 12 and 24 ran at the same time on disjoint machines. The first attempt at 48 sent no load, because idle
  machines had timed out at the benchmark script's start barrier.

## Second series

It used other machines, and 30 compute machines for the port. The two series did not alternate, so their differences say nothing about
the code. The floor probe now stamps each sample and runs throughout every run, and `fault_windows.py` pools requests and floor over
the same windows.

In runs 1 to 3 of the port, p50 was 20 ms of work plus the floor's p50 plus 2 to 3 ms, and p99 was 20 ms plus the floor's p99 plus 6 to
8 ms. Per second, without the two seconds of the fault, the medians correlate at 0.95 to 0.97 and the p99s at 0.63 to 0.75. The slow
first second did not recur: its p99 was 69 to 77 ms.

### A dropped third copy

The percentiles and the checker showed nothing wrong. A list of every request above 250 ms, joined with the execution logs, showed six
identities in run 1 and five in run 3 that took 372 to 956 ms, up to 53 s after the loss. Each had one execution, which started at once.
In the four examined, edge routers of two zones had sent the identity about 1 ms apart, and one of them had the result within 46 ms.
The other's delays were 275 ms apart, the period of the claim's retransmission.

| Guess | Outcome |
|---|---|
| The second coordinator has a split vote and waits for the lost replica. | Wrong. A round does not await a suspected replica, and 7,000 such pairs on nine local nodes, one of them paused, showed no delay. |
| The executor drops its withheld third copy when another node is attached. | Found in the code. An attached third replica then needs a gap report, or the next poll a second later. |

A gap report needs four of six observers. Observers are consecutive nodes of a zone, and so are the five nodes of a machine, so one lost
machine can take three of them. One paused node cannot, which explains the failed reproduction. Commit b5136d0 sends the third copy. Run 4
lost the same machine as run 1, and the same filter found no case. The logs do not record gap reports, so that one run is the only
evidence on these machines. [claims.md](../docs/internals/claims.md) lists the observers' placement as a limit.

Four results that the lost machine had computed took 829 to 1,435 ms in runs 1 and 3. They had probably reached one surviving replica
only, and waited for the other's poll. That was not confirmed.

### One slow machine

Run 4 had twice the p99 of the others, on a newer commit, which looked like a regression. The samples of each machine point to one router
machine instead. When latency rose, its steal went from 0.2 to about 1 of 4 cores. It retransmitted 3,900 segments, against about 50 in run 1,
and a UDP probe from it had a p90 of 27 ms, against at most 11 ms from any other surviving machine. Of 13,515 requests above 250 ms, 13,427
came from its zone, from edge routers on other machines too. It ran one of that zone's four zone routers, so a router that is slow but not
silent seems to keep its traffic. The run was not repeated; three runs of that commit with burning functions, directly afterwards, had
normal latency.

The first run with burning functions met the same on a compute machine, with 14 retransmissions a second against 0.3 or fewer elsewhere.
One slow machine of 24 raised p99 from 56 to 152 ms.

### The adaptive hedge delay

A development build of the adaptive delay alternated with 38d1665 on 24 machines with burning functions.

| Build | p50, ms | p99, ms | The floor's p99, ms | TCP segments/s per compute machine |
|---|---|---|---|---|
| Fixed 4 ms | 38.4, 37.0, 37.3 | 152.4, 55.4, 55.4 | 106.9, 30.8, 32.8 | 16,400, 16,000, 14,800 |
| Adaptive | 37.2, 38.6, 37.6 | 54.6, 58.2, 57.7 | 31.9, 31.0, 33.2 | 15,400, 15,600, 14,700 |

It gains nothing measurable on this network, and cost 2 to 3 ms at p99 in the two undisturbed pairs. All three runs met the target, by 0.5 to
5 ms. The full port was not run with it.

### Method of the second series

- Clocks were set before each cluster started, and were within 7 ms of each other at the end of runs 1 to 3.
- The time of the partition is the lost machine's last answered UDP probe, sent every 20 ms. That machine neither ran nor served the floor probe.
- Execution logs were collected after the last plan had ended, so that a late duplicate would count.
- The three scale-out runs of each size used one cluster, with new data in every step.
