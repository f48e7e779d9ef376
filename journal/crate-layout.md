# Crate layout

## Problem

The workspace had 26 crates. The device library compiled the forwarder and the controller logic, because it read the
cluster file for its command line, and the cluster file's schema embedded both crates' settings.

## Options

| Option | Outcome |
|---|---|
| Keep a `config` crate, optional in the client | Rejected. The transport, the store and the workers would still depend on the forwarder. |
| Each library owns its settings, and the daemon assembles them | Chosen: 15 crates. |

Two types stood in the way.

- The transport's node context held the whole cluster file, but read only `cors_origins` from it. It is now `LocalNode`,
  and the daemon's `NodeContext` contains one.
- `ClientConfig::from_cluster` is documented, and took the parsed file. It now takes anything that lists nodes, so its
  callers compile unchanged.

The administration commands stayed in the daemon, beside the request types that they share with the controller. The
client compiled hyper, whose connector races IPv6 and IPv4, until [a socket option](idle-links.md#pacing-outlived-bbr) needed our own loop.

## Import cycles

I counted a cycle wherever two sibling modules, with everything below them, import each other, following re-exports. A child may import its
parent. There were 34 in Rust and one in Python, and none is left.

| Cause | Remedy |
|---|---|
| A small type lived beside its main user: most cases | It moved below all its users. |
| An endpoint held a pointer to the process that owns it: large frames, package chunks | The process gives it a callback. |
| The simulator's event queue held closures over the simulation | The queue holds keys, and the simulation the closures. Two seeds of nine suites replay identically. |

`Forwarder`, `Executor`, `Simulation` and `ControllerClient` still have methods in 16 to 30 files each, one per pipeline stage, job phase,
fault or command. Splitting the first two means deciding which stage owns the PIT or the job table, which all of them change.

## Chunked transfers: two, not one

Inputs, large results, hand-offs, packages and references all use `wire::transfer`. Replicas copy large outcomes with
their own segment messages (`replication/src/engine/downloads.rs`). They now [share their window](blob-transfer.md#what-replica-downloads-share). The rest was left:

- A 0.4.0 replica answers a store by requesting segments, and serves a catch-up only that way. A rolling upgrade needs
  both directions, so a move would add a second path and delete nothing.
- A download writes each segment to the store and slows down when the store is behind. `Fetcher` assembles in memory and
  has no backpressure from a disk, so a repair would hold whole outcomes in memory and delay the syncs of small ones.
