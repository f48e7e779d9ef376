# Devices whose connections die silently

## Problem

An address change or a NAT breaks all of a device's connections at once, without a reset. The device dialed only edge routers to which
it had no connection, so after a few changes it had nothing left to dial. It waited 5 s to abort a silent connection. With four
changes in 32 s, over a third of the requests failed. A device with one edge router was faster only if the probe fell between calls.

## Options

| Option | Outcome |
|---|---|
| Abort the silent connection sooner | [Tried earlier, and undone](sole-connection-aborted.md): a stalled link looks the same, and loses its uploads and calls. |
| Watch the host's addresses | Not built. It misses a NAT, and a browser cannot do it. |
| Redial only if the peer's host acknowledges nothing | Not built. It would spare an overloaded edge router, but a WebSocket or a proxy hides acknowledgements. |
| Redial as soon as the connection is suspected, at 200 ms | Not built. TCP takes longer to resend one lost packet, so each loss would cost a handshake. |
| Open a fresh connection beside the active one | Chosen. |

## Design

When every connection is suspected and no edge router is left to dial, the device aborts an inactive connection, which its driver
dials again. A sole edge router is listed twice, so that there is one to dial. The [existing rules](device-failover.md) do the rest:
calls move only when the fresh connection outpaces the old one, inputs are then only offered, a cancel never moves, and the spare
closes later. The timer that aborted a sole connection 1 s after an idle probe is deleted.

The added load is bounded as follows.

- A redial waits 400 ms plus two of the last round trips, so a link that is steadily slow causes none.
- None follows a `busy` reply within 4 s.
- Redials are 4 s apart. That doubles up to 64 s while the old connection answers after all, as an overloaded edge router does.
- A paused sole edge router still gets one handshake from each device in use. The deleted timer cost the same after 1 s.

## What failed

The first version made `single_download_finishes_at_100_kilobits_per_second` miss its deadline. That link delivers 16 KiB every 1.3 s,
and gives each connection its own queue, so a fresh connection outpaces the one with the download. I had assumed that a slow link delays
both alike. A probe that may be behind a transfer now gets 2.4 s, before a redial and before a move between two connections to one edge
router. Such a link below about 55 kbit/s can still restart a transfer; the progress timeout ends it below 44 kbit/s (both calculated).

## Measurements

Forty Python devices with TLS, in network namespaces with a 50 ms round trip and 2% packet loss. Each sends one request a second with
a 2 s deadline, and the address changes four times, 8 s apart. Old and new clients ran side by side on a busy 32-core machine, with about
1,150 requests a run. These runs preceded the rule for transfers; one run after it failed 0% with four edge routers and 0.43% with one.

| Edge routers of a device | Failed before | Failed after | p99 after |
|---|---|---|---|
| Four | 38.1%, 35.2%, 38.7% | 0%, 0.09%, 0.09% | 1.1 to 1.2 s |
| One | 2.9%, 1.6%, 2.8% | 0.92%, 0%, 0.09% | 1.1 to 1.5 s |

The remaining failures follow the changes. A lost SYN, which costs 1 s, is the likely cause; I did not trace them.

On loopback, a call on a sole connection that had just been broken took 527 to 541 ms from Python, Node.js and Chromium, in one run each.

## Limits

The 5 s timer remains the fallback: while a redial is held back, if the only other edge router is down, and if the fresh connection's
own handshake began from the old address. Devices with one edge router were not simulated at scale, because the simulator gives a
device one connection for each host.
