# A log of every reply

## Problem

Only failures left a record, so nobody could say what a camera got at 03:12. The log has to fit a disk limit, and 2% of an edge
router's CPU, which is about 3 µs a request.

## Options

| Option | Finding |
|---|---|
| One log for results and failures | At 150 requests/s results displace a failure within a day or two, where the failure log kept it for months. A search for failures would read a gigabyte on each of 400 routers. Rejected by calculation. |
| Plain JSON Lines | A record has about 380 bytes, so 1 GiB holds five hours. Last night's request would be gone by morning. |
| A binary record | About 115 bytes by calculation, and no standard tool reads it. Not built. |
| JSON Lines, one Zstandard frame per batch, in two logs with the same code | Built. The digest's 32 bytes are most of what remains. |

A process never appends to an older segment, so a torn frame is always the last of its file. Segment names carry their start time,
and a search with a time opens only the segments that overlap it. Without a time, a substring search skips lines before any is parsed.

The writer sleeps 2 s between batches of results, so it wakes about once a second instead of once per request. A search writes the queue
first, so that an operator finds the request that they have just sent.

The router-wide limit of 10,000 failure records a second is gone: the bounded queue does its job.

## A version that fails every call

`status` polls once, so it cannot compute a recent failure rate from counters.

| Option | Finding |
|---|---|
| Edge routers report the last minute's failures | One bad image that a camera retries looks like an outage, and so does the minute after any real one. |
| Consecutive failures per node | At 150 nodes and 1% errors, some node's last run has always failed. |
| Nodes report the age of their last success and last three failures | Built. Three failed runs after the newest success anywhere are an outage. A saved error never runs again, so retries do not count. |

## Rates

A version's window grew until it held 200 replies, idle time included, so a new canary's rate was up to 20 times too low. A rate now covers
at most ten seconds, and no window reaches back before the version's first reply.

## Its cost

Each record had eight strings, which the writer's thread freed, and each batch faulted in a new buffer and compressor. The event loop
now appends a borrowed record to one buffer, and the writer reuses its own. The files are unchanged.

That did not reach 2%. Beside a cluster with `router.result_log_bytes = 0`, at 150 requests/s per edge router without images or TLS,
the log costs the event loop 1.9, 3.5 and 2.9 µs per request and its thread 2.8 to 3.0, which is 4% of 138 µs. With images the same
time is about 2.5% (calculated). I expected the thread to gain a third, as page faults and unmapping had that share of its profile. It
gained nothing: it now builds the strings itself. A binary file would remove its JSON and most of its compression, and was not built.

A later profile counted the log's samples among all of an edge router's, at 150 requests/s each, in one run per row on a busy host:

| | Its thread | Queuing the record | The parameters' digest | Sum |
|---|---|---|---|---|
| The image request | 0.9% | 0.7% | 0.3% | 1.9% |
| No images or TLS | 1.8% | 1.1% | 0.4% | 3.3% |

A third of the thread is Zstandard, a third JSON and a sixth hexadecimal. A binary file could therefore bring the second row to about 2%
(calculated), but `zstdcat` could no longer read a dead router's log. The format stays.
