# Parts of `Executor` and `Engine`

## Problem

Each was one struct with methods in many files. Several of their parts were only bags of public fields: five files of the
executor used the scaler's, and the engine's dispatcher wrote those of a drain. A review of 0.6.0 also found import
cycles and metaphors in type names.

I first counted the files that use each field. In `Executor`, `jobs` and `engine` were in 24 of 27 files, and ten of the
26 fields in at most three. The rarely used fields showed the boundaries.

## What moved

| Part | Gained | Takes as parameters |
|---|---|---|
| `Scaler` | Surveys, reports and plans | Catalog, scheduler, peers |
| `CheckpointTable` | Sending, receiving and discarding copies | Engine, jobs |
| `PackageDirectory` | The handover at a drain | Engine |
| `LookupBatches` | Collecting and sending batches | Engine |
| `CancellationTable` | Sending fences, relaying locks, moving cutoffs | Peers |
| `ReplicaDrain`, formerly `Departure` | All decisions about its claims | Topology, links, acceptor, coordinator |
| `DeferredInputs`, formerly `Parking` | Deciding what is ready. It returns a message instead of dispatching it. | Replica, coordinator, pacer |
| `Reads`, `Acceptor` | Read messages; age notices | Replica, links |
| `OutcomeSearch` | Operators' searches | It borrows the replica and the topology |

`PeerMessage` imported its payloads from the parts, so a part that sent a message made an import cycle. The payloads moved
below the parts first.

| | Files with an `impl` | Methods | Fields | Lines in those `impl`s |
|---|---|---|---|---|
| `Executor` | 27 → 23 | 233 → 212 | 26 → 25 | 4,896 → 4,615 |
| `Engine` | 14 → 9 | 131 → 111 | 13 → 13 | 1,901 → 1,456 |

The moves and the renames added about 330 lines, mostly parameters, imports and longer names. CPU time was not measured.

## Check

The simulator hashes every delivered frame and its time. That hash, the simulated time and the coverage were the same
before and after in 753 runs: 50 seeds of 15 suites, and 3 of `overload`. I compared the executor's moves and the rest
separately. The simulator has no worker pools, checkpoints, packages or searches, so only the crates' own tests cover those.

## What stayed

- **The phases of a job, which are most of `Executor`.** Admission, queueing, fencing and claims call each other in cycles,
  and each changes the job, the engine's operation and the scheduler together. A part for one would borrow nearly every
  field, as [an earlier attempt](code-layout.md#source-layout-forwarder-and-executor) found. So `Executor` is still one struct in 23 files.
- **The rounds of a cancellation** are the best next candidate. They could return their next step, but a round's query is
  answered on the same node within the call, so the order of effects needs more care than a move.
- **`Engine`'s nine files** hold its public methods, the dispatch of messages and the completion of operations. Most of its
  older parts, and `Submissions`, still have public fields.
- **The review's split by shard group** was meant for several event loops in a node, which has one.
- ***Holder*** still names the holder of a lease, a claim, a job or a result. The heartbeat's field `intent` also kept its name.

## Import cycles

I counted pairs of sibling modules that import each other, with everything below them, by a script that follows
re-exports. It finds 16 in 0.6.0, where the review found eight, and found 54 before this work. Moving a type or a constant
removed 12, including all three of the executor. The other 42 are each within one crate. Most need a struct or a function
to move, and nothing checks for new ones.

## Duplication

A search for runs of six equal lines found 421 pairs, of which 359 were alike only in shape. The longest that I read
were signatures, `AsyncWrite` delegations, and the steps of tests. The image worker of `benchmarks/` repeats
ten lines of the test kit's. I removed none.
