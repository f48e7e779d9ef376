# A restarted node's catch-up saturated the event loops

## Problem

Under dense load, requests got `busy` for about 5 s after a compute node had restarted. While it was down, none did.

## Cause

The node fetches what it has missed by key, up to 256 outcomes in a message, and checks listings of 512 keys against its own disk. Such a message waits until
all its outcomes are in memory, with 16 reads in flight. Every completed read retried it, and each retry probed the filters and the cache for all keys that were
already loaded. That is quadratic in the message's length. In a profile of the three protocol threads after a restart, retries were 22% of the samples and those probes 17%.
The busiest threads had about a quarter to spare, so the edge routers saw a growing transit time and limited new work.

## Options

`benchmarks/dense.py --node-rates 3000 --lose compute-0 --seconds 12` on 32 Zen 3 cores, with the variants in turn and three seeds. The node is down for the
middle 4 s, and the percentiles are those of the last 4 s, in ms. Other tenants took 6% and 2% of the CPU time in the first seed's first two runs.

| Variant | `busy` | Crops' p50 | Crops' p99 |
|---|---|---|---|
| Unchanged | 2,130, 567, 2,076 | 56, 46, 48 | Infinite, 174, infinite |
| **A waiting message keeps the list of keys that it still lacks** | 505, 0, 0 | 43, 35, 37 | Infinite, 62, 59 |
| Only a lower copy rate: one outcome per write and 3,333 a second, not four per write (two seeds, in an earlier series) | 0, 0 | 37, 36 | 109, 111 |
| Both | 0, 0, 0 | 37, 34, 35 | 59, 65, 52 |

The list is kept. Once it is empty, the message checks all keys again, because a flush empties the store's cache and the event loop must not read the disk.

The lower rate was not kept. Beside the list it gained only in the disturbed run, and it lengthens the time with two copies by an amount that was not measured. A node with
even less spare time can therefore still answer `busy` during a peer's catch-up. A node with an empty disk copies results in bulk, which was not measured here.
