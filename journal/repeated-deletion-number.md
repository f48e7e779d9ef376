# `restore` took a repeated deletion for the first one

**Found by** an independent tester (a model), by reading.

**Symptom.** In a unit test, `restore` chose the earlier time for two deletions with one number and selector. Results from between
the two would have returned.

**Cause.** Restored disks use map versions again, but `select_missing_deletions` took equal entries for records of one deletion.

**Fix.** It drops a later record only if that is a backup's upper bound.

**Cost.** None known. Nothing else was tried.

**Test.** `a_deletion_that_is_repeated_with_the_same_number_has_its_later_time`.
