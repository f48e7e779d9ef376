# `restore` undid a rollback after `bootstrap --recover`

**Found by** a developer (a model), as a limit of the [fix for a repeated restore](repeated-restore.md).

**Symptom.** After a restore, a rollback and a recovery of the controllers, a second `restore` activated the backup's version again.

**Cause.** A recovered map starts a new lineage, so it could not tell whether it had the backup's state.

**Fix.** The map keeps the version and lineage of the map that each recovery started from. Their ancestors are its own.
A fork that the recovery superseded is still not an ancestor, so a backup of that fork is applied.

**Cost.** One optional field in the map, with up to 256 entries for each recovery. Earlier releases drop it.

**Test.** `repeated_restore_after_a_recovery_undoes_no_rollback`.
