# Checks that accepted more in release 0.7.0 than in 0.6.0

An independent reviewer (a model that wrote none of the code) compared the fault tests and checks at fca2937a and ca801925. It read the
changes to the audit's checks, the simulator's checks and tests, the model checks, and the fault and membership tests. In the other tests of the executor,
replication, forwarder and client it read a selection of the changed limits. It compared removed tests by name, and read only those of jobs, windows and redials.
An earlier review had accepted seven looser checks and named only two, so this list may differ from it.

`nearfield-checker` and `crates/nearfield/tests/faults` did not change.

## The audit

| Check | What it newly accepted | Verdict, and the test in which it now fails |
|---|---|---|
| 4a | A rerun beside a live cut-off node, once the worker's heartbeats had stopped. A paused worker looks the same. Any isolation of 7.4 s counted. | **Replaced**, see below. `test_rerun_beside_a_cut_off_node_needs_proof_of_a_death`, `test_isolation_within_the_lease_allows_no_rerun` |
| 4a, for elastic workers | A rerun 9.5 s into the isolation, with no evidence that the worker had exited | **Replaced** by the same proof. |
| 4c | The end of a lease as a crash, from heartbeats alone | **Replaced.** The worker must have been seen dead before the notice. `test_expiry_does_not_count_until_the_worker_is_provably_dead` |
| 8a | Any run that a `cancelled` reply had preceded, even if it went on | **Replaced.** The run must have ended within 1 s of that reply. `test_cancellation_excuses_only_a_run_that_it_has_ended` |
| 2a and 2b | Every lost connection for 1 s more after an edge router's drain or kill | **Still looser.** The phases end as in 0.6.0. A later disconnection passes only within 5 s of the end of the router's restart, and if the connection predates that. The first version had no time limit, which an independent tester (a model) found. `test_edge_routers_exit_excuses_only_a_connection_that_preceded_it` |
| 2a, for libraries | A driver's wait for a CPU | Not looser. Release 0.6.0 checked no library, and excused the same wait of its HTTP client. |
| The report | 3g and 10 may stay unexercised | Not looser. Both are new. |

### What ends a cut-off node's run

