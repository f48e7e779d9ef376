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
about 260 MB meanwhile, more than that 5%, so the figure is nearly the time until all of the space had returned. We did not separate
the sweep from the compactions and their time budget.

## Repair

The goal is a p99 within 20% of steady. It rose by 51% and 53%, and by 46% with the small store's value files evicted (84 s). We expected
the disk to be the cause, but the two sources' event loops were 89% and 100% busy. A source lists 512 outcomes with one range read, and
then reads each again to send it. Every completed read wakes the event loop, which examines the whole parked message again.

We tried answering those lookups from the cached range, and comparing a listing with one range read. In alternating debug builds on a
crowded host, 1.2 million results took 77 and 65 s with that change and 95 s without. The p99 during the repair was 91 and 77 ms with
it and 76 ms without, so it was not kept. Presumably a cheaper batch only makes the next one start sooner. A pause in proportion to each batch's
duration has not been tried, and would lengthen the repair.
