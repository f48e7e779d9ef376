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

## Packet loss looked like a slow link

The simulator later found failure notices that came 3.2 s and 5.2 s after a call's last progress, about once in a few hundred seeds.

**First cause.** Under packet loss, a segment arrives while another transfer has waited, which is the sign of a slow link. One such
event restarted the timeouts of all the device's calls. The edge router's own notice was on time, but the loss delayed it too.

| Option | Verdict |
|---|---|
| Postpone only calls whose Interest may not have arrived | It covers a slow uplink. On a slow downlink, the progress reports of every call are delayed. |
| Report the activity to the caller as progress | It would hide the late notice, and not prevent it. |
| Postpone by less than 3 s | The notice is still late if the event comes near the timeout. |
| Measure the queue with a probe, and postpone only behind one of 1 s | Kept. Behind a shorter one, progress reports arrive in time without any help. |

A probe overtakes Interests with attachments in the device's own queue, so those are postponed while that queue is not empty.

**Second cause,** which the first fix did not change although the symptom was the same. A cancel gets another 3 s when it is confirmed
on a link with a long round trip. After an outage, the backlog of probes shows a long round trip on a fast link. The device now sends
the same probe behind its confirmation, and takes the 3 s back if that is prompt.

**Cost.** When a link suddenly becomes slow, a call that has already been silent for over 2 s times out, where it used to wait for
a reply that might be queued.
