# A value file with another's contents gave a device another request's bytes

**Found by** an independent tester (a model). One value file of one node got the contents of another with the same length. Devices got
status 200 with 7 to 9 MB of another result, the scrub reported nothing, and repair copied the wrong bytes to the other disks. Jobs' inputs
are in the same files.

**Cause.** `lsm-tree` checks a record's checksum against the key in that record, and never compares it with the requested key. Its tables
have the same fault: a block's checksum covers only its content, so a misplaced data, index or filter block makes a stored key absent.
Flushes of large results all have the same layout, so a misplaced block often fits exactly.

**Fix.** The store reads the tree's files itself, from a snapshot of the engine's file list, with the crate's block decoder.

- A value's record must have the key and the sequence number of its table entry.
- A table's first use compares the file with its checksum in the manifest, and keeps each data block's checksum and last key in memory.
  A later read accepts only that checksum at that offset. Index blocks and the filters below level 0 are no longer read.
- A compaction would turn a misplaced block into a valid table that lacks keys. So reads use its output only after its input tables have
  matched the manifest. A major compaction verifies them at its last key, because flushes wait for its commit.

No format changes, so data of every release is protected, and a node can return to 0.7.0.

| Option | Why not |
|---|---|
| Patch the crate | The project copies no dependency. |
| A digest in each new segment or record | It protects no stored data, and no table. |
| Verify tables only at the start and in the scrub | A write that is misdirected while the node runs would give "absent" for up to an hour. |

**Remaining.** The engine has no hook at the end of a minor compaction. A crash between its commit and the verification of its inputs would
hide a block that was misplaced during this process's life, and that fits exactly.

**Cost.** By calculation, the blocks' entries take about 2% of the tables' size in memory. Each table is read once more at its first use and
once more when it is compacted. Values are no longer in the engine's cache, and each read opens its file.

**Tests.** `after_any_block_replaces_any_other_each_read_is_right_or_reports_damage` copies blocks within and between all files, in a
stopped or a running store. `a_compaction_reports_a_damaged_input_and_hides_no_entry` covers the compaction.
