# An old outcome ended a job that was submitted again

**Found by** a developer (a model), as the limit of [an earlier fix](late-outcome-ended-submission.md). An independent tester (a model) found
that fix's regression: after a node's restart, a repeated `submit` stored its job again and could get `busy`.

**Cause.** A repeated `submit` joins the existing submission, and any holder's outcome ended all copies of it. The earlier fix made
every holder acknowledge the `submit`, but the accepting node may not know every holder. And once one had disconnected, only a
second submission was safe.

**Fix.** The receiver of an outcome's tombstone now decides. A repeated `submit` increments its process's entry in a version vector, which
travels with announcements and which two replicas sync. The tombstone has the vector that its node knew before it read the outcome. A
copy with a further entry stays, its holder looks the outcome up, and a node with the tombstone takes that copy again. No holder
has to be known or awaited.

| Option | Why not |
|---|---|
| Replicas relay the `submit` to their holders | A restarted replica does not know them either. |
| Each `submit` creates a submission that replaces the last | It writes the inputs again, and each replaced identifier needs a cancellation record. |
| One counter | Two nodes can choose the same number before and after the reset. |

An acknowledgement could also match two announcements of one instant, so each now has its own time.

**Cost.** A repeated `submit` waits for one sync of a header, and no longer for a silent holder. The messages need the capability
`SUBMISSION_RENEWALS`. Headers and tombstones have the vector appended, and a tombstone without one ends every copy. Speed was not measured.

**Still open, during an upgrade.** Release 0.5.0 sends one message for an outcome and for a cancellation, so ignoring it could run a
cancelled job. Such a node can therefore still end the job. A submission that one has held keeps the earlier rule, with its second copy.

**Tests.** `unknown_holder_does_not_end_a_job_resubmitted_after_a_reset` and `resubmitted_job_outlasts_an_older_tombstone_after_a_power_loss`
in the executor's `late_outcomes.rs`, and `repeated_submit_after_a_restart_adds_no_copy`.
`unknown_legacy_holder_does_not_end_a_job_resubmitted_after_a_reset` is expected to fail.
