# Salvage took bytes inside a damaged value for a record

**Found by** an independent tester (a model), by reading, and reproduced by the test below.

**How it showed.** A value contained a well-formed record of a value file. After damage to that value, salvage stored
the embedded record in place of another key's intact value.

**Cause.** After damage, salvage searches for the next magic number, and a record's checksum does not depend on its
position. The comparison with the tables covered only the length.

**Fix.** A flush escapes the magic number in every value. For values of earlier releases, salvage skips a damaged record
by its length if its header is readable, and compares whole values if the tree opens.

**Cost.** Format 3. A flush searches each value once, a read hashes its key, and salvage reads each value twice; none of
that was measured. An unescaped value of an earlier release can still be misread, if its header is destroyed and the
tree also cannot return the embedded key's value.

**Tests.** `a_record_inside_a_damaged_value_is_not_salvaged` in `crates/nearfield-store/tests/store/salvage.rs` fails
without the fix. `an_unescaped_value_that_is_damaged_or_truncated_is_skipped_whole` covers the earlier formats.
