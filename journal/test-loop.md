# The test loop

**Problem.** `.ci/run` took 1,693 and 1,703 s on 32 cores. After the builds it ran everything in sequence: 56 test binaries,
then a 95 s plan, the lease tests, a five-minute outage, the audit and the clients. Most of those sleep. A code review (by a
model) found that a test cluster reserved four cores and used about 0.4.

**Result.** 467, 507 and 500 s from a clean checkout on an idle 32-core AMD EPYC machine, with downloads. These are three runs of
two commits in development, not alternated with the old script. None passed entirely: the first had the failure described
below, and each had failures of other unfinished work. The limit is now the test build (148 to 170 s) plus the five-minute
outage (313 to 330 s). Every other step had ended by 441 s.

## Each change

| Change | Gain |
|---|---|
| nextest, with two cores for a cluster and four for a timing test | On one commit, `cargo test --workspace` took 643 s on the idle machine, and `.ci/test` 267 s beside the other steps. One run each. |
| Of that, two cores instead of four | Not measured apart. The tests that reserve two cores sum to about 1,500 s, so I compute about 95 s. |
| One run of all ignored tests, beside the suite | The longest test of each of the former three steps took 92, 26 and 311 s, and the longest model check 144 s. Together they take 313 s, and the suite hides behind them. |
| Audit, dashboard, examples, Python and third-party clients beside the suite | Their 368 s have left the critical path. |
| The tests wait only for their own build | It ended at 154 s, the release build at 240 s, the lints at 309 s and the installations at 376 s, the last three at low priority. |
| One wheel | One build and one installation of Zig fewer; not timed apart. |

The step times are from the first run.

## Choices

- **Cores are reserved by nextest's `threads-required`.** A test that blocks on a permit occupies a slot, and its wait counts
  towards its timeout. A test group could not do it, since its size cannot depend on the machine's cores. `cargo test` keeps the
  permits at four cores, because it cannot tell timing tests from the rest.
- **CPU-bound work runs under `nice`** instead of in a phase of its own: the simulator, the model checks and all but one build. With
  up to 257 runnable threads, 3 ms of work at normal priority was at most 54 ms late while tests ran.
- **The README's command is `.ci/test`.** CI must run what the README says, and `cargo test` would have put 643 s after the build. The script
  builds nextest if it is missing (53 s on 32 cores). I ran the suite in 16 parts, each on two cores: the same tests failed as on 32,
  and the parts sum to 46 minutes.
- **The installation check still compiles the workspace for each source,** since the packaged crates and the git checkout are what it
  tests. The release build also stays: Python, the dashboard and the audit test the binary that users get, without the simulator's features.
- **The runner is a shell script, not `make -j -k`,** which neither prints failed output last nor ends a step's leftover processes.

## One failure whose cause is not proven

In the first run, the five-minute outage got a burst of `busy` replies from two edge routers, 156 s into the test. The test allows none. It
passed in the second run, unchanged, beside probes of CPU delay and sync time.

| Guess | Evidence |
|---|---|
| The examples' workers take every core | Wrong, as far as I can tell: run alone, they delayed the CPU probe by 8 ms at most. |
| The machine is short of CPU time | About half of it was idle during those 20 s. In the second run the probe was never 40 ms late in that part of the run. |
| Other steps' writes delay the nodes' syncs | In that part of the second run, syncs took up to 124 ms, against 22 ms beside the examples alone, and 313 ms during the builds. But a `dd` loop beside the six-second version of the test failed none of three runs. |

The disk is the only interference that I measured, so that one test keeps its data in `/dev/shm` under CI, and the test build is flushed
before the tests start. Its limits, load and duration are unchanged, and its six-second version still uses the disk. It passed in the third run,
which proves little. If it fails again, the disk was not the cause.

**Reverted.** An independent reviewer (a model) judged that weaker: without real syncs the test cannot find a fault that needs them, and
the failure had no proven cause. The test uses the disk again. It then passed once, beside a full CI run and other builds, at a load average of
100 to 210 on 32 cores. That speaks against interference as the cause, so a second failure should be examined as a bug in the product.
