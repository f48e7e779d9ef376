# Weakened, flaky and missing checks

An independent judge (a model that wrote none of these tests) compared each check with its history. "Removed" means that the fix or rule
was disabled in a scratch build. All runs used the dev profile on a shared 32-core host with a load average of up to 90.

## Checks changed up to release 0.5.0

### The survivor test's five tries

`shards_continue_from_one_survivor…` first required a takeover in every run. That was wrong: a survivor that was bypassed may lack a
delivered result, and must wait. The replacement (cdb27d1) was weaker than necessary. It repeated after any failed survivor check, so a
check that failed for another cause in half of all runs would have passed 97% of the time.

This test and the four-node test now repeat only if the node's log shows that each failed check found an open gap report. Both ran 50
times. Six clusters repeated, all with such a report. `shard_continues_from_its_survivor` and `survivor_qualifies_soon_after_it_was_bypassed`
require the takeover deterministically.

One of those runs, confined to four busy cores, got 170 `busy` replies in the unchanged step that requires no failure. The edge routers
reported an overload. The test still needs CPU time.

### Three pinned seeds

Seeds 15,045, 84,975 and 2,249 all passed with their fixes removed, so they tested nothing. Scripted tests in
`crates/nearfield-executor/tests/node` replace them. No other test of that suite failed without these fixes.

| Test | With its fix removed |
|---|---|
| `job_that_returns_from_a_handoff_during_its_lookup_reports_progress` | The queued call fails. |
| `cancellation_after_the_answers_ends_a_copy_that_has_not_spread` (replaces the original test) | The cancelled job spreads to three nodes. |
| `detached_call_that_is_cancelled_during_a_reset_never_runs` | The cancelled call runs. |

### Overload and load

Seed 12 of `overload` now passes, but the defect remains. Of seeds 0 to 499, three fail, all among the 100 with a slow rival function:
the other function's p99 is 2.1 to 3.0 times its idle value, against a limit of 2. The check is right. **Open:** the cause was not examined.
`slow_function_at_most_doubles_the_p99_of_another` is an expected failure that searches the seeds, so a protocol change cannot hide it.

**Open:** the load tests use only seed 0. They accept 80% goodput under CPU overload, where the goal is 90%, and 30 ms more beside a slow
edge router, where it is 20%. They detect a collapse, and do not show that those goals are met.

### The audit

