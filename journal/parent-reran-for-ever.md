# A submitted parent reran without a limit

**Found by** an independent tester (a model): a job whose callee was `attempts-exhausted` ran 15 times in 45 s. By reading, so did a job with
an undeclared callee, and one that fails at a callee's first error while its other calls take over 1 s.

**Cause.** The gateway took every reply but three for chance. It then made the parent's error transient, which uses no attempt.

**Fix.** Only what an outage can cause is transient without a limit.

- `attempts-exhausted` is a saved outcome, so it settles the call.
- `forbidden`, `not-found` and `missing-blob` may come from a race, so the error is saved in the second run with the same number of calls.
- A timeout after slow calls is saved in the third such run.
- A rerun gets a callee's error only after its other calls' replies, within a quarter of the call's timeout instead of 1 s. The gateway sends
  a client library progress meanwhile, and delays an error in an event stream too.

**Rejected.** A limit on all reruns, which ends jobs during an outage. Disregarding an open call that recurs, which saves a parent's own timer
whenever a callee is down.

**Cost.** A parent keeps its error after its callee's `reset`. A rerun holds its worker while an error is delayed. The counts are in one
node's memory, so a job that moves starts them again.

**Still open.** A timer of the parent's own that fires while its client still reads the reply looks like any other error, and is saved.

**Tests.** `only_an_outage_leaves_the_same_call_unsettled_in_every_run` and the two tests before it,
`parent_of_an_exhausted_callee_keeps_its_error_until_both_are_cleared` and `parent_of_an_undeclared_callee_ends_with_its_error`.
