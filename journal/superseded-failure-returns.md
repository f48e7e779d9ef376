# A failure returned after the result that had replaced it expired

**Found by** a developer (a model), from reading. Scripted tests reproduced three cases.

**How it showed.** A node was down with a failure. The others saved a result, which expired. After the node's return:

- a crash of a worker counted again, if `error_retention` exceeded `retention`;
- a cleared error was served again, if the replicas had received the result only by catch-up;
- a crash of the node itself counted again, under any retentions.

**Cause.** Only a replica that had stored a reset remembered it, in a record that neither catch-up nor salvage copied. Nothing
remembered a crash. A returning node also kept its claim records, and the next reconfiguration spread them.

**Fix.** A result that replaces a failure or a tombstone has a `tombstone_ballot` in its header, so every copy has it. When the
result ends, a tombstone under that ballot remains for as long as an error of its age. A new member that merges two live sources
deletes those of its earlier claim records that neither has. That leaves it in the state of an empty spare, which the model check
covers. It deletes nothing in a recovery, or while a disk is missing or returning.

**Alternatives.** A tombstone for every expired result needs no field, but keeps each identity for `error_retention`. A ballot just
below the result's could supersede a live copy that a reader has not stored again.

**Cost.** A new header variant on disks and between nodes, which is stripped for releases up to 0.5.0. A result that passes through
such a node loses the ballot. The separate record, which was never freed, is still read but no longer written. Speed was not measured.

**Tests.** The four in `crates/nearfield-replication/tests/cluster/superseded_failures.rs` fail without the fix.
