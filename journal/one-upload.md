# One upload for all zones

## Problem

An executor pulls its inputs before it claims, and each zone's routers prefer a node of their own zone. Fifty devices in
three zones with one 8 MB image therefore uploaded 24,018,684 bytes for one run. The zones met only at the claim, after
the uploads.

## Options

Only the last was built. The others were rejected by analysis, and have no measurements.

| Option | Cost for a lone request | Why not |
|---|---|---|
| Claim, then pull | None | A crash during the upload uses an attempt, and a silent puller blocks the request until its lease ends. |
| Route every request with a blob to one replica | Two of three uploads cross zones. | It gives up the preference for the device's zone, and fails as soon as that replica has no free slot. |
| A reservation at one designated replica | It waits for that replica, not for the faster two of three. | A silent replica, or one of release 0.2.0, costs lone requests a timeout, so it needs its own failover. |
| Announce to all replicas before the lookup, then elect among the announcers | Two small messages ahead of the lookup's, and no reply | Chosen |

A replica answers an announcement only if it knows other announcers, and that answer precedes its vote on the same
connection. The lookup's votes thus also mean "nobody else", so there is no new wait, and a 0.2.0 replica that drops the
message looks like one that knows nobody. Quorum intersection guarantees only that one of two nodes learns of the other.
That one sends its status, after which both know. [docs/internals/claims.md](../docs/internals/transfers.md#upload-election) has the rules.

The election is separate from the claim's state machine, so the model check is unchanged.

## Wrong guesses

| First version | What was wrong | Found by |
|---|---|---|
| A waiting node frees its slot at once, as an attached one does. | Most waits are one round trip to a node that has already left. A queued job takes the slot meanwhile, and the request can return to the queue each time. It now keeps the slot for 500 ms, like a fetch. | Reading the code; it has a test now |
| A new waiter only clears its node's failed pull. | The other nodes still saw that node as idle, and answered `missing-blob` just before it succeeded. It now becomes a candidate again. | A sans-IO test |
| Without an injected fault, only one node ever pulls. | A node that starts to drain during its pull refuses the request, and another pulls again: 2 of 3,552 pulled identities in the `planned` suite. That is correct, so that suite omits the check. | The simulator |
| The simulator covers the claim without a lookup. | All its functions declare a blob field, and such a function always looked up first. A request that names no blob now claims at once, which saves it a round trip and brings that path into the simulator. | Reading the code |

## Measurements

All on six cores of a shared host.

**Rolling upgrade from 0.2.0.** Six compute nodes, two per zone, were replaced one at a time. After each step, 50 devices
in three zones sent one new 8 MB image, six times. Every call got the right result, and each image ran once.

| Upgraded compute nodes | Copies uploaded |
|---|---|
| 0, 1 or 2 | 3 each time |
| 3 | 3, 2, 3, 3, 2, 2 |
| 4 | 2 each time |
| 5 | 1, 2, 1, 3, 2, 2 |
| 6, with old or new routers and controllers | 1 each time |
| One zone rolled back | 2, 3, 2, 3, 2, 2 |

**A lone request.** 2,000 sequential calls with a new 320 B blob each, to a Python worker, with data on tmpfs and a load
average near 10. Five alternating runs show no difference beyond the noise.

| | p50, ms | p99, ms |
|---|---|---|
| 0.2.0 | 1.39, 1.55, 1.08, 1.32, 1.36 | 3.5, 3.5, 1.8, 2.1, 2.6 |
| With the election | 1.27, 1.31, 1.17, 1.27, 1.14 | 2.8, 2.3, 3.4, 2.3, 2.1 |

## What it costs

- Zones were independent until the claim. Now a paused puller delays the others by up to 0.6 s and a stalled device by
  1.6 s. A slow device that keeps advancing sets the pace for all zones, as it already did within one.
- The election is per identity. Two different requests that name one image still upload it to each of their nodes.
- A puller that has lost its slot during a long upload, and then queues for 1.5 s, counts as stalled. A zone with a free
  slot then uploads again rather than wait behind that queue.
