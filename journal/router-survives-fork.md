# A router that survived a fork spread its code

**Found by** an independent tester (a model).

**Symptom.** All disks but one compute node's went back to copies, and version 2 was deployed again with other code. Then that node and
one zone router resumed from a pause. Both edge routers answered version 2 with the lost code, in 22 of 40 lookups and calls, until
`bootstrap --recover`.

**Cause.** A router keeps the description with the highest epoch, and the fork's was higher. It announced that description as confirmed
if any of its compute nodes had a lease, whatever that node announced. [The check for forks](qualified-versions.md) covered only unconfirmed
routes, and assumed that the router's own description was the current one.

**Fix.** One history never gives a label two codes. So such a conflict proves a fork, and routers no longer settle it by epochs:

- A responsive compute node with a lease overrules unconfirmed routes. A paused node's last announcement still claims a lease, so a
  conflict makes the router probe its compute nodes.
- A confirmed route replaces a description that the router only remembers. Recovery therefore needs no restart of a router.
- Otherwise the function is disputed, and requests for it and its callers get `unavailable`. The router announces the conflicting routes, so
  no message has changed. Other zone routers get only those of its own compute nodes, or they would echo the fork to each other for ever.

## Options

The first three were not implemented.

| Option | Why not |
|---|---|
| Mark a description as confirmed only if a node with a lease announces it | A surviving edge router would keep the fork's. Leases also end 10 s after the controllers see the fork. |
| Keep the description that was last confirmed | A surviving router that hears a current node without a lease observes what a healthy router does that hears a forked one. |
| Let any confirmed route win | A zone router passes on a paused node's last announcement as confirmed. |
| Announce the map's lineage | It would also find a fork that only has another active version. But each remembered description would carry up to 256 terms, and routers would need the rules for recovered maps. |

## Result

The tester's scenario ran once with each of these survivors beside the compute node: none; one zone router; two zone routers and an edge
router; and every router, without a pause. No request after the fork got the lost code, and every call was served after the recovery.

**Cost.** Once the leases have ended, one forked compute node makes the function unavailable until it stops or the map is recovered. Routers that had
not survived the fork used to keep serving. Speed was not measured.

## Lineages, added later

If no label had two codes, the restored nodes looked like nodes that had missed an activation, and routers followed the fork's higher epoch.
Routes now carry the lineage after all, as a second proof of a conflict; the rules above are unchanged. Two routes conflict if their lineages
give the lower epoch different branches. The feared size went away: an announcement encodes a lineage once for consecutive routes, about 12 bytes
for each term, and routes share it in memory. A recovered map lists the terms of its bases first, so routers need no rule for recoveries.

Two cheaper ideas were rejected by reasoning. The route's own branch alone cannot show whether an unknown term descends from a known one.
Ordering terms by the leader's wall clock fails exactly when a machine's snapshot brings back the clock with the disk.

## Limits

- A fork with over 256 elections has forgotten where it began. Only a label with two codes then reveals it.
- A router that hears no node of the current history cannot notice the fork.

**Tests.** `forks.rs` in the forwarder's tests; its six other tests failed before the fix. The executor's `forked_code.rs` now hides the
conflict from its routers, which would otherwise refuse most requests before they reach the keys and caches that it checks.
