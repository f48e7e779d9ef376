# When a device leaves its edge router

## Problem

In 0.4.0 a device left any edge router that was silent for 200 ms, and never left one that was merely slow.

- When the cause was the device's own uplink, every device dialed, offered and uploaded again while the first upload still
  drained. After 3 s of a slow shared uplink, 22% of the simulated requests still failed 6 to 12 s later.
- One edge router in sixteen that was 50 ms slower held p99 at 142 ms against 46, for as long as it lasted.
- A device found a silent zone only through a failed call, so p99 was 241 ms in seconds 1 to 4 of a cut.

## Design

| Mechanism | Replaces |
|---|---|
| A device leaves only for an edge router that answers probes sooner | Timeout extensions for late timers and false suspicions |
| `SilenceDetector`, shared with the routers | The device's own probe states |
| `RetryBudget` for repeated uploads and optional dials | The limit of two uploads, and the dial ahead of a suspicion |
| Uploads wait on the device while a probe is overdue; a superseded one is reset | The 128 KiB backlog rule, which could not see bytes in the kernel |
| Return after 2 to 8 s without a bad probe or `NotReady` | Return after a fixed 2 s |

This is more code than before, not less: 0.4.0 had no comparison of edge routers, no heartbeat and no upload queue. Offers after
`busy` and the pull period stay, because they only remove bytes.

`NotReady` is a new message. Announcing `draining` instead would stop a 0.4.0 client with one edge router from sending anything.

## Measurements

`nearfield-sim load`, 12 compute nodes, one seed. Steady p99 was 46 ms on 0.4.0's rules and 49 ms after. The routers and compute
nodes changed in the same period, so the zone and uplink rows include their gains.

| Situation | 0.4.0's rules | After |
|---|---|---|
| Zone cut, seconds 1 to 4: results; p99 | 99.987%; 241 | 99.993%; 62 |
| The 3 s after its return | 99.993%; 198 | 100%; 58 |
| An edge router 50 ms slower, seconds 10 to 13: p99 | 142 | 52 |
| An edge router with no spare CPU time, the same | 210 | 58 to 67, over four versions |
| Slow uplink: results 0 to 3 s and 3 to 6 s after it | 44%; 50% | 93%; 100% |

The edge router without spare CPU time misses the goal of 20%. It is slow per byte, and probes have no bytes, so devices leave
only until it is about 58% busy.

With real processes, 400 devices and an emulated uplink, 3.9% of the requests failed in the 3 s after the trigger, and none later.
After 3 s without CPU time on the compute nodes' core, 1% to 3% failed in the next 2 s and none later, in three runs.

On 48 compute machines, one run: the 15 s from 2 s after a cut had p99 73 ms against 63, and 2 failures in 270,614 requests. The
second that began 0.8 s after the cut had p99 157, since the heartbeat finds the silence only at 1.2 s. With one edge machine 50 ms
slower, p99 was 84 from the tenth second, beside a bare floor of 76.

An edge machine with 64 busy loops on 4 cores failed 334 requests over 6 s. Leaving took five slow probes, and late ones are a second
apart. Now one late probe decides, if another edge router has answered meanwhile. That change was tested only in virtual time.

## The heartbeat

With two requests a second, 13.5% of the devices send none in the first second of a cut (calculated). A probe after 1 s without a
reply lets those find out by themselves. It costs about 0.15 probes per request (calculated); at 0.5 s it would be 0.6. With the
probe ahead of a call every 2 s, devices sent 12% to 16% more data segments than requests.

## What failed: the first version added to an overload

It probed every open connection ten times a second while a call was pending, compared at 250 ms, and dialed a further edge router
after 50, 100 and 200 ms. I had reasoned that probes are small and that four dials per 10 s are bounded. But a probe costs as many
packets as a request, and a handshake more CPU time than one. With all nodes on one processor at 1.5 times its highest rate:

| Devices | Results |
|---|---|
| The first version | 1.6%, at 925 dials/s |
| Probes that back off, and no dial for slowness after `busy` | 0.6%, at 1,495 dials/s: suspicions caused the dials |
| Further dials 1 s apart while the host acknowledges probes | 24% in the tenth second |
| 2 s apart | 21% in the ninth second |
| 4 s apart (chosen) | 53% to 58% in the tenth second, of a possible 67% |
| The same, and probes only after 500 ms once a reply was `busy` | About 5 points more. Rejected: it slows failover beyond the promised 300 ms. |
| The same, and an edge router that accepts one connection per turn | Timeouts became `busy` in the first 2 s, with the same goodput later. Not built. |
| No dials at all, as a bound | 56% to 66% from the third second |

One handshake per device remains, because a paused edge router and an overloaded one look alike after 200 ms. It costs that
processor about 4 s. A standby connection that is opened in calm times would remove it, for twice the connections; it was not tried.
A silence of 2 s [shortens that interval](hung-edges-and-dead-connections.md).

On a network limited to 26,000 packets/s, the first version held five connections per device and sent six times its steady packets.
A cut now loses no request there, but the heal still loses 35% to 64% of the next 9 s. It also did so with dials disabled from a few
seconds before it, so devices' dials do not start it.

Other mistakes:

- Devices returned to a slow edge router after 4 to 16 s and overloaded it again, since it looks healthy when empty. It is now 20 to 80 s.
- Spacing probes by ten round trips halved the samples of an edge router that was 50 ms slower. Only probes above 100 ms are spaced.
- A device with one edge router redialed early only after 10 s without a call, where 0.4.0 did after 2 s. Any probe between calls now counts.
- With fewer probes, `bench` blamed a healthy edge router for replies that congestion had delayed. An overdue call now probes first.
