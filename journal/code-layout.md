# Code layout

## Problem

With hundreds of processes on a host, every function on the path took 0.2 to 0.5% of the profile, whatever it did. That
points to misses on the code itself, and on each process's private page tables and relocated tables.

Earlier I had dismissed fat LTO and huge pages as noise, from runs one after another. Running two clusters at once
([method](event-loop.md)) resolves 3%.

## Options

Compute nodes' CPU with TLS, against thin LTO and a position-independent executable. One run each; edge routers moved alike.

| Build | CPU | Cost |
|---|---|---|
| One codegen unit | +2% | |
| Fat LTO, one codegen unit | -8% | Minutes of single-threaded linking |
| Code in huge pages (one codegen unit) | -7%; -3% in three runs without TLS | 3 MB of padding |
| Fat LTO and huge pages | -9% | |
| Fixed address (one codegen unit) | -10% | No address randomization for the executable |
| Fixed address and huge pages (one codegen unit) | -14% | |
| Fat LTO, fixed address and huge pages | -16% | |
| Profile-guided | -17% | Two builds, a training run and `llvm-profdata` |
| Profile-guided and fixed address | -18% | |

The gains overlap, which suggests one cause. My guess is the global offset table: Rust calls across codegen units through it,
and in a position-independent executable each process has a private, cold copy.

## Choice

- Huge pages are the default on a crowded `up`: they cost nothing. `MADV_COLLAPSE` failed on Linux 6.18, so `up` evicts
  the executable from the page cache and reads it back under `MADV_HUGEPAGE`.
- A fixed address is the feature `fixed-address`, and off. A node on its own machine has warm caches, so production would
  lose a protection and gain nothing.
- Profile-guided optimization is `deploy/build-profiled.sh`. A committed profile would go stale with every change of the
  code or the compiler.
- Fat LTO is not used.

## Direct calls

The guess about the global offset table could be tested without giving up address randomization. rustc calls through that table only when
it has asked for full RELRO itself. With `-Crelro-level=partial` it emits ordinary calls, which the linker resolves directly, and `-z now`
restores full RELRO; `readelf` shows `BIND_NOW`, with both tables in the read-only segment. Indirect calls fell from 106,218 to 25,556.

| Clusters at once, with TLS | Compute cores | Edge cores | Kept |
|---|---|---|---|
| Direct calls | 1.60, 1.61 → 1.51, 1.53 | 0.71, 0.73 → 0.69, 0.71 | yes |
| Then fat LTO | 1.75, 1.75, 1.61 → 1.76, 1.81, 1.63 | No gain | no |
| Then huge pages for the heap | 1.75, 1.75, 1.61 → 1.73, 1.71, 1.60 | 0.80, 0.80, 0.78 → 0.77, 0.75, 0.75 | no: p99 rose by 4.1 and 2.4 ms in the two quiet rounds |

## Source layout: `Forwarder` and `Executor`

Each was one struct spread over many files, any of which could write any field. State that serves one job moved, with its
logic, into [parts](../docs/internals/architecture.md#forwarder-and-executor).

| | Fields | Files with an `impl` | Lines in its directory | Lines in the crate's `src` |
|---|---|---|---|---|
| `Forwarder` | 31 → 21 | 25 → 17 | 3,816 → 2,744 | 8,574 → 8,876 |
| `Executor` | 29 → 21 | 21 → 21 | 4,235 → 3,840 | 10,524 → 10,764 |

The PIT stages and the jobs' phase transitions stayed, because they call each other in cycles: ending an entry can admit
its waiters again, and a cancellation suspends and readmits a job. A part for one of them would borrow nearly every field.

The simulator's full traces had the same checksums before and after in 1,438 runs: 36 or 136 seeds of each suite, 24
seeds of each load situation at three compute nodes, `path` and `balance`. One apparent difference was the thread
identifier in a panic message: seed 12 of `overload` fails before and after, with a p99 of 25,083 µs against a limit of
24,912. CPU time was not measured.
