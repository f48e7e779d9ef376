# `restore` failed at the limit for deletions

**Found by** an independent tester (a model).

**Symptom.** Disk copies had 600 deletions. One deletion later replaced those, and 451 followed. `restore` failed on the limit of
1,000 each time, and 20 of 20 deleted results were served.

**Cause.** A restored deletion has a time bound, so it no longer covers the entries that its original replaced.

**Fix.** `Operation::RestoreDeletion` has no limit, since the log bounds it. Entries of the restored form count separately, so that
they do not block the next `delete`.

**Rejected.** Dropping the replaced entries needs a new rule for applying a delta, and the maps of old and new nodes would diverge.

**Cost.** A restored map can hold more than 1,000 deletions, against which reads of older outcomes are checked. That was not
timed. A leader of an earlier release keeps the limit.

**Test.** `restored_deletions_neither_meet_nor_use_up_the_limit`.
