# An interrupted `delete` was not restored

**Found by** an independent tester (a model), by reading.

**Symptom.** A `delete` that was killed after its commit had taken effect, but its results returned with older disks, even after
`restore`.

**Cause.** The command logged the deletion only after the commit.

**Fix.** It first syncs a `pending-deletion` file, and removes that once the deletion is logged or refused. `restore` applies the
remaining files that are newer than the backup, and says so. The backup has any older deletion that committed.

**Rejected.** An entry in the log itself could not be taken back after a refusal.

**Cost.** Two more syncs for each `delete`, not timed. `restore` also applies a `delete` that was killed just before its commit.

**Test.** `a_deletion_is_restored_although_its_command_was_killed_before_logging_it`.
