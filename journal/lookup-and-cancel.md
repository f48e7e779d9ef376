# Lookups and cancellations through the replicas

## Problem

Both asked every compute node, so their cost grew with the cluster. Three scripts also showed replies that did not match the effect: a
copy of a cancellation that a paused zone router delivered late ended 3 of 8 later calls; a batch member's cancellation answered
`unavailable` and then discarded the result; and a closed link counted as "does not have the work".

## Finding the job

A job on a replica needs no record. Any other node registers its job with the replicas, in a lazy message that shares a write with the claim, and
repeats that every 2 s. A replica relays a question to the registered nodes. Registering only long, detached and handed-off work would have left
short work that a router diverted unfindable, and saves no write. Nothing is unregistered: a stale entry costs one question, and expires after a lease.

## Naming the run

| Option | Why not |
|---|---|
| Ignore a cancellation whose deadline has passed | The default deadline is 120 s. |
| A nonce from the edge router, which replicas remember | Stops a second copy, but not a delayed only copy. |
| The first round marks jobs, and the second ends marked ones | A paused node reads both rounds late, and marks a later job. I found this before building it. |
| The edge router sends a second Interest that names the run | Right, but needs a new option in every router's entry. |
| The first round returns job identifiers, the edge router confirms that its caller still waits, and the second round names them | Chosen. Each named job existed while the caller waited. Routers only relay two messages. |

If the named jobs have moved by the second round, the cancellation starts again.

A batch member's cancellation is refused. Succeeding at once would need the nodes that follow the run to tell earlier waiters from later ones.

A delayed copy of a *call* can still restart cancelled work. That needs a record of the cancellation at the replicas, and was not built.
