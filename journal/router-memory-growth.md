# Edge routers gained memory beyond their caches

**Found by** [a soak](full-port.md#the-soak), in which routers gained 1 MiB in ten minutes with no plateau.

**Method.** Two edge routers had a content store of 256 KiB and a blob store of 1 MiB. They served about 550 requests/s in all, over
TLS with constant reconnection: NDN and HTTP calls, blobs, large results, lookups, cancellations, dropped calls and unknown names. A compute node
restarted every two minutes. One run used a release build, and two a build that counted live heap bytes by allocation size.

| Run | Early | At the end |
|---|---|---|
| Release build, 55 minutes: anonymous RSS, MiB | 8.6 and 8.2 at minute 12 | 9.0 and 8.5 |
| Counting build, 48 minutes: live heap, MiB | 4.0 and 4.1 at minute 10 | 4.2 and 4.2 |

**Causes.**

- One B-tree grew steadily, by 1 kB a minute. The reply backlog kept an entry for each closed connection that had ever had 64 KiB queued,
  until their sum reached `max_transfer_bytes`, so for at most 4,096 connections.
- The rest came in a few steps of buffers above 32 KiB. By reading, those are the transport's spare send buffers, which keep their largest
  capacity and are bounded at 32 MiB for each event loop. The counts have no stack traces to confirm that.

**Fix.** Closing a connection removes its backlog entry. In a further run of 12 minutes that allocation size no longer grew. The spare buffers stay.

**Test.** `routers_keep_nothing_for_devices_and_requests_that_have_ended`, which measures the forwarders' heap.

**Not shown.** No unbounded growth was found, but RSS still rose by about 0.1 MiB in ten minutes, so no run has reached a plateau. The
links that hand-offs open still stay open, and are bounded by the number of compute nodes. The stand-ins' log is rotated at 1 GiB, which
`a_full_log_is_rotated_once_for_all_of_its_writers` tests.

## An accelerated soak

Three edge routers and six zone routers served 60 rounds of 11 s on a busy host, 3 million requests in all. Each round had 6 s of `bench --workload port` at 8,000 requests/s and 2 s of the frame mix,
each from 100 new connections. In each round one of three compute nodes was killed, paused or isolated for a second. The blob store had 4 MiB. This is anonymous RSS in MiB, as the range over the routers:

| Round | 1 | 10 | 20 | 28 | 43 | 54 | 60 |
|---|---|---|---|---|---|---|---|
| Zone routers | 3.1 to 3.3 | 6.2 to 6.8 | 10.2 to 13.6 | 13.2 to 14.3 | 13.2 to 14.3 | 13.3 to 14.3 | 13.5 to 14.8 |
| Edge routers | 17 to 22 | 30 to 37 | 30 to 41 | 38 to 41 | 36 to 42 | 35 to 41 | 39 to 44 |

- **The steady rise is the content store.** The kernel maps the pages of its log, 8 MiB by default, as results fill them. A zone router sees results only during failovers, so with a fault each minute that
  takes hours. In a second run with a content store of 256 KiB, zone routers were at 4.7 to 5.9 MiB from round 29 to round 44.
- **The steps are new peaks.** Tables and buffers keep the capacity of their largest backlog. In round 57 the host's load average rose from 50 to 110, and both runs stepped up in that minute.
  A run with glibc's allocator did the same at a load average of 190, so the steps are not mimalloc's: its edge routers went from 10 to 19 MiB in five rounds, and stayed between 18.6 and 20.7 for the next 17.
  Which tables hold that memory was not profiled.

I had blamed the spare send buffers. With a bound of 1 MiB on their sum, edge routers were at 23 to 27 MiB after 36 rounds, against 20 to 25, so that bound was not kept. No code changed. Between two peaks, memory did not
grow with the number of requests, connections or faults, and the router's limits bound a backlog.
