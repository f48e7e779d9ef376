# An upload stayed with the last sampled device, however slow

**Found by** an independent tester (a model), as a regression of [sampling a router again](fast-device-behind-sampled-router.md).
After the uploader disconnected, a device at 100 kB/s continued, and one at 1 MB/s beside it missed its deadline in 3 of 3 trials.

**Cause.** A router gives the next transfer to the waiter whose sample arrived last, which is right if that sample has won. It also
counted every waiter that its next hop had sampled as measured, although none had been compared with that transfer.

**Fix.** A transfer that follows a sample for the next hop starts a new measurement, so the router samples its other waiters itself.

**Test.** `upload_continues_from_the_faster_sampled_device_after_its_source_disconnects`.

**Cost.** The slow device uploads for at least 1 s before it is replaced, and each device may upload a second sample. No format changes.
