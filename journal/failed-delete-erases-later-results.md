# After a failed `delete`, `restore` erased later results

**Found by** an independent tester (a model), as a regression from 0.6.0.

**Symptom.** The operator's link failed as `delete` sent its operation, so it deleted nothing. A later `restore` on the intact cluster
erased 20 of 20 results that had been saved since, and the earlier ones too.

**Cause.** The [pending record](unlogged-deletion.md) ended at the next map version, which an idle cluster never commits. `restore` could not
tell whether the deletion had committed, and also copied the record into the log for good.

**Fix.** `delete` first commits an empty rollout as a barrier, which controllers of 0.7.0 accept too. The pending record ends at that
version, so it covers nothing that was saved after the command. `restore` applies it only to a map that lacks the barrier, since any
other map has the deletion if that has committed. Pending records stay out of the log. One of 0.7.0 has no bound, so `restore` names it and
asks for the command again.

**Rejected, by argument.** A bound from the age counter is inexact by seconds in one direction or the other, and would still delete the
earlier results of an intact cluster.

**Cost.** One more map version and one more poll of 100 ms for each `delete`. The map keeps the empty rollout for at least 120 s.

**A late commit** had the same effect without `restore`. The operation can wait in a paused controller's socket, or in a log without a quorum,
long after its command has failed. From protocol version 2 on, the map's entry therefore ends at the barrier too, which adds two bytes to it.

**Tests.** `restore_applies_no_deletion_that_has_not_committed`, which fails with 0.7.0, `a_deletion_that_commits_after_its_command_spares_later_results`, and
`a_record_of_0_7_0_is_readable_but_unbounded`.
