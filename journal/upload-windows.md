# The window of an upload

## Problem

Inputs above 256 KiB are pulled, so that identical requests upload once. The window was 512 KiB on every link. With a round
trip of 100 ms and no rate limit, a frame of 2 MiB took 5.3 round trips more than a crop. [blob-transfer.md](blob-transfer.md)
had rejected a larger fixed window, because on a fast link it only fills the compute node's socket buffer, ahead of small requests.

Reading the client showed a second problem. It put every requested range in its send queue at once, and attached crops share
that queue. After a burst of eight frames, a crop waited behind 4 MiB, and was first only offered, which cost it a round trip.

## Who chooses the window

| Option | Verdict |
|---|---|
| The fetcher grows it from measured rates, like TCP | The first round trips are the ones to save, and most frames end within them. The fetcher also cannot tell devices apart. |
| The edge router reads the round trip from TCP | A proxy hides it, and a WebSocket often has one. |
| The edge router widens it when the first segment is late | A slow link looks the same. A device of release 0.6.0 would queue 4 MiB ahead of its other requests. |
| Attach frames | No further round trip, but every duplicate uploads. |
| The device states it in its Interest | Kept. It knows its round trip and its inputs' lengths, and older devices keep the old window. |

The device asks for its round trip times 10 Gbit/s, up to its largest input and 4 MiB. Under 0.4 ms that is the old window.
It does not estimate the rate, since a window that is too large costs nothing once the bytes wait on the device.

The edge router tells the fetcher when it binds a transfer to that device, because only then is the source known. The message
and the further requests cross the LAN while the first request is on its way to the device.

The fetcher requests multiples of four segments, which is 254 KiB. A window of exactly 2 MiB would have left 16 KiB for another
round trip, so windows are rounded up.

## The device's queue

The device keeps requested ranges in a table, and two segments in its send queue. A closed transfer drops its ranges, so a
slow device that has been replaced now sends at most 128 KiB more, where it sent its whole window.

The first design refilled the queue by a timer of 100 µs. The runtime's timers have a resolution of 1 ms, which would have limited
an upload to about 130 MB/s whenever the socket blocked. The driver now reports a drained queue, and the timer remains for drivers
that cannot, such as a browser.

Attached inputs may fill the queue to 256 KiB, and would starve segments, so each one also admits a segment.

## Result

Extra round trips of a 2 MiB frame, at a round trip of 100 ms, from the medians of seven calls on a busy host:

| Client | Servers | Round trips |
|---|---|---|
| 0.6.0 | New | 5.08 |
| New | 0.6.0 | 5.20 |
| New | New | 1.23 and 1.20 at a raised CPU priority; 1.47 without it, and 1.37 with an unoptimized build |

The client also sends its inputs without a copy now. The load generator's CPU time per first-seen request, in three alternating local
runs against the same servers, fell from 1,907, 2,149 and 1,938 µs to 1,302, 1,902 and 1,642 for frames of 2 MiB. For crops it did not:
202, 234 and 206 before, and 237, 237 and 223 after. Neither includes hashing.

The Python binding already shared a `bytes` object, the C library can borrow a buffer, and all hash a blob once. But `sha2` 0.10 hashes in
software on 64-bit Arm unless a feature is set. Version 0.11 detects the instructions. No Arm machine was available to measure that.

## One window for a whole frame on every link

On a LAN the window stays at 512 KiB, and on a busy cluster each refill waits in the same queues again. The commit "Pull an input of up to
4 MiB in one window on every link" tries the alternative, and the next one reverts it. Six pairs of runs of the frame mix on a quiet 32-core
host, at 3,750 first-seen requests/s per node, which saturated the busiest node:

| Window | p99 of a frame's upload, ms | Crops without a result, of about 144,000 |
|---|---|---|
| From the link | 229, 480, 514, 563, 439, 543 | 0, 384, 225, 382, 230, 432 |
| The whole frame | 215, 270, 289, 364, 314, 378 | 177, 383, 340, 1,421, 484, 1,175 |

The second always ran after the first, so the order may explain part of the losses. At 1,500/s on a busy host, four runs each in mixed order
showed no difference beyond the noise (93 to 740 ms against 74 to 388). Results count for more than a saturated node's p99, so the window
followed the link. It deserved another run on a quiet host below saturation, where frames' p99 is near its target.

That run came once the node lost no requests at this load. With equal seeds the upload's p99 was 60, 61 and 57 ms with the whole frame, against 100, 81 and 291,
and crops were no slower ([paced event loop](paced-event-loop.md#options)). The whole frame is now the window.

## Overlapping the claim with the upload's end

This was bounded by measurement, and not built. In local runs of the frame mix, a frame's claim took 0.5 ms at the median with 1,000
first-seen requests/s per node, and 1.1 ms with 3,750, of 25 and 32 ms in all. On a quiet host with a saturated node, the upload phase
caused the whole excess of the slowest 1% of frames. An overlap can also hide only the time after the first segment, which tells the length.
It would let a job be queued, handed off, granted or cancelled while its inputs are incomplete, for at most 2% to 4% of a frame's latency.
