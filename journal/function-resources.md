# CPU priority and memory limits without cgroups

**Problem.** An independent tester (a model) ran three plans of eight CPU-bound processes each beside an OCR function that needs 20 ms of CPU time, 40 times a
second with a deadline of 200 ms, on three cores. Slots did not help, since a slot does not bound a function's processes. In my two runs no OCR request
got a result. The only memory limit was `ulimit -v`, which applies to each process and makes a model fail with an error. A node cannot count on a
delegated cgroup: it has none in a plain container or under `nearfield up`.

## Priority

The reaper lowers the priority just before it executes the command. Short functions get nice +3. For long ones, in debug builds on a busy host:

| Long functions | Results | OCR's median, ms |
|---|---|---|
| No plans | 100% | 28 |
| No priorities | 0%, 0% | |
| Nice +15 | 100% | 64, 48, 47, 52 |
| Nice +19 | 100% | 53, 52 |
| Nice +15 and a slice of 3.9 or 10 ms, so that others preempt it | 100% | 63, 34; 37, 59 |
| **`SCHED_IDLE`** | 100% | 30, 26, 28, 25 |

I first chose nice +15, which passed that test and cannot starve a plan. It was wrong. These are three alternating runs of
`benchmarks/dense.py --node-rates 1200 --seconds 5` on a quiet 32-core guest, beside 64 spinning shells in the same session:

| The shells | Results, % | Crops' p50, ms | Crops' p99, ms |
|---|---|---|---|
| None | 100, 100, 100 | 25.9, 25.6, 25.3 | 34.7, 31.7, 33.7 |
| The node's priority | 50, 60, 59 | ∞ | ∞ |
| Nice +15 | 85, 88, 85 | 264, 154, 174 | ∞ |
| **`SCHED_IDLE`** | 100, 100, 100 | 30.2, 30.6, 30.9 | 49, 71, 70 |

The runs that lost requests also had 2 to 35 late replies, and one without priorities had a missing reply. My explanation, which I did not trace: with a nice value no core is idle, so
the kernel wakes the node's threads on each other's cores, and they wait for a tick. It treats a core that runs only `SCHED_IDLE` threads as idle.

The price is that a long function gets under 1% of a core that other work fills, while its `max_runtime` goes on. Short functions cannot have the same
policy, which has no levels, so those that fill every core still slow their node.

**Autogroups.** Without a CPU cgroup, the kernel first divides the time among sessions, and nice values count only inside one. A session for each function would
bound a plan's share however many processes it has. But it would start with the node's weight, and an unprivileged process may change an autogroup's nice value only ten times a
second on the whole host, which programs exceed. So functions stay in the node's session, and the sampler corrects the sessions that they start. With
24 planners at nice +15 that each call `setsid`, 97% got a result.

## Memory

| Option | Outcome |
|---|---|
| `RLIMIT_AS` or `RLIMIT_DATA` | For each process, not the tree. CUDA reserves far more address space than it uses. |
| The sum of resident sets | Cheap, but a pool of eight forks counts its model nine times. Kept as the filter, and as the metric. |
| `smaps_rollup` | Its shared memory includes the node's blobs, which the function cannot control. |
| **`Pss` of writable and anonymous mappings in `smaps`** | Chosen, once the sum has exceeded the limit |
| Each reaper samples its own tree | Rejected. A kernel without `/proc/PID/task/TID/children`, like the one that I tested on, needs a scan of `/proc` for each. |

One sampler for the node lists `/proc`, and reads a process's parent only when it first sees it, since nothing enters or leaves a subreaper's tree.

Sampling misses a program that ends between two samples. Tokio's `wait` discards the child's `rusage`, but the difference of `RUSAGE_CHILDREN` around the poll that
reaps it is the same figure.

The order of the out-of-memory killer needed no change: functions already had an `oom_score_adj` of 1000. I considered putting long functions before short
ones, and did not: with equal values the kernel takes the largest process, which is more often the cause.
