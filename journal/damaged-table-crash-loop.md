# One damaged byte in a table aborted a node for ever

**Found by** an independent tester (a model). With one inverted byte in a table's list of value files, the node started, reported ready, and
aborted 40 to 49 times a minute with `Blob file 65284 should exist`. It never salvaged its store.

**Cause.** That section has no checksum of its own, and `lsm-tree` panics on an unknown number. The manifest has each file's checksum, but
nothing verified it. The crate also panics when it rewrites a value file whose records are not those that the tables name.

**Fix.** Before a compaction, each table, and each value file that it may rewrite, has matched the manifest once in this process. Damage
after that can cause one abort, and the next process salvages the store. The scrub verifies all of these files too.

**Rejected.** Salvaging after any panic, since one bug would then salvage all three replicas. Verifying every value file before the first
compaction, which would read terabytes.

**Cost.** A value file is read once more before its rewrite. Damage to a deleted value now causes a salvage too, once the scrub reaches it.

**Tests.** `a_compaction_reports_a_damaged_input_and_hides_no_entry` and
`a_value_file_with_the_contents_of_another_is_reported_before_its_rewrite`.
