# A waiter restarted cancelled work

**Found by** an independent tester (a model). When a compute node was killed within 8 ms of a cancel, the work ran to its end after 52 of 427 successful cancels.

**Cause.** The commit answered only the waiters of the jobs that it had locked. A waiter that was between two nodes arrived later, was asked whether it still waited,
and so passed for a new call. The opposite mistake showed in 1 of 1,000 simulator seeds under a temporary check: a call made after the cancel's reply merged into an
Interest whose `cancelled` was on its way, and failed with it.

**Fix.** Calls are ordered against a *cutoff*: the time of a lock that preceded the canceller's confirmation, and thus its reply.

- A lock's time counts only if the commit names it, because a paused node takes its lock late. A node without one asks the replicas.
- A confirmation carries the call's start time. A native client supplies it, so it survives a move to another edge router.
- Each `cancelled` carries the cutoff. Routers fail the calls before it, and forward the others again. Those keep their progress timeout: at first it
  restarted, and the simulator showed a device that timed out before its router.
- Each conversion between clocks uses a reading that was taken earlier on the other host, and allows 2,000 ppm of drift. Errors can thus only spare a call.
  A confirmation that was too slow to decide is repeated, for up to 1 s after the cutoff.
- Once a job has resumed, its cutoff moves back by a confirmation's delay. Without that, a second and faster confirmation cancelled the call that had just started
  the run, in 2 of 4,000 simulator seeds.

| Rejected | Why |
|---|---|
| Fences on disk | The fence was known; it did not say which calls it covered. |
| The fence's age in its message | A delayed fence looks recent, and would cancel later calls. |
| One verdict for each Interest | Routers merge earlier and later calls. |

**Limits.** A call that starts within about one network delay before the cancel may count as later: by less than 0.2 ms in those seeds. An earlier call can still get the
result of a run that a later call has started. A node keeps only an identity's latest cutoff, in memory, so a call that stays between nodes across a second device's cancel, or a restart of
the replicas, is not recognized.

**Cost.** The capability `CALL_CUTOFFS`; a path through a 0.5.0 node behaves as before. Each call of once-cancelled work without an outcome is confirmed, not only
the first, and an edge router scans the entry's waiters for each native confirmation. A node that missed the lock needs one more round trip. Moved calls take one round
trip for each of their edge routers. None of this was measured. Other calls send nothing more.

**Tests.** The executor's `cutoffs.rs`; `cancellation_with_a_cutoff_spares_later_calls` and `delayed_cancellation_spares_calls_that_have_merged_since` in the forwarder;
`confirms_a_moved_call_with_its_original_start_time` in the client.
