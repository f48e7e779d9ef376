# Who confirms a router's versions

**Problem.** An independent reviewer (a model) found two faults with one cause, that only zone routers confirmed an edge router's versions.

- A room of six hosts lost the two with its zone routers. Four edge routers and four compute nodes were healthy, and every request failed.
- While a host with an edge router and a zone router was off, [an activation could not succeed](activation-beside-a-silent-host.md) without the
  operator's word, since the two could have been confirming each other behind a partition.

A zone router knows nothing that it has not heard from a compute node, so it was both a single point of failure and no proof.

## The constraint

A zone that is cut off must serve its saved results, although none of its nodes has a lease. A single host that is cut off must not, or no
activation can succeed while a host is off. Only the size of what is connected tells the two apart, so the rule has to be a quorum.

## Options

Only the last was built here.

| Option | Why not |
|---|---|
| Also count compute nodes with a lease (the reviewer's prototype) | It fixes the first fault only. |
| Only a lease confirms | A zone that is cut off would serve nothing. |
| A majority of the zone routers | With the default two, a cut-off zone that loses one stops, and an activation fails while both are off. |
| A majority of the zone's compute nodes | An activation would fail whenever the only compute node of a zone is silent, although its routers all confirm. |
| Three zone routers by default | A third failure is as total, and a host that is off still blocks activations. |
| A lease, or a majority of the zone's compute nodes and zone routers together | Chosen |

An activation waits for every node that may have a lease, and for half of each zone. A router's confirmation therefore always includes a node
that has the activation. Zone routers pass on the age of their confirmation, so one bound of 5 s holds along any path, and the command waits 6 s
for silent routers instead of 10.

## What it replaces

- The separate rules by which a restarted router took its first description of a function, and the flag `was_confirmed`. A router now adopts
  whatever it hears, and delivers no outcome until it is confirmed. So a cut-off zone also serves after its routers restart, which was a known
  issue, if the majority remains without the restarted zone routers.
- Confirmation by each reply on the request path, and the detour of an idle edge router's first request through a zone router. A router
  sends one probe a second instead.
- Two of the activation's four reasons to wait.

An edge router without any zone router dials the compute nodes of its cluster file, so it also survives a restart meanwhile.

## Mistakes found while designing it

- A restarted zone router must not vote. The activation may have counted it, and two restarted ones with one stale compute node would be a
  majority. Having had any confirmation is not enough either, because a sibling can pass on a very old one. It must be from after the start.
- Routers send announcements at the end of a batch. An age that is sent within the batch would overtake the announcement that it vouches for.
- A compute node that resumes from a pause answered probes before its timer told the routers that its lease had expired.
- A zone router announces to other zone routers only what its own compute nodes list, so its age counts only if that covers the receiver's
  functions.

## Costs

- `--offline` stays, for a zone most of which is off. That includes a zone of one host, which cannot be told from a cut-off zone.
- An activation also needs that option if most of a zone's compute nodes are off while its routers run. It did not before.
- A cut-off zone stops serving once it has also lost half of its compute nodes and zone routers.
- A router whose cluster file lacks nodes of its zone [counts those that it has heard of](router-served-a-superseded-version.md).
