# Failover between edge routers

## Problem

A device must leave a closed or silent edge router within 300 ms and still give each caller exactly
one reply. There are 30,000 devices, each sending about two requests a second, so anything that a
device does while idle is multiplied by 30,000.

## Options

| Option | Cost (calculated) | Outcome |
|---|---|---|
| Heartbeat every 100 ms | 300,000 round trips a second, five times the real load | Rejected |
| A standby connection to a second edge | 60,000 connections, to save one handshake | Rejected |
| Resend after a fixed delay | Every stack plan is sent twice | Rejected |
| Probe after 100 ms with a call pending; dial another edge after 100 ms more | Nothing for a 20 ms call; ten probes a second per device that waits for a plan | Built |

Resending is safe because claims decide who runs. So the device does not close the suspected
connection, and takes the result from whichever edge answers first.

The failover list is the neighbour and then the edges a half, a quarter and three quarters of the way
round the cluster. Consecutive edges share a zone, so walking the list in order at 50 ms a dial would
take up to 6.6 s to leave a lost zone of 133 edges.

## Measurement

A trace of 4,000 first-seen 20 ms requests from 100 devices on one edge, which fails at 1 s and returns
at 3 s. Twelve edges and twelve compute nodes on a shared 32-core machine. Every request got a result.

| Fault | Slowest request in three runs (ms) | Requests resent |
|---|---|---|
| kill | 33, 35, 32 | 26 to 29 |
| pause | 231, 232, 233 | 300 |
| isolate | 232, 231, 236 | 300 |

## Wrong guesses

The simulator found all four. Each has a test in `crates/nearfield-client/tests/device/`.

- **Any frame shows that the edge is healthy.** With only the uplink lost, progress of older calls kept
  arriving, and newer calls waited 8 s and more. Now only a round trip counts. Transfer messages count
  as one, because on a slow link a probe queues behind 512 KiB of segments.
- **Every progress report is progress.** A stalled execution repeats its last report with a growing
  age. Callers saw progress from a hung function, and the checker called the correct notice early.
- **A healthy edge can be trusted with the 3 s timeout.** An edge that was paused for 209 ms started
  its timer late. The device now has its own, at 3.15 s.
- **The active edge's failure is final.** A call on two edges got progress through one and
  `progress-timeout` from the other. It now asks again.

Random faults on real processes found one more: the device's own `deadline-exceeded` was due 0.5 ms before the
deadline, and under load its timer fired up to 1.1 ms after it. The margin is now 2.5%, at most 25 ms.

## A NAT that drops an idle connection

A device with one edge router cannot fail over, and it closed a silent connection only after 5 s. Behind a proxy that discarded the old
connection's bytes, two of four calls with a 2 s deadline failed.

| Option | Verdict |
|---|---|
| Keepalives | They cost traffic for every idle device, and do not help when the NAT restarts. |
| Close any silent connection after 1 s | A probe waits behind an attached image, so a slow uplink would restart its upload. |
| After 2 s of silence, probe ahead of the call, and close 1 s later if nothing has arrived | Chosen. The probe waits behind nothing. |

A device with several edge routers sends no such probe, because its failover already opens a new connection. A connection that dies
less than 2 s after its last use still takes 5 s.

## One thread per client

`Client` runs the device on its own thread instead of the caller's runtime. That costs two thread
hand-offs per call; a whole first-seen call from Python to a function that does no work took 0.57 ms at
best. In return, a caller that blocks its executor, or holds Python's interpreter lock, delays neither
probes nor uploads. A client on the caller's runtime was not built.

## Losing a machine with 16 edge routers

On separate machines with TLS, the slowest device waited 401 ms. Its second choice was the next edge router, on the same lost machine,
which cost 50 ms. The handshake then began only after the verdict, for 1,200 devices at once. The second choice is now an eighth of the
way round the cluster, and dialing starts when half of the probe's time has passed. Starting sooner would turn every short stall of an
edge router into a burst of handshakes.

The two changes were measured together, in alternating runs on one cluster of 22 machines that lost 16 edge routers and a zone router:

| ms | Before | After |
|---|---|---|
| p99.9, worst of four load machines | 324, 320, 310 | 244, 257, 246 |
| Slowest request after the fault's first second | 368, 320, 323 | 266, 276, 251 |
| Slowest request in that second | 365, 333, 331 | 275, 368, 330 |

The first second did not improve. The likely cause is that a moved request can meet the silent zone router next, before its new edge
router has noticed that one.
