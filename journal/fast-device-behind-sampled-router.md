# A fast device waited behind a slow one at a second edge router

**Found by** a developer (a model), as a limit of the [fix for slow uploaders](slow-uploader-delays-merged-call.md). On real processes,
with one slow device at each of two edge routers, a fast device at the second missed a deadline of 8 s in 6 of 6 trials.

**Cause.** The executor and zone routers sampled each link once, and an edge router answered with its first device.

**Fix.** A router answers a sample with a waiter that it has not measured, and gives the next transfer to the waiter whose sample has
arrived last. If it has or gains another waiter, it repeats its `Update`, after which its next hop may sample it again. Links that have had no
sample come first, so many slow devices behind one edge router do not delay the others' first turn.

**Rejected.** Sampling routers periodically. One of release 0.5.0 would ask the same slow device each time.

**Tests.** `upload_moves_to_a_fast_device_behind_a_slow_one_at_another_edge_router` and the two tests after it, and the executor's
`update_from_a_router_allows_one_more_sample_during_a_slow_upload`.

**Cost.** Every merged device may now upload a sample, which widens [a known gap](merged-request-uploads-sample.md). An update for
another reason, such as a later deadline, can cost a device a second sample. Samples are at least 1 s apart, so a fast device still waits that long for each
slow one that is sampled before it. No format changes.
