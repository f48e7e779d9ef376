# A waiting `retire` missed a rollback, and failed its parents

**Found by** an independent tester (a model), as a gap in [an earlier fix](waiting-retire-undoes-canary.md).

**Symptom.** While `retire` of a callee waited for one parent, the version was activated and superseded again. The command retired it,
and six parents from that interval failed. It also retired a version whose settings a later `deploy` had changed.

**Cause.** The command only shrank its first list of callers, and looked at the map only after the wait.

**Fix.** It fails as soon as it sees that the version gets requests or has other settings. Since it can miss a short interval, it also
lists the callers anew at each new map version.

**Cost.** Each change of the map extends the wait to the requests that have named the version since.

**Tests.** `a_retirement_waits_for_the_callers_of_a_rollback_that_it_has_missed` and
`a_retirement_that_waits_for_callers_does_not_undo_later_settings`.
