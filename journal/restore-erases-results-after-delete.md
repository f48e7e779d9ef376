# `restore` erased results that were computed just after a `delete`

**Found by** an independent tester (a model), as a regression of [another fix](deleted-results-after-offline-restore.md).

**Symptom.** Devices kept calling 20 keys during a `delete`, while one compute node was stopped. After a later `bootstrap --recover`
and `restore`, all 20 of the new results were computed again.

**Cause.** After any recovery, `restore` repeated a deletion that a node had missed, in case that node had a fork's outcomes. The
repetition selects by time, and covers the whole second of the original.

**Fix.** It repeats the deletion only if a recovery has merged a fork that had reached the deletion's number, or has left no record.
No other disk can hold outcomes that the entry spares.

**Rejected.** Committing every deletion again at the end of its second. One `delete` would then change a result twice.

**Cost.** None.

**Still open.** A deletion that must be repeated also erases the results of the rest of its second, since results are dated in seconds.

**Tests.** `a_deletion_is_repeated_only_if_a_merged_fork_has_reached_its_number`, and
`known_issues::a_repeated_deletion_spares_every_result_that_was_saved_after_the_original` for the open case.
