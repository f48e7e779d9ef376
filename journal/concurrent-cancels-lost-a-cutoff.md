# Of two concurrent cancels, one did not stop its earlier call

**Found by** an independent tester (a model). A device cancelled a call that was still uploading, and another device cancelled the same request during that cancel's confirmation.
Neither token had `--cancel-running`. 6 of 6 calls ran after their cancel's `not-found`. Release 0.7.0 has the bug too.

**Cause.** A cancel chooses its epoch in its first round, so concurrent ones share an epoch, or commit out of order. A node ignored a fence that was not later than its latest,
and with it the cutoff of that fence's caller. [The earlier fix](earlier-call-restarted-cancelled-work.md) kept only the cutoffs of cancels in sequence.

**Fix.** A fence that is not the latest still advances its caller's cutoff. The node then checks its calls again, because one may have been confirmed between the two commits.
Nodes repeat fences with their votes, so each cutoff is kept apart from its margin: a repetition changes nothing and causes no check.

| Rejected, by reading | Why |
|---|---|
| Order equal epochs by the cancel's identifier | The lower one may still commit last. |
| One cutoff for all callers | A token could then cancel another device's call. |

**Limit.** Nodes send each other only their latest fence. A node that took no part in a cancel therefore lacks its cutoff once another device has cancelled too, as with cancels in sequence.

**Cost.** No message or stored format changes. Time and memory were not measured.

**Tests.** `concurrent_cancels_each_stop_the_earlier_call_of_their_caller` and `call_that_is_confirmed_between_the_commits_of_concurrent_cancels_is_checked_again`. Both fail without the fix.
