# Request identity in routers

## Problem

A router must merge every spelling of one request and never two different requests. At 60,000
requests/s a 32-bit hash collides about once a second, and a collision hands a crane the wrong
container number.

## What decides equality

| Option | For | Against |
|---|---|---|
| The device's Interest name | Standard NDN | A signed Interest's digest covers its signature, and JSON spellings differ, so equal requests would not merge. |
| SHA-256 of the canonical identity | Entries need not hold parameters | Every router must hash every request and result, or trust its neighbour's digest. Failover needs the parameters anyway. |
| Function, version and canonical bytes | No trust in any hash; comparing 300 bytes is cheaper than hashing them | Entries hold the parameters |

Bytes decide. A seeded 32-bit hash locates PIT entries and cached results, and a PIT token locates the
entry for a reply; a full comparison follows both. `short_hash_mask = 0` makes every identity collide,
and a test runs 300 pending requests and their cache hits that way.

The exception is parameters above 4 KiB. A 2 MB manifest in the entries of 400 edges would be 800 MB
for one plan, so there the SHA-256 and length stand in, and the executor verifies the bytes. The edge
refuses a reference to 4 KiB or less, which would give one request two identities.

The SHA-256 in the name only selects the shard and the zone router. Compute nodes derive the storage key
from the bytes. The edge first verified every digest, which was a third of the forwarder's time. It now
accepts a native device's digest as stated: a wrong one misroutes that request, and waiters that merge
with it are still answered under their own names. See [router-throughput.md](router-throughput.md).

## Decisions that followed

- **A mismatch is a refusal by that next hop.** Dropping the reply, as NDN does with unsolicited Data,
  would cost the waiters 3 s. The router asks another next hop at once.
- **Failures are checked too.** A saved `function-error` delivered to the wrong request is a wrong
  answer that the device will not retry. Nacks carry no parameters, so their function name and digest
  are compared.
- **Crossing a zone is part of the PIT key.** The first plan merged a crossed Interest into a local
  entry unless that entry had left the zone. But a local entry can need to leave after the merge, and
  would then have to be split. With separate entries no cycle can form, and the two meet at the
  in-zone replica anyway, for one extra Interest.
- **The version in the key is not enough.** An edge that is paused during an activation finds requests
  in its sockets ahead of the announcement, and would answer them from its cache. Hence the 5 s
  version lease, which every reply renews at no cost in messages. The first version of that rule
  reissued every request admitted without a lease. On an idle edge that would have discarded a finished
  90 s plan after an unrelated activation. The rule now uses the last round trip before the
  announcement, which probes keep recent while a plan is pending.

The lease has a price: the first request after 5 s without upstream traffic bypasses the cache.
