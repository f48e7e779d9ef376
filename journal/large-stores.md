# What grows with a store

[The manual](measurements-0.5.0.md#large-stores) has the figures at 1.2 and 11.6 million results per node. Memory, restarts and reads
hardly grow. Repair and the return of space grow with the store.

## Counting each function's results

| Option | Verdict |
|---|---|
| Counters in each write | Not built. They need a write per sync, a first scan of every old store, and care across crashes and moves. |
| The full scan of `delete` | About an hour for a week's store, at the measured 85,000 to 99,000 results/s. |
| **A sample of the key space** | Chosen. It has no state, and is exact for a small store. It can miss a rare function. |

The first version looped at the last shard, whose successor wraps to shard 0.

## Returning space

The goal is two minutes. After deleting a tenth of 11.6 million results, the store was 5% smaller only after 1,080 s. The load added
about 260 MB meanwhile, more than that 5%, so the figure is nearly the time until all of the space had returned.

Temporary log lines then separated the phases. **Most of the time was the compactions' budget.** The first flushed tombstones started a
reclamation, and five or six more followed while the sweep was still running. A sweep deletes in key order, so every value file keeps live
values until its end, and those reclamations freed little. They used up the budget, and the rest of the garbage stayed below the
threshold that overrides it. On the six nodes of two runs, the next reclamation was scheduled 31 to 126 minutes later. We did not wait for it.

| Change | Effect at 11.6 million results |
|---|---|
| The sweep tells the store when it runs. Reclamation waits for its end, and then ignores the budget once. | Space returns 24 to 28 s after the sweep, with two compactions. |
| The sweep prefetches 1,024 outcomes after each batch. It used to pause, start a read, and poll for it. | The sweep took 184, 187 and 208 s instead of 271 and 335 s. That includes the first change, which removes the compactions beside it; the two were not timed separately. |

The sweep of one shard, for `delete --params`, does not override the budget, since a script may repeat it. A sweep of all shards already
takes longer than a reclamation.

| Deleting the oldest tenth | Until 7.5% of the store is free | p99 before; during, in ms |
|---|---|---|
| 1.2 million, old | 39 s, 41 s | 26; 30 and 26; 36 |
| 1.2 million, new | 32 s, 33 s | 35; 30 and 28; 31 |
| 11.6 million, old | Not when stopped after 6 and 8 min | 27; 31 in the first |
| 11.6 million, new | 221 s, 223 s, 247 s | 31; 30, 32; 30 and 37; 44 |

These are runs of `benchmarks/operations.py large-store delete` without LTO, on ten cores of a host whose load average varied from 4 to 55.
Each p99 is the median of 5 s windows. The worst window at 11.6 million was 64 ms with the old code, and 48, 87 and 202 ms with the new.
The times include the 10 s for which `delete` counts. `nearfield bench` saved only about 7,000 results a second on that host, so the stores were filled
offline, with copies of 10,000 real results under new parameters and times. Each run used hard links to those tables and value files, so deleting
one freed no blocks. A shortened retention uses the same sweep but was not timed; it also writes an expiry entry for each result that stays.

**The goal is still missed at 11.6 million**, and by interpolation from about 6 million. What remains is the sweep's one read at a time, at about
15 µs of CPU per outcome. Half of that is in system calls: with 970 value files and 32 cached descriptors, nearly every value costs an `open`, a `pread`
and a `close`. No single function has more than 6%. Parallel reads or a larger descriptor cache were not built. They gain a constant factor, and a node of the port
gains 50 million results a day. Only an index by time would avoid the scan, and that changes the disk format.

## Repair

The goal is a p99 within 20% of steady. It rose by 51% and 53%, and by 46% with the small store's value files evicted (84 s). We expected
the disk to be the cause, but the two sources' event loops were 89% and 100% busy. A source lists 512 outcomes with one range read, and
then reads each again to send it. Every completed read wakes the event loop, which examines the whole parked message again.

We tried answering those lookups from the cached range, and comparing a listing with one range read. In alternating debug builds on a
crowded host, 1.2 million results took 77 and 65 s with that change and 95 s without. The p99 during the repair was 91 and 77 ms with
it and 76 ms without, so it was not kept. Presumably a cheaper batch only makes the next one start sooner.

The sources now [limit their copy rate](zone-loss.md). On the stores and the host of the previous section, no request failed:

| Results per node | Repair | p99 before; during, in ms | Worst 5 s window |
|---|---|---|---|
| 1.2 million | 373 s | 27.5; 32.8 (+19%) | 75 ms |
| 1.2 million | 383 s | 27.3; 36.0 (+32%) | 233 ms |
| 11.6 million | Stopped after 120 s | 29.6; 36.4 (+23%) | 92 ms |

The sources' event loops were 16% to 20% busy. The goal was met in one run of three, and we did not separate the host's other load from the repair's.
**The repair takes five times as long as the 74 s measured before the limit.** The large store grew by 1.1 MB/s, which extrapolates to over an hour instead of 392 s.
Both sources were reading, yet together they sent only about the 3,300 outcomes a second that `COPY_INTERVAL` allows each. We did not find out why, and tried no other interval.
