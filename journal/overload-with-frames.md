# An overload of frames that the window did not see

## Problem

The [window](transit-time-window.md) had been tuned in the simulator, whose overloads have only crops. `benchmarks/overload.py` overloads
real processes with the frame mix: three compute nodes, three edge routers and their workers share four cores, and a surge of 8 s interrupts a light load.

At twice the capacity, the edge routers shed nothing. All but 15 of the last 3,000 failures in their logs were `busy` with "compute-N is overloaded",
which is the bound of 64 MiB on a link's send queue. Crops overtake segments there, so their transit time stayed short. A frame's wait counted as its
upload stage, which the window ignores because of slow devices. Its median was 600 ms. And that bound applies after a device has sent its crop, so
an edge router decrypted about twice the bytes that it forwarded.

I first suspected the devices' failovers, since the generator reported 74,000. That count includes each Interest that follows an offer. It was the clue, though:
it exceeded the results, so offers were being accepted and the uploads then refused.

## Options

| Option | Outcome |
|---|---|
| Count the upload stage as transit | Not built. One slow device would limit all. |
| Treat the queue's bytes as a delay, at a nominal rate | Not built. A healthy burst queues 30 to 60 MB for under 100 ms, and a slow link has seconds in less. |
| **The age of the oldest segment in the queue is a lower bound of the transit time** | Kept. The driver stamps each segment. The maximum and not the sum, since a stall is in both. |
| **A refusal for a full link counts like a compute node's** | Kept. A fast link reaches the bound within 110 ms, before any delay would start a limit. |
| **A pulled input adds to its entry's weight** | Kept, from its first segment, which tells the length. A device that sends frames is then refused before one that sends crops. |

## Result

First-seen results per second of the surge, by send time, on a busy Intel host with all three changes. The capacity was about 3,200 crops and 800 frames.

| Offered | Servers | Crops, in seconds 1 to 8 | Frames | Missed deadlines | Frames' upload, p50; p99 in ms |
|---|---|---|---|---|---|
| 5,000/s | Before | 3,630, 3,110, 3,282, 3,309, 2,698, 2,610, 2,711, 2,863 | 760 on average | 100 | 223; 1,668 |
| | After | 3,527, 2,696, 3,008, 3,019, 3,096, 2,823, 3,196, 2,674 | 768 | 0 | 96; 681 |
| 8,000/s | Before | 3,795, 1,218, 1,741, 2,699, 1,425, 2,458, 1,691, 2,540 | 477 | 1,029 | 590; 1,698 |
| | After | 3,254, 2,257, 2,935, 2,472, 3,259, 2,881, 2,280, 3,128 | 688 | 0 | 147; 864 |

With [paced event loops](paced-event-loop.md), one later run served all of 4,000/s. It served 4,420/s of 6,000 and 4,300/s of 9,000, and 3,450 and 3,740 in their worst seconds.

In every run the light load had its normal latency again in the second second after the surge.

## What remains

A refusal is not free. The request still goes to its replica, which may have a saved result, and it is logged. With crops alone, and a capacity of about
6,200/s, a surge to 10,000/s was served at 5,440 and one to 18,000/s at 4,180. That is about 50 µs for each refusal, in a flat profile. So 90% of
the highest rate holds only up to about one and a half times that rate.

The second second of a steep surge is the worst, at 17% to 30% of the capacity for three times the load. Devices attach their crops until their first
`busy`, so the edge routers must still decrypt half a second of the whole offered load. An earlier limit would shorten that, and was
[too close to a busy host's jitter](transit-time-window.md#options).

## The final figures

The aim was 90% of the highest rate, and recovery within 5 s. On four quiet cores, the best mean of any run with crops was 4,750 first-seen results a second, which stands for the highest rate here.
Surges of 7 s to 5,000, 7,500 and 14,000/s were served at 90%, 83% and 60% of it in the median of [three runs](core-shortage.md#decision), and at 85%, 72% and 52% in the worst. The median latency was normal
in the first second after each surge. **So the aim is missed from about 1.5 times the highest rate.**

In a local profile of a surge to 12,000/s on two busy cores, the kernel's sockets had 21% of the samples, the allocator 6%, the forwarder 6%, TLS without its cipher 5%, the executor 5% and the request log's thread 4%.
A refused request has one read and one write on its device's connection, and a lookup that the guarantee of saved results requires. At 14,000/s the servers refuse about 15,000 requests a second,
duplicates included, and at 50 µs that is a fifth of their four cores. Only a refusal on the device would be free, and it could not return a saved result. The second second of that surge is the worst, with 720 to 2,200 results.

A saturated network, on which [most failures were not `busy`](where-the-time-goes.md), was not examined again.
