# What a sync costs, and five ways that did not lower it enough

**Problem.** A first-seen image request has four syncs. Release 0.4.0 hands each to a thread, which was put at 190 to 290 µs of CPU per
request, and a real disk adds about 350. A change must not let a slow disk stall the event loop, or hurt beside CPU-bound workers.

The commit "Experiment with the cost of syncs" has every variant and the scripts, and the next commit reverts it. All figures are from a
quiet 32-core virtual machine with ext4, no journal and no FUA. Variants ran in random order on new clusters, with TLS, four 16 KiB chunks
and half of the requests distinct. CPU is that of the compute nodes, in µs per first-seen request.

## Sharing a core, and fewer syncs

Six nodes, 2,400 requests/s, sleeping workers. A fourth round lost 43 s to steal and is left out.

| Variant | Disk | Switches: loop, sync thread | Added p50, ms | tmpfs |
|---|---|---|---|---|
| Unchanged | 1,325, 1,243, 1,280 | 10.8, 12.7 | 2.9 to 3.1 | 1,030, 895, 928 |
| The sync thread follows the loop's core | 1,292, 1,153, 1,182 | 11.9, 12.7 | 2.8 to 3.2 | 988, 868, 833 |
| Both are pinned to one core | 1,080, 1,177, 1,115 | 11.8, 13.3 | 2.5 to 2.7 | 872, 818, 820 |
| The executor's own syncs wait for the remote vote, to share another sync | 1,365, 1,185, 1,198 | 11.6, 11.4 | 3.3 to 4.0 | 1,048, 912, 957 |
| The same for its store only | 1,325, 1,265, 1,188 | 11.3, 12.1 | 3.0 to 3.4 | |

The unchanged edge routers moved by 10% between runs. Relative to them, following gains 5% on the disk and 10% on tmpfs, and pinning 10% on
both. Deferring gains 2% at most and costs half a millisecond: at 800 syncs a second, few find another to share.

Then three nodes on the disk, with cores that are scarce. Medians of five, with the range:

| | Unchanged | Follows | Pinned, with a 0.1 ms slice |
|---|---|---|---|
| Workers spin for 3 ms, 1,200 requests/s on four cores: CPU | 1,087 (983 to 1,142) | 1,154 (1,033 to 1,188) | 1,029 (1,000 to 1,046) |
| Added p99, ms | 26 | 21 | 21 |
| The same for 4.5 ms: CPU | 942 (938 to 1,008) | 975 (912 to 1,042) | 992 (962 to 1,012) |
| Added p99, ms | 70 | 58 | 59 |
| 12,000 requests/s, near capacity: CPU | 520 (499 to 627) | 525 (480 to 582) | 518 (462 to 565) |
| Switches of the loop | 1.0 | 2.9 | 3.5 |
| Added p50, ms | 43 (15 to 514) | 163 (67 to 508) | 242 (105 to 486) |

We expected pinning to hurt the tail beside busy workers, and it did not. But the gain comes from not waking idle cores, so it is gone exactly
when CPU matters. Near capacity the two threads preempt each other, and latency looks worse, within a wide spread. Pinning would also have to
choose cores among the nodes of one host, and undo the mask in every worker. Neither is kept. A short slice for the sync thread alone changed nothing.

## io_uring

The prototype uses the `io-uring` crate and submits from the event loop. Kernel workers are counted over the whole host. Medians of five:

| | Process | Kernel workers | Sum | Added p50; p99, ms |
|---|---|---|---|---|
| Disk, unchanged | 1,269 (1,210 to 1,340) | 99 | 1,368 | 3.0; 5.1 |
| Buffered, `O_DSYNC` | 1,329 (1,290 to 1,379) | 101 | 1,430 | 3.1; 5.4 |
| `O_DIRECT` and `O_DSYNC` | 1,044 (946 to 1,065) | 225 | 1,269 | 2.7; 4.8 |
| Beside 3 ms spinning workers, unchanged | 1,033 (958 to 1,083) | 83 | 1,116 | 4.9; 19 |
| The same, direct | 863 (804 to 938) | 244 | 1,107 | 3.7; 15 |
| tmpfs: unchanged, buffered, direct | 946, 981, 996 | | | |

Counted by process, direct writes gain 18%, which we first took for the result. But a kernel worker now flushes the device, with 13 switches
per request instead of 4. The true gain is 7% with idle cores and none beside busy workers. It would cost a second write path, because containers
forbid io_uring and some file systems forbid `O_DIRECT`, and the fault tests, which replace libc's calls, could not see it. It is not kept. On a device with FUA no
flush is needed, so it may pay there; we had none.

## Why so little is left

A loop that only syncs 600 bytes and replies took 108 to 121 µs per sync on the disk when it wrote inline, and 161 to 203 through a thread. On
tmpfs it took 20 to 25 and 63 to 70. So the hand-off is about 45 to 80 µs, and the device's share is larger than that.

The third copy and the commit already ride on later writes and syncs. Of the four syncs, the proof needs all: two grants before the run, and
two copies before the reply. The engine's timers are rounded to 25 ms, which bounds their wake-ups at 0.2 per request. In a profile the claims
crate has 6.3% of a compute node's samples and the store 2.3%, with no function above 0.5%, and arming timers has 0.1%.

One allocation was on every sync: the batch's buffer, which the other thread freed. It is now reused, and 1,000 syncs allocate 23 times instead of
1,156. That is too little CPU to measure.
