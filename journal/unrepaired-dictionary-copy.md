# A damaged copy of a dictionary was never repaired

**Found by** an independent tester (a model), by reading, and reproduced by the test below.

**How it showed.** Damage to the second copy, any number of restarts after the first, lost that replica's compressed outcomes.

**Cause.** A read fell back to the second copy silently, and never checked it while the first was intact.

**Fix.** Each start verifies both copies, and replaces a bad one through a synced temporary file. On a full disk it
logs a warning and leaves that to the next start.

**Cost.** A start reads 4 KiB for each dictionary; its time was not measured. A running node does not check the copies.

**Test.** `a_start_repairs_a_damaged_or_missing_copy_of_a_dictionary` in
`crates/nearfield-store/tests/store/compression.rs` fails without the fix.
