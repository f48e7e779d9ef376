# Salvage lost large results whose last segment was short

**Found by** an independent tester (a model), who reproduced this documented limit.

**How it showed.** After damage to the manifests of both replicas, 30 of 30 results of 65,546 bytes ran again and changed.

**Cause.** A segment under 64 bytes stayed in a table, and salvage read no table unless the whole tree opened. The short
records of jobs and cancellations were lost in the same way.

**Fix.** A flush pads short segments, so that they go to value files. For data of earlier releases, salvage reads each
table file by itself when the tree does not open.

**Cost.** The store's format is 3, which earlier releases refuse to open. A short segment takes a record in a value
file. Without a manifest, salvage scans the tables twice; that time was not measured. A short segment of an earlier
release is still lost if its own table is damaged.

**Tests.** `segments_of_any_length_survive_the_loss_of_all_tables` and
`a_short_segment_of_an_earlier_format_survives_the_loss_of_the_manifest` in
`crates/nearfield-store/tests/store/salvage.rs` fail without the fix.
