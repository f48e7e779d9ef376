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
