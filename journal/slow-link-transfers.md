# Transfers failed while a slow link carried their bytes

An independent tester (a model) limited a device's link. At 10 Mbit/s, a call with eight 1 MiB blobs got `missing-blob`, and
four concurrent uploads or twelve concurrent downloads got `progress-timeout`. At 400 kbit/s a single transfer failed.

**Cause.** Every timer watched one transfer, but a device's transfers share one queue, with 512 KiB each. The executor restarted a
waiting upload after 1 s, which discarded the queued window and queued another. A single segment could outlast that second too.

**Fix.** Both ends of a device's connection [time the connection](../docs/internals/transfers.md#slow-links), down to parts of a
frame or a TLS record. Two faults with the same cause were found by reading:

- After a real outage of 1 s, the restarted upload asked the only device for its window again. The edge router now resumes the relay.
- Over 64 concurrent downloads exceeded `max_device_queue_bytes`, so the edge router closed the connection. A device now runs 16.

**Not built.** Serving ranges in rotation, in smaller segments, needs the sender to see the backlog, which a TCP proxy hides. It
would also leave a minimum rate for each transfer. Longer timeouts would delay the takeover from a silent device.

**Tests.** `slow_links` in the cluster's blob tests and the forwarder's tests, and `slow_link` in the client's device tests.

**Cost.** Two new link messages, one behind a capability. An edge router of release 0.5.0 counts `Receiving` as an invalid frame.
A slow device that keeps sending now keeps a merged request's upload, where a faster one used to take over. A failure notice on a
slow link arrives behind the bytes in the socket, and the device waits for it. Throughput on fast links was not measured again.
