# A `long` function starved, and got a saved timeout

**Found by** an independent tester (a model), from a documented limit. While short functions filled two cores, a `long` job that needed 1.5 s of CPU time
exceeded its `max_runtime` of 15 s. A starved worker was also slow to exit when killed.

**Cause.** Long functions had the policy `SCHED_IDLE`, whose weight is 3, against 526 for a short function's thread
([function-resources.md](function-resources.md)).

**Fix.** A long function starts at nice +6, with a weight of 272. That alone would let a pool of eight take most of a core, so the sampler lowers its further runnable
threads until they share the weight of one. The job now takes 7.8, 11.0 and 11.1 s under that load.

Without a privilege, a priority can only fall. That rules out starting as `SCHED_IDLE` and promoting a starved function. It is also why the oldest runnable thread is exempt:
a worker's main thread would otherwise stay low after one parallel request. Leaving waits out of `max_runtime` would have ended the false timeout, but not the starvation.

**Cost.** An OCR function of 20 ms with a deadline of 200 ms, beside three plans of eight processes on three cores. Each row has three runs, alternating with the last row, on a host
that was also compiling. The variants were set by the planner itself.

| The planners | Results of 320 | OCR's median, ms | p99, ms |
|---|---|---|---|
| 0.7.0: all `SCHED_IDLE` | All | 27, 27, 28 | |
| All at +15 | All | 101, 89, 69 | 156, 139, 168 |
| One at +6, the others `SCHED_IDLE` | All | 41, 44, 42 | 57, 74, 59 |
| One at +6, the others at +18 | All | 71, 74, 65 | 140, 106, 103 |
| As chosen, with `SCHED_BATCH` | 318, 318, 320 | 70, 100, 64 | 149, 179, 100 |
| **One at +6, the others at +14** | All, in nine runs | 55 to 103 | 81 to 161 |

The third row is faster, but a pool's `map` waits for its starved members, so the job would still time out. It is kept only for 20 or more threads, where no nice value is low
enough. That also protects the measured case of a solver that fills a large host, where a nice value lost 15% of the main job's requests. That benchmark was not repeated.

A node with a long function's process now lists `/proc` ten times a second, as it does for `memory_bytes`.

**Tests.** `long_functions_have_a_lower_priority_than_short_ones_and_their_reapers_have_the_nodes`, and `the_further_processes_of_a_long_function_share_the_weight_of_one`.
