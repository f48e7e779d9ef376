# What faults on real processes found

The first 17 fault tests passed on their first run, at 200 requests/s. Every bug below needed more load, overlapping faults, a
real kernel behaviour, or a look at requests other than the one under test. That is why the tests have a full-scale mode.

| Symptom | Cause | Fix |
|---|---|---|
| At 2,000 requests/s, 1 to 8 unclaimed requests failed in 3 of 7 tests with a silent node | A request spilled from another zone reached the silent node, got busy from its neighbour, and went back to waiting for the silent node | A spilled request returns to its own zone. No failure in the next 21 runs. |
| A shard without a quorum never answered `unavailable` | Each node waited 2 s, and the router then tried another | The wait counts from the loss of the links |
| That reply then took 745 ms, and 9 to 12 requests got busy | Eight or more nodes each held a slot for 50 to 75 ms while probing | Fewer tries across zones gave 587 ms. A 5 ms probe during a known outage gave 43 ms. |
| A node restarted with no free byte could not open its store | Opening created a directory. The quota that the tests use cannot show this; a small tmpfs did. | Opening needs no space |
| Duplicate and late replies under random faults | The checker counted an edge's first reply after the library's own timeout, and the library's 0.5 ms margin was below ordinary timer delay | The checker records what the library delivers, and the margin is up to 25 ms |
| 20 ms requests missed a 2 s deadline after a rolling restart | The node accepted work before its workers had started | It accepts more than its ready workers only as a router's last choice |
| The supervisor died when the kill timer fired on a stopped process tree | SIGHUP, which the kernel sends to an orphaned stopped process group | The supervisor blocks SIGHUP |

[rerun-order.md](rerun-order.md) covers requests that were exhausted by another request's crashes.

## Changes to the tests

- The two-node loss once reported that the shards had not recovered. That run's history was lost. In three further runs every
  late failure was an identity first requested around the instant of the loss, which stays in doubt by design. The test now also
  excludes identities first sent in the 100 ms before the loss.
- The same test first expected no `deadline-exceeded` at all. A request with a 2 s deadline cannot outlast the deliberate 2 s wait,
  so it now requires `unavailable` from the third second on.
- The first fill of ten million results stopped at 5.2 million with a `progress-timeout`. All three nodes had slowed from 16,000 to
  a few hundred executions a second together, at low priority on a loaded host, so CPU starvation is likely but unproven. The fill
  now retries and prints each retry. The second fill needed none.

## Do the regression tests fail without their fixes?

Most tests of the wrong results of 0.4.0 were written after their fixes, and do not compile against that release. So one build got
a switch that undoes each fix, and each test ran with its switch off and on. All 20 passed and then failed: a mate's progress and
runtime, the binding, a child's unsaved failure, running from a copy, wheel hashes, the interpreter, bytecode, reused installations,
a failed deployment's retention, results without a worker, a cached result's age, private files, the installer's sandbox, `HOME`,
`chmod`, reserved space, shared files, names that are not UTF-8, and closing a client. The Python worker's batch tests fail with the
worker module of 0.4.0, and its test of transient errors fails without the search of causes.

## Faults that other systems have had

These faults have been reported against other merging caches and job systems, so each has a test, named here by the start of its function.

| Fault | Test |
|---|---|
| Short keys collide | `constant_short_hash_never_merges`, `node_with_a_large_intact_store` |
| Joined fields collide, or a field is left out of the key | `moving_a_byte_between_fields`, `requests_that_differ_in_one_parameter` |
| A lock expires during long work | `a_90_s_plan_that_1000_devices_retry` |
| A slow result upload triggers a rerun | `result_waits_for_its_second_copy` |
| A timed-out run overlaps its retry | `pause_of_8_s`, `partition_of_8_s`, `paused_host_is_killed` |
| Queued work times out before it starts | `plans_queue_for_over_3_s` |
| A function hangs on a healthy node | `hung_function_fails_its_waiters` |
| Late cleanup deletes a newer entry | `timers_and_messages_of_an_earlier_entry` |
| A cancellation allows a second run | `waiters_that_disconnect` |
| A stale lock blocks its key | `crash_under_a_live_supervisor`, `random_faults`, the simulator |
| Peers that disagree on ownership wait for each other | `zones_that_send_one_identity`, the simulator |
| Uncacheable replies serialize the waiters | `ten_thousand_waiters_fail_together` |
| A crashed run is cached as a success | `a_failure_quotes_stderr_and_discards_partial_output`, `full_disks_refuse_new_work` |
| The loser of a claim runs anyway | `fifty_encodings_through_three_zones` |
| One slow reader blocks others | `device_that_never_reads` |