| Check | Verdict | Now |
|---|---|---|
| 2c accepts a parent with an exhausted child (002aa75) | The old check was wrong, since that error is not saved. The replacement needs the parent's own run and the replay's confirmation. | Unchanged |
| 2b accepts a second refusal text (199f866) | The old check was wrong. The text counts only from the stopping router, within 20 ms and before any progress. That is no wider than for the first text. | Unchanged |
| The replay waits out `busy` (950b01e) | The old limit was wrong for an overload that makes progress. The replacement was weaker: it hid a function that refuses everything for ten minutes. | It stops once the function has returned no result for 60 s, and 2c then fails. `test_replay.py` |
| Six kills lost their single-fault marks (8c) | The marks were wrong: shards lacked two replicas, where `unavailable` is documented. Three marked kills replaced them. This is from the journal alone, since that schedule is not in the repository. | Unchanged. **Open:** nothing checks 8c for a kill during a drain. |
| 4a accepts a pending SIGKILL | Right for the node, which cannot run again. Its frozen workers can, and 4d limits them to 1 s. | Unchanged |
| 5c allows network delay | Right: no design delivers a notice faster than the network, and 5b has no such allowance. | Unchanged |
| Probes 1d and 3f reject `attempts-exhausted` | Wrong: two crashes give that reply. | Accepted only for an unsaved request that had to run, if [two of its own runs crashed](audit-of-operations.md#exhausted-probes). `test_probes.py` |
| Larger machines, niceness 10, 0.2 s on one machine, and no timing of reruns there | Weaker, for the timing checks only. A shared host cannot assert speed. | Unchanged. **Open:** no audit checks notices on starved nodes. |
| The violations of 2a, 2d, 3d and 3e in the last audits | The checks are right. | Unchanged |

With these changes the local audit had no violation in 21,089 replies. Three rounds of mass kills had none in 1,698 probes, but exhausted
no probe, so only unit tests cover that case. **Open:** an exhausted callee still ends the `rollback` scenario with a timeout.

### Widened bounds

| Bound | Verdict | Now |
|---|---|---|
| The window's backlog, from 20 to 30 (df21e83) | The old bound was right, and the system meets it. | Restored |
| Recovery on a slow path, from 6 to 9 s (524c916) | The same | Restored |
| Goodput at a capacity of 14 requests/s, from 95% to 85% (524c916) | The old bound was right. The system reaches 86%, and under this periodic load four of ten devices get no result for 6 s. | **Open.** `overload_keeps_a_small_capacity_in_use` is an expected failure, and 85% is still required. |
| Share ranges (524c916) | They moved with the ramp's timing. One grew from 20 to 30 wide, and the final values are the same. | Unchanged |
| A later departure from a slow edge router (a1348c1) | Deliberate, since early dials fed an overload. The test pins the new times and adds two cases. | Unchanged |
| Larger bodies in the body budget's test (f18b6f1) | As strict. A complete body now reserves only its length, which a new test checks exactly. | Unchanged |
| `bench` excuses more missing replies | The old accounting was wrong: 30 of 31 such replies did arrive. It is weaker on lossy links. The simulator's `DropReplies` mutation checks dropped replies independently. | Unchanged |

### Missing checks

| Gap | State |
|---|---|
| Four claim rules that random seeds miss | The model check names each. |
| `RerunOutlivesDeletion`, `ResetClearsOnce` | Their directed tests fail without them, which `removed_rules.rs` now requires. |
| `OnlyClaimsCountAttempts` | **Open.** Neither the replication crate's cluster tests nor 1,500 seeds each of `interleavings` and `attempts` detect its removal. Four scripts with competing readers did not either, and were discarded. |
| The ignored tests | CI's filter missed `lease_is_safe_over_a_longer_time`, and now includes it. It passed in 68 s with 1.2 GB. CI already ran the others. |
| External cases for deleted exhaustion and concurrent model loads | Each passed in one run. Those for HTTP, TLS, a stock forwarder and CPU collapse were not run. |
| The reopen on a full disk, and the exhaustion tombstone in the model check | **Open.** No test was added. |
| Installation over ssh, several GPUs, a large salvage, clearing zone routers twice, and the features that the audit omits | **Open.** No test was added. |

## A flaky batch test

`a_crashing_input_exhausts_only_its_own_attempts` failed 12 of 96 runs on two busy cores. Every reply was right, but the crashed batch had
one to three members instead of four. A batch waits only briefly for its members' grants, so a slow one splits it, as intended.

The worker now crashes only once it has received a batch of four, and the assertions on that case are unchanged. If the batch was split,
nothing crashes, all four calls must succeed, and the setup is repeated. No failed assertion is retried. It then passed 104 of 104 runs on those cores.

## Tests changed for release 0.6.0

| Change | Verdict |
|---|---|
| The relocation fixture selects the new rule | Weaker: versions of earlier releases keep the old rule, which lost its table. The table now runs under both. |
| `./shell` runs from the copy | As strict. The old row encoded the bug, and a `./python3` row keeps the other case. |
| `no_descendant_outlives_a_program` closes stdout | As strict. The old script has its own test, with the same check of the daemon. |
| Exit codes 127 and 143 became 3 and 144 | As strict. The old codes have their own cases. |
| A job's callee is retired with `--force` | Stricter: it first requires the refusal. |
| Two recovery tests accept a replaced disk | As strict. The limits are the same, one also requires the wait, and the other must still fail without `ReassertClaims`. |
| A restarted edge router and a revoked device | Stricter: the connection must be refused. |
| `path_cost` ignores clock messages | Weaker alone, but covered. With a clock query added to each claim, two message counts in `claims.rs` fail. |
| Activation waits for a silent node's lease, in a unit test and the simulator | As strict. The simulator mirrors the command, and its required coverage is the same. |
| Dictionary files are listed; store formats are 3 and 4 | As strict |
| `sync_files` was dropped from a package test | As strict. `seal_files` now syncs, and no assertion changed. |
| The announcement's round trip, the sandbox's commands, the Python tables, the archive formats, the model's full disk and the restarted edge router's route | Stricter: they only add cases. |
| The Python user base is read-only only in `lib` and `bin` | Narrower on purpose, since functions write below `share`. The test is new in this release. **Open:** under Landlock, a user base below the temporary directory may stay writable, which a unit test expects. |
| The recovery model excuses shards that are in doubt or given up | As strict. That applies only to the new scenarios with disk steps. |
| A salvaged store's metadata has a marker | As strict. The table must hold exactly that entry. |
| Harness capabilities, clocks, constructors and extracted helpers | No assertion changed. |

## A second reading

An independent tester (a model) read these replacements. It found three stricter, two as strict, and these looser:

- The probes accept exhaustion after two executors' deaths without evidence that those held the request. Check 4c has the same limit.
- The batch crash test has the same assertions, but a full batch now needs to form only once in 20 set-ups.
- The user base test covers only `lib` and `bin`, as the fix does, and does not try to replace `lib`.
