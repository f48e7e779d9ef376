# Shard reconfiguration: the replicas' side

## The seal

**Problem.** Copy, seal, merge, open, with the controllers committing each phase, makes every request wait for two Raft
commits at each restart. If the controllers fail between the seal and the open, the shard stops until they return.

| Option | Verdict |
|---|---|
| Unseal after a timeout | Unsafe: the open may have committed. |
| Replicas open the configuration themselves, and the map keeps a chain of possibly active ones | Worked out on paper. Each new member must seal the whole chain, and the loss table applies to every link of it. |
| Sealed replicas keep voting, but only with members that continue | Chosen. |

Two continuing members are a quorum of both configurations, so their votes need not reach the new member. It costs one
byte in each reply, and the rule that the controllers replace one member at a time. What remains: if a continuing member
falls silent while a live one is leaving, the shard waits until the controllers abandon the seal.

## Catch-up

**Problem.** A replica with ten million results that was down for 30 s must vote again within 5 s.

| Option | Verdict |
|---|---|
| Compare all keys | 36 bytes and one read per stored result. Kept as the fallback. |
| Merkle trees over key ranges | Not built. Keys are random, so 18,000 missing results touch nearly all of 4,096 shards, and each write updates a tree. |
| Digests of time ranges | Not built. One unsaved outcome on one replica makes its range differ for ever. |
| A change log per shard | Not built. A poll in a three-node cluster would seek 4,096 times. |
| One change log per disk, with cursors on the reader's disk | Chosen. One more sequential write per outcome. |

A restored disk reuses sequence numbers, so a cursor names the generation that issued it, and each disk records where each
of its generations began.

Wrong guess: that checking listed keys would be nearly free, since they were just written. In the real store a read of a
present key is expensive enough to show. Three runs of each version side by side on a busy host, with 300,000 results
stored and 180,000 missed, summed over three nodes:

| Version | CPU per new request | Catch-up CPU | Bytes |
|---|---|---|---|
| b66a729: one read per listed key | 81, 83, 84 µs | 11.2, 12.0, 13.0 s | 233 MB |
| 9942d99: a table of the last one or two seconds' writes | 72, 72, 74 µs | 9.7, 10.7, 12.3 s | 233 MB |
| ce20bcd: and no key fetched from two peers at once | 68, 71, 74 µs | 6.5, 7.3, 7.4 s | 123 MB |

Not done: the peers still read each outcome once more when the restarted node lists what it has copied from them.

## Whether a survivor is complete

**Problem.** A shard continues from one replica only if that replica knows of every reported outcome. It cannot tell its
own isolation from its peers' deaths.

**First attempt.** The survivor asked the lost members' other peers when they had last heard from them, and disqualified
itself if that was over 2 s after its own last poll. This needed nothing on the request path. It left a 2 s window, and it
missed two replicas that are cut off together, which I had dismissed as an unlikely partition. The simulator produced
it twice in a few thousand seeds: the pair served for the rest of its leases, nobody outside heard from it, and the
survivor ran a saved identity again. With two zones, that partition is the ordinary one.

| Option | Verdict |
|---|---|
| Always wait for the third replica | A silent replica would stop its shards for 10 s. |
| Commit the gap in the map first | One silent replica during a controller outage would stop its shards. |
| Qualify only after seeing the peers' connections close | A host that loses power closes nothing. |
| Intersecting quorums of observers | Chosen. |

Bypassing a replica costs one round trip after the probe timeout, and then at most twelve messages per copyset and
coordinator every 375 ms. The first version guarded only executors; a reader could report the same outcome, so readers
now follow the rule too. The price is availability without enough observers: three nodes with two lost, or two zones with one lost.

A fresh member was at first unable to qualify for up to 2 s, which a real-process test hit in half of its runs. It now
polls every 2 ms until a peer has seen the open.

The same test then still failed one run in eight on a loaded host. A single missed probe left a report that was valid for
750 ms, and the next poll could be a second later, so a double loss in that window needed an operator. Now the reporter
ends its permit when the replica answers again, and the replica polls and closes the report by number. Comparing times
instead would not have worked: an observer's delay makes a report look newer than a poll that directly followed it.
Telling the observers about the closure failed too, because that message can be lost; the replica now remembers it.
