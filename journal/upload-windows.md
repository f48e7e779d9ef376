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

The extra round trips of a 2 MiB frame fell from 5.3 to 1.37, in one run of seven calls with an unoptimized build on a busy host.
