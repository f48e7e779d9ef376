# A `retire` that waited for callers undid a later canary

**Found by** an independent tester (a model).

**Symptom.** While `retire` waited, `activate --share 50%` of that version exited 0. `retire` then ended the canary and exited 0 too.

**Cause.** `retire` checked the canary before its new wait, and committed without a precondition.

**Fix.** It checks again after the wait, and commits only while that traffic holds. An unchanged `deploy` during the wait leaves no trace,
and counts as having come first.

**Cost.** None.

**Test.** `a_retirement_that_waits_for_callers_does_not_undo_a_later_canary`.
