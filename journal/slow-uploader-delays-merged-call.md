# A slow uploader delayed a fast device's identical call

**Found by** an independent tester (a model), after [transfers on slow links](slow-link-transfers.md) stopped failing.

**Cause.** An upload left its device only after a silence. A slow device is never silent, so every merged call waited for it.

**Fix.** Routers and the executor measure each request's upload, and [sample](../docs/internals/transfers.md#blobs-and-large-results)
the other waiters of a slow one with one segment each. An edge router that gets the blob from an HTTP call sends the rest itself. A
very slow upload no longer counts as progress in the election between nodes.

**Rejected.** Moving to any untried waiter after 1 s. The device that is left still sends its window of 512 KiB, so fifty
devices on one slow uplink would fill it with discarded bytes, and the next device may be slower.

**Tests.** `slow_links` in the forwarder's tests, `one_zone_takes_over_an_upload_that_is_queued_on_a_slow_link`, and
`fast_device_takes_over_the_upload_of_a_slow_one` on real processes.

**Cost.** During a slow upload, a merged call may upload 64 KiB, and a call in another zone its whole input. No format changes.
A [later fix](fast-device-behind-sampled-router.md) finds a fast device behind a router whose sample has lost.
