# Syncing at once or batching adaptively

## Problem

150 nodes on one disk ask for 90,000 commits a second, and the disk completes about 20,000 syncs. An outcome first waits
for the sync in progress and then for its own. Kernel stacks showed each sync queueing up to three times: for the data,
the inode and the cache flush.

## Options

1. **At once.** A sync starts as soon as the previous one has ended, and covers everything that arrived meanwhile.
2. **Adaptive.** After each sync, the node waits as long as that sync took. We expected half as many syncs in the disk's
   queue, each twice as fast, and so a p99 lower by a quarter.

Commit 97fad89 has the second in the `commit` benchmark (`--batching-ratio 1`). Three alternating runs of each, on an
otherwise idle 32-vCPU virtual machine. The first pair with 150 stores lost 3.5 and 7.8 cores to steal.

| | At once | Adaptive |
|---|---|---|
| 150 stores: commit p50 | 12.4, 11.0, 10.4 ms | 17.6, 12.6, 11.8 ms |
| commit p99 | 36.3, 25.5, 20.0 ms | 43.5, 24.0, 22.2 ms |
| CPU per request | 121, 113, 104 µs | 123, 98, 94 µs |
| bytes written per request | 2,150, 2,250, 2,340 | 1,700, 1,870, 1,890 |
| One store: commit p99 | 0.87, 0.74, 0.59 ms | 1.47, 1.05, 1.03 ms |

## Decision

Sync at once. The guess was wrong: waiting saved about a tenth of the CPU and a fifth of the bytes, left p99 within the
noise, raised p50, and cost a node with its own disk 0.3 to 0.6 ms at p99. A likely reason is that the kernel already
merges concurrent cache flushes, so a deep queue is cheaper than our model assumed.

On a machine busy with compilers, the same comparison at ratio 0.5 gave p99 from 0.2 to 12 s and favoured batching in both
of its pairs. Those runs differed from each other far more than the designs did, so we discarded them.