In 0.6.0 a node with runs exited at the end of its lease, so 4a could require the node's death. It now kills the workers and keeps serving
saved results, which [the guarantees](../docs/guarantees.md#the-five-guarantees) state. The equivalent check is that the lease has ended and the run's process is dead.

| Evidence of the death | Finding |
|---|---|
| The worker's last heartbeat | It bounds the death from below only. |
| A file lock that the rerun tests, as in the partition audit | Not built. It needs no clock, but cannot work across machines. |
| Another process waits on a pidfd | Chosen. A pending SIGKILL also counts, since a killed `long` worker needs an idle core to exit. |

A late observation can only fail the check. In the local audit the workers were seen dead 8.9 s into the isolation, and the reruns began at 11.0 s.

The last audit of 0.7.0 failed 4a for a finished `async def` run whose worker had been replaced just after the cut. Its process was dead and the rerun
followed the lease, so that history is correct, and 0.6.0's check would have accepted its equivalent. The rule for elastic workers now covers that function too. This is
the only history that 4a accepts and 0.7.0's did not, and it needs the proof. An early death of any other function's worker still fails.

A first version of 8a also refused any rerun of a cancelled run. The upgrade audit showed that to be wrong three times: the replay rightly runs it again.

### Runs

The host had a load average of 40 to 250, and each audit had four cores. Six local audits and two of `elastic-workers`, `async-workers` and `pool-faults`
under isolations had no violation. Two local audits failed 2a while other work took their cores, in 115 of 117 cases by a client's connect timeout.
One also failed 5b, and the other 3f and 9, whose cause was not examined. None failed 4a, 4c or 8a.

No mutation shows that the simulator's checks of lost jobs and of probes fail, or the three new fault tests.

### No heartbeats under release 0.3.0

An independent tester (a model) found why `audit upgrade` from 0.3.0 failed 4c. That release sets no `NEARFIELD_NODE`, so the worker's heartbeat
thread died of a `KeyError`. Every executor then seemed dead from the start, which also made 4a pass whatever happened.

The variable is now optional. A worker writes its first heartbeat before it reports that it is ready, and 4a refuses a rerun without a heartbeat of the first
executor. `test_worker_of_release_0_3_0_records_a_heartbeat_without_a_node_name` covers it. An upgrade from 0.6.0, with the variable removed, passed 4a and 4c.
Release 0.3.0 itself was not run.

## The simulator, the models and the load generator

| Check | What it newly accepted | Verdict |
|---|---|---|
| One upload without a fault | Any second pull with a higher priority | **Replaced.** The node must have received a peer's report that it is queued with a lower priority, which is the design's only exception. `second_pull_is_a_duplicate_unless_it_overtakes_a_queued_puller` |
| No accepted job is lost | Any lost job that a random deletion had named | **Restored.** An unfinished job is called before the deletions, and must be exhausted. |
| Messages per request | Any number of probes, which an idle cluster now sends too | **Replaced.** They may exceed an idle cluster's by one per request, which keeps the total within the old limit. The counts are 168 and 184 for 40 requests, against 175. |
| Recovery | `confirm-dead` in a cluster of any size | As strict. It applies only if most of a witness group is lost, as documented. `fencing.rs` requires 13 s otherwise. |
| P4 | A killed worker's exit in place of its node's | As strict. No run may exist once the map declares its node dead. |
| Faults | `ClockStep` is gone | As strict. No state machine reads a wall clock, and the audit keeps `step-clock`. |
| Final replies and device timeouts | Two more latencies between sites | As strict. They are zero with one site. |
| The lease model | A process that outlives its lease | Stricter. Its invariant also excludes runs and active claims. |
| The recovery model | No stale disk after an emptied one | As strict. Only new scenarios empty a disk. |
| `bench`'s duplicate runs | A reused process ID counts as an exit | As strict. Another start time proves that the first process has exited. |

## Other fault tests

| Test | Change | Verdict |
|---|---|---|
| `silent_next_hops_get_few_inputs…` | The bound of 20 counts only Interests with inputs. | The old bound fails, with 60. It needed a window that closes on every stall, which [refused requests at a light load](transit-time-window.md), and other tests now forbid that. **Added:** no Interest arrives twice. **Still looser:** a returning node gets every pending Interest. |
| `a_copy_ends_although_writes_exceed…` | A restart replaced the empty disk. | **Restored**, with the same limit, as `an_empty_disk_is_filled_although_writes_exceed…` |
| Two cancels beside a paused replica | 700 ms instead of 650 | They fail at 650 ms. A cancel now also writes the job's register, so 700 ms leaves no more slack than before. **Still looser** by those 50 ms, which nothing promises. |
| `window_opens_after_an_overload…` | Results wait during the overload. | As strict. That is the new signal of an overload, and the limit is the same. |
| `restarted_routers_ignore_a_compute_node…` | The edge router is unconfirmed instead of without a route. | As strict. The call must still fail. |

## Tests that are gone by name

There are 143, not six. These of jobs had no successor for their case:

| Test | Now |
|---|---|
| `removed_node_stays_while_a_replica_refuses_its_job` | **Replaced** by `receiver_with_a_full_disk_has_synced_a_job_when_it_reports_its_copy`. A full disk now takes the job into its reserve. |
| `status_counts_a_job_until_every_replica_has_synced_it` | **Replaced** by `replica_has_not_caught_up_until_it_has_synced_a_job` |

The rest:

| Count | Commit | Subject | Verdict |
|---|---|---|---|
| 13 | 9f77495a | Jobs' copies, cancellations and tombstones | Replaced by tests of the register. Those of a handover also cut the power afterwards. |
| 2 | dd57ffd2 | Redials | Stricter: 0.5 s instead of 1 s |
| 2 | 43e87f75 | The window | One is the silent hops' test above. The slow path's is stricter. |
| 1 | e1a2b6e6 | Two deaths in a controller outage | Stricter: all 148 leases last, instead of 145 |
| 42 | 3979d0e6 | Wall clocks in retention | Removed with the mechanism. The age counter has its own tests. |
| 24 | c525be34, 654a39d6, 2c6d177b, bd4bfedb | Merged forks, and restored deletions | Removed with the mechanism. Forks are refused. |
| 19 | 5b3764c8 | External scripts | Removed with the mechanism. They are refused. |
| 18 | 11161301, 7dc57f16, a61fab36 | Nodes of earlier releases | Removed with those protocols, or renamed |
| 8 | a8586fe0 | Confirmation by zone routers | Replaced by tests of the new rule |
| 4 | fcca81c8 | Sweeps | Removed with the mechanism |
| 4 | 0f368452 | Expected failures for saved errors | Replaced by tests that such errors expire |
| 4 | 8b9cfa2c, 435e118b, a4b4e10f | The sandbox, observers and `async def` | Replaced in the same commits |

## Checks that changed afterwards

An independent tester (a model) compared these with their earlier forms.

- The simulator's check of `not-found` came to omit every request with a detached call. It now omits only another device's, if the canceller may not end it.
- `audit upgrade` stops the compute nodes before the controllers, as the manual says. Nothing covers the former order.
- 4a needs no recorded exit if all of the node's heartbeats stop within 7.4 s, or if the rerun follows the end of the cut. It checks no cause of a worker's death.
- 8a uses the last heartbeat, so a paused worker passes as ended.
