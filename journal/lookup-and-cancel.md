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

A batch member's cancellation is refused. Succeeding at once would need the nodes that follow the run to tell earlier waiters from later ones.

A delayed copy of a *call* restarted cancelled work. Refusing calls for a while would fail real ones, so replicas remember the cancelled identity, and its next
call costs one round trip in which the edge router confirms it. Another node learns of the cancellation from the answer to its registration.

On one host a lookup of an unknown request costs the compute nodes 0.6 to 1.1 ms with 6 nodes and 1.2 to 1.6 ms with 48, in three runs.
Release 0.4.0 took 1.3 and 7.0 ms in one run.

## One cancellation, two killed runs

An audit on twelve machines found three extra runs. The first design named *jobs*, suspended them in its second round, and began again if they had moved. It had two faults:

- A job that followed the run from another node was never suspended. If it missed the holder's notice, it claimed and ran: in 133 of about 700 cancellations without any fault.
- The cancellation began again, or a router or device resent it, and it killed that run too. A dead node made it last long enough.

I first added checks to the simulator, and a suite `cancellations`. The old code failed 92 of 1,000 seeds, 41 of them by killing two runs, and 17 of 1,000 of `jobs`.

| Option | Assessment |
|---|---|
| Require an answer from every replica | Simple, but one dead node would block half of all cancellations until it is fenced. Kept only for submissions. |
| End all work with an epoch below the cancellation's | A replica that alone has a half-committed epoch would drop a later, accepted submission. So submissions end only by identifier, and the fence only demands a confirmation. |
| Order work and cancellations by their ages | A delayed message looks young, which is the unsafe direction for one of the two. |
| Lock the identity in the first round, never repeat a round, and send a fence ahead of each vote | Chosen. A claim's quorum meets the cancellation's, so a silent node is either a known holder or learns of the fence first. |

Each later step fixed what the simulator then found:

| Failing seeds | Cause | Change |
|---|---|---|
| 10 of 500 | A device had moved to another edge router, and the old one confirmed its stale entry. | The device confirms. An entry without a waiter is not confirmed. |
| 15 of 5,000 | A confirmed call then got `cancelled` over its earlier path. | A confirmation drops the other paths. |
| 17 of 5,000 | A dead executor's disk returned with the result of the cancelled job. | The settlement round. Waiting for that disk would have made a rerun impossible to cancel for as long as a repair takes. |

Answering `unavailable` while a run is being killed was a wrong turn: it failed healthy clusters. The seeds that prompted it repeated a cancellation from another device with other rights, so the suite now repeats it from the same one.

The costs: a cancellation whose link closes gets `unavailable` instead of moving, and a call of once-cancelled work needs a deadline that covers one more round trip.

A cancelled parent's child takes the same rounds. Stopping it with the reply `cancelled` had failed 15 of about 60 new runs of the parent, whose call merged with the dying one.

## Other versions

At first the edge router repeated the question under each other deployed version. That missed a parent after its callee's activation, and listing every binding
multiplies the callees' version counts. All versions of one set of parameters have the same replicas, so those now search their own jobs, in the same round.

## Attempts

A replica that was down during a withdrawal kept the grant, and asked its holder only after 3 s. By then a rolling restart had ended the holder, and the grant
counted. It now asks on every reconnection.

Dead holders' grants carry no time or identity, so no deletion could match them. The node that finds an identity exhausted now stores a tombstone over them, by the
same prepare and store as a reset. My first version recognized the end of that operation by its goal, which a conclusion resets, and so a non-replica looped. The
simulator covers this goal; the model check does not.

## A cancel that overtakes a merge

A router tells the executor of a second caller lazily, since most jobs end first. For up to 100 ms the first caller could therefore cancel both
through another edge router. An urgent update would cost a message for each burst, and still leave one network delay. Instead the failure names
the canceller, and each router forwards its other callers' requests again.
