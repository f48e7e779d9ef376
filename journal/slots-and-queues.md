# Slots, queues and progress on a compute node

This is the design of release 0.3.0. [fair-scheduling.md](fair-scheduling.md) says what replaced its slots and queues.

## When a job holds a slot

A slot that is held while nothing runs is lost capacity. A slot that is taken too late lets a node accept five plans for four
slots, and the fifth then waits up to 90 s while other nodes are idle.

| Phase | Holds a slot | Why |
|---|---|---|
| Claim | Yes | A granted claim blocks every other node, so it must be able to start. |
| Claim whose replicas are silent | No | In a six-node cluster that lost two nodes, 17% to 21% of new requests went to shards without a quorum. At 2 s each they would hold every slot. |
| Upload | For 500 ms | Enough for a 2 MB manifest. A device that trickles its blob then cannot keep a slot idle. |
| Attached to another node, or saving | No | Nothing runs here. |

The common case is one claim with no separate lookup, since a claim also finds a saved outcome. A job queues before it uploads,
so a queue holds no inputs.

## Queue length

Eight requests per short slot cover a 160 ms stall at full load. The price shows under sustained overload, when the queue is
always full and accepted requests take about 200 ms. Two per long slot is a guess: a longer wait would mostly end past the default
120 s deadline. Neither figure was tuned against alternatives.

## Mistakes in the first version

All three were found by reading the code against the promises, after the fault tests had passed.

- **A queued job never looked again.** Another node could run and save the identity, and this node's waiters still waited for a
  slot. Queued jobs now repeat their lookup every 250 ms.
- **Every sweep repeated the last advance**, with its age. Routers handled that correctly, but a device saw reports during a
  stall. Each waiter now gets each advance once.
- **A stale waiter was answered with `progress-timeout`.** Routers do not say when they free an entry, so a node expires waiters
  itself after 3.5 s without progress. If only this node is cut off from the executor, the router's entry is still alive, and that
  final code would have ended it. The node now sends `unavailable`, after which a router keeps waiting.

Receiving an Interest does not count as progress. If it did, a failover from a paused executor would restart the 3 s timeout.
