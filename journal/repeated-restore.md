# A repeated `restore` undid a rollback

**Found by** an independent tester (a model).

**Symptom.** After a restore onto empty disks, the operator activated version 1 and retired version 2. A second `restore` exited 0,
and version 2 answered 20 of 20 requests.

**Cause.** `restore` kept later decisions only if the map descended from the backup's, which a restored map never does. A map
also lost that ancestry after 256 terms of leadership.

**Fix.** `restore` appends the versions that it has finished with, and the resulting map position, to `restore-history-v1.txt`.
A map that descends from that position counts as newer than the backup, and than earlier backups of the same cluster. Disks that
go back before the position are restored again. A map whose lineage is full counts as newer than what precedes the lineage.

**Rejected.** Earlier releases treat a new kind of entry in the restore log as damage, and cannot decode a new field of the map.

**Cost.** One more file on the operator's machine. Without it, `restore` still applies the
backup's traffic.

**Tests.** `a_repeated_restore_undoes_no_later_rollback` and `a_map_keeps_its_ancestors_after_it_has_forgotten_their_terms`.
