# Measuring on separate machines

One host hides the network and shares one disk among all nodes. Three questions needed separate machines: the default of
`hedge_delay`, the cost of losing a machine at peak, and scale-out. [The figures](../docs/performance-machines.md) are from commit
37d42ca.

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

In the second run of the full port, p99 per second rose from about 75 ms to 100-170 ms, from 7 s to 30 s after the fault. That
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
