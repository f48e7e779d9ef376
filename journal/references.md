# Results as inputs

A result could not be an input, so a pipeline downloaded each intermediate and uploaded it again. With 50 cameras on one
166 KB frame, 73 MB crossed the links for 0.6 MB of unique data. The goal for a reference was one added round trip, and
none on a node that holds the result.

## Reading the result

Only the last option was built. The others were rejected from reading the code, and have no measurements.

| Option | Added round trips | Verdict |
|---|---|---|
| A lookup job for the referenced identity | 2 above 32 KiB, and 1 on a holder until the lazy commit arrives | The reference would need the whole parameters. A key has one operation, so a read would wait behind a job of that key, and two requests could wait for each other. |
| An Interest to a replica, with the first range request behind it | 1 | The same problems, and a second path as its fallback. |
| Range requests to one replica after another, answered from its disk | 1, and 0 on a holder | Chosen. |

The wrong first guess was that a read needs a quorum, as a lookup does. The parameters already name the content's
SHA-256, so any copy that matches is right. The holder only checks deletion and expiry.

The fetcher retried 64 invalid copies, which suits many devices behind one router. A forged digest would have read a
64 MiB result 65 times, so reads stop after three.

## No cache

The blob cache serves any request that knows a digest, so referenced bytes in it would outlast a deletion and bypass
the edge router's check. They stay out of it. A cache by reference
would need the result's expiry from the holder, and was not built: concurrent jobs share one read, and later ones read
again. Reads take no part in the upload election, which would add a round trip, so each zone's executor may read once.

### The bytes still reached the caches

That covered one job. Its function passed the input to a child, which pulled it like any upload, and 48 of 48 calls that
named only the digest succeeded after `delete`. A submission's copy had also lost track of which blobs were referenced,
and a hand-off to release 0.4.0 sent the bytes on purpose.

| Option | Verdict |
|---|---|
| The gateway gives the child the parent's references | A child would fail once the result expires, and a submitted parent would rerun for ever. The gateway does not see large parameters, so each child would read every reference. It misses a function that attaches the bytes itself. |
| Mark each segment as uncacheable | Attachments and HTTP parts would need marks of their own. |
| No call from a function fills a cache | A parent's frame would cross a link for every child. |
| One flag, `PRIVATE_INPUTS`, on every request that descends from referenced inputs | Chosen. It is inherited like the priority, and replaces the hand-off's references. |

The flag covers the whole request, so an uploaded frame beside a referenced input is not cached for that run's children.

## Merging

Routers merge only requests with equal references. Adding a later waiter's references to a pending Interest would need
a new message, and one forged reference could fail the other waiters. The executor merges instead.

## Measurements

`nearfield-sim path`, with nine compute nodes and a result of 400 kB: 4 round trips on a holder, as for an attached
image, and 5 elsewhere. None of 2,000 seeds of the `pipelines` suite failed. Its first version called each stage within
2 s of its input, and never met an unreadable reference in 100 seeds; a second, later burst does.

Median milliseconds of a Python call whose worker only reads its blob, in three runs that alternate the two kinds.
Development build, TLS, six compute nodes on a shared host. The upload crosses loopback, and is hashed before the timing.

| Input | Calls per run | Reference | Upload |
|---|---|---|---|
| 1 kB | 30 | 4.0, 4.0, 4.1 | 3.3, 3.1, 3.3 |
| 64 KiB | 30 | 3.7, 3.7, 3.9 | 3.1, 2.9, 3.1 |
| 400 kB | 30 | 5.1, 4.8, 4.6 | 4.9, 4.9, 4.9 |
| 4 MiB | 8 | 10.8, 10.4, 10.4 | 16.9, 13.5, 12.6 |
| 60 MiB | 1 | 112, 143, 139 | 114, 104, 131 |

A small reference costs about 0.7 ms more. The likely cause, not confirmed, is that a local read yields the event loop
through a timer, which tokio rounds up to its 1 ms tick.

With one node paused, 40 calls with references all succeeded, the slowest in 246 ms. With it killed, the slowest took 6 ms.

## One round trip for larger results

With the window of 512 KiB, a larger result took a round trip for each window. Requesting all of it at once would make the
holder copy up to 64 MiB in one turn of its event loop, and overflow the 32 MiB queue that claims share. A node's remote reads
now share 3.5 MiB beyond their windows, so one result of 4 MiB takes one round trip; `nearfield-sim path` has 5 in all for
4 MB, as for 400 kB. A larger result keeps that window. Hashing it takes 3 ms, so it should hide any shorter round trip. The
delay that such a read adds to the holder's other requests was not measured.

## The gateway's HTTP bodies

A function that sent 24 bodies of 60 MiB at once raised its node's peak memory from 43 to 3,237 MiB.

| Option | Verdict |
|---|---|
| Stream the body | The parameters decide which blobs to add, and name the child to cancel, so up to 16 MiB would still be buffered. |
| Refuse with `busy` past a budget, as an edge router does | One parent's calls would fail another's. |
| A budget for each process | The bound would grow with the slots. |
| Wait for a budget of the node, and hold it only until the body is sent | Chosen: a peak of 549 MiB, with all 24 answered. |

No reservation is held while a call waits for its reply, so a parent cannot keep one from its child. The gateway had kept each
body until then, for the parameters, and now keeps only their digest.

## A bug in lookups

The first end-to-end test looked up a saved 49 kB result that no router had cached, and got `running`: the download of
its segments counted as a run's progress.
