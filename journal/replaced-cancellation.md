# A backup lacked a cancellation that a later job had replaced

**Found by** an independent tester (a model).

**Symptom.** Ten jobs were cancelled, submitted again and cancelled again, and then each disk was replaced in turn. After `backup`, a return to
older disks and `restore`, all ten ran.

**Cause.** A register holds one job. The first job's cancellation stayed only in each disk's index, and repair copies records, not indexes.
The same held for cancellations that the upgrade from 0.5.0 or 0.6.0 imported.

**Fix.** A replica that replaces or imports a cancellation writes it as an ended job of its own, under the register's key combined with the
job's identifier. Repair and salvage treat that like any record, and index it. No format changes.

**Rejected, by argument.** A list in the register would grow without a bound. Copying the index would be a second replication protocol.
Identifiers that cover their predecessors would, after a return to older disks, also cancel jobs that are submitted again.

**Cost.** One permanent record for each cancelled job that is submitted again. Cancellations that 0.7.0 has already replaced stay in the
index alone, until a `backup` lists them in its file.

**Test.** `cancellation_that_a_later_job_has_replaced_outlasts_the_disks_that_committed_it`.
