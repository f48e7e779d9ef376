# Claims

## Problem

An identity may run only if every earlier executor is dead and nothing was saved, and a result may be reported only when
two disks have it. The starting design was leaderless Paxos per identity, in which the prepare is also a lock. These are
the decisions made in turning it into code.

## Ballots belong to one configuration

The first plan was `(counter, incarnation)`, with the configuration as a separate field that quorums must agree on.
Working through a recovery from two of three disks broke that on paper. An unsaved outcome with a high counter sits on
the absent disk. The other two have lost their unsynced promises, so a rerun is saved under a lower counter. The third
disk returns and overrides a result that devices have seen.

Making the configuration number the ballot's most significant part fixes this, because state is only ever lost together
with an incarnation. It also makes "one quorum, one configuration" a comparison at the replica, and the ballot doubles as
the sequence number of releases. The cost is one prepare for each execution that spans a reconfiguration.

## Two kinds of release

A contender that loses leaves a promise on one replica, often above the winner's ballot. That replica's copy then never
counts for a reader, and its record stays in memory for ever. Contention between zones is ordinary traffic.

Taking the promise back on every release is unsafe, because a holder also "releases" a claim that it has finished. So a
*withdrawal*, sent only by an owner that never ran, takes the promise back, and a *release* keeps it. With the
distinction removed, the model check finds two different results in 18 steps.

A grant ends at a replica when that replica stores the outcome. Waiting until the outcome is known to be saved would need
a third round of messages, and the outcome already refuses every later claim there.

## Syncing grants first

`sync_grants_first` is off. It puts a second sequential sync into every new request, and buys only that a power loss on
both grantors cannot forget an attempt. Prepares and second attempts always sync first, since they can supersede a stored
outcome and are rare.

Wrong guess: that some store's sync would always cover a short grant soon. On a quiet node none came, and the simulator
lost a grant that was 108 ms old. Any write that nothing waits for now starts a sync within 75 ms.

## The third copy

Asking all three replicas in both rounds takes eight messages and three syncs.

| Option | Messages | Result |
|---|---|---|
| Ask all three | 8 | Kept as `hedge_delay = "0s"`. |
| Leave the third copy to the one-second repair poll | 6 | Not built. After a double loss, a second of traffic would be in doubt. |
| Claim on all three, store on two, send the third copy with the next message | 7 | Built and dropped for the next row. Twelve runs on a host with a load average above 60 were too noisy to rank it: the one pair on tmpfs without overload had 4.9 wake-ups per request against 5.6, and equal CPU. |
| Omit one replica from the claim and another from the store | 5 | Chosen; see [hedged-quorums.md](hedged-quorums.md). |

## Waiting without a quorum

With two of six nodes silent, claims on the dead shards would hold their slots for 2 s each and starve the healthy shards.
A claim without two responsive replicas therefore becomes a lookup.

At first each operation waited its own 2 s. On real processes, the router then tried another node, which waited again, so
devices never saw `unavailable`. The wait is now counted per link and per copyset.

## Model check

The coordinator names timers instead of reading a clock, so the search can drive it. Whole engines have too much state.
The search interns each process state and memoizes each pair of state and input, so a global state is a few integers.
That is why it is a 100-line breadth-first search instead of stateright, whose model is immutable during a check. It covers
about 100,000 states a second at `opt-level = 1`, including a liveness run from each.

It found two faults in code that had passed 36 tests and 1,800 random seeds:

- **Livelock.** If only the slowest replica has an outcome, a claim sees it and prepares. The two faster replicas answer
  "empty", and the claim starts over, for ever. A prepare that finds nothing now waits for the third vote.
- **A wasted attempt.** With a dead holder's single grant on one replica and a live contender on another, a claim moved
  to attempt 2 although attempt 1 had never run. It now queries the contender first.

Two contenders with two rounds each and one timeout did not finish in 200 s. Scripted prefixes keep the other scenarios
under 3.4 million states.

## CPU per request

A profile of 48 compute processes at 400 requests/s each, on eight cores of a busy host, put 11.4% of their samples in this
crate's own functions. Nearly all were cache misses, since each wake-up starts cold. The shares below are from one profile
before and one after all three changes, attributed by symbol.

| Change | Symbols | Before | After |
|---|---|---|---|
| 8b909f3: hash tables and arrays instead of B-trees | Frame dispatch and `Links` | 2.7% | 1.9% |
| acf46f2: a flat index of the map, whose nodes and copysets are separate allocations | `get_voters`, `get_configuration`, `check_configuration`, `handle_message` | 1.9% | 1.0% |
| a881f91: one list of recent writes with a 5-byte index; no log write for a third copy | `RecentWrites` | 0.6% | 0.5% |
| Together | All of this crate | 11.4% | 9.0% |

With warm caches (`examples/replication --rate 50000 --stored-count 200000`, four alternating runs on an idle 32-vCPU machine),
a request took 21.9 to 28.3 µs over all three replicas before, and 20.3 to 21.7 µs after, stores included.

Wrong guess: that the 3.4% in B-tree searches were this crate's, as 8b909f3 says. They did not move. Call stacks showed the
store's write buffer, which I should have checked first.

Not built:

- Dropping stale 25 ms timers early. They are about 3% of a node's wake-ups, but the reactor never moves its timer later, and the
  deadline of the third copy falls on the same instants.
- Reading a saved outcome on two replicas instead of three. The port's load has 0.12 such reads per new request, and on six large
  nodes their value reads were 11% of the samples. The reader must know that the third replica has the outcome; that replica's poll
  cursor would prove it, but only with a longer list of recent writes, and a mistake there recomputes saved results.
- Decoding a store without allocating (1%), and encoding keys in one copy instead of byte by byte (0.4%).

The kernel's share of sending, receiving and waiting is 48%, so the number of messages matters more than anything left here.
