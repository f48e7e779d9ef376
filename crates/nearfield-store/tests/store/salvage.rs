//! Damages one place of a store, and counts the outcomes that survive its salvage.

use std::fs;
use std::path::Path;

use nearfield_replication::{StorageError, Table, read_disk_label};
use nearfield_store::{quarantine_store, salvage_stores};

use crate::damage::{read_files, restore_files};
use crate::fixture::{Entries, TestStore, build_settings, read_tables};
use crate::release::create_release_store;

/// Returns how many of the `expected` outcomes the salvaged store lacks.
fn salvage_and_count_losses(directory: &Path, expected: &[Entries]) -> usize {
    quarantine_store(directory).unwrap();
    salvage_stores(directory, &build_settings()).unwrap();
    let actual = read_tables(directory).unwrap();
    for table in [Table::Outcomes, Table::Segments, Table::Expiry].map(|table| table as usize) {
        assert!(
            actual[table]
                .iter()
                .all(|entry| expected[table].contains(entry))
        );
    }
    // Without these, the disk is no evidence that an outcome or a claim is absent.
    for table in [Table::Changes, Table::Claims, Table::Metadata] {
        assert_eq!(actual[table as usize], []);
    }
    assert_eq!(
        read_disk_label(&TestStore::open(directory).unwrap().storage),
        Ok(None)
    );
    expected[Table::Outcomes as usize].len() - actual[Table::Outcomes as usize].len()
}

#[test]
fn damage_in_one_place_loses_only_the_outcomes_stored_there() {
    let expected = read_tables(&create_release_store().1).unwrap();
    let (root, directory) = create_release_store();
    let files = read_files(root.path());
    let mut salvage_count = 0;
    for (path, contents) in &files {
        let offsets = (0..contents.len()).step_by(contents.len().div_ceil(12));
        for offset in offsets.map(Some).chain([None]) {
            restore_files(root.path(), &files);
            let max_loss_count = if let Some(offset) = offset {
                let mut damaged_contents = contents.clone();
                damaged_contents[offset] ^= 0x80;
                fs::write(path, damaged_contents).unwrap();
                1
            } else {
                fs::remove_file(path).unwrap();
                let count_stored = |entries: &Entries| {
                    let is_stored = |value| memchr::memmem::find(contents, value).is_some();
                    entries.iter().filter(|(_, value)| is_stored(value)).count()
                };
                // Release 0.3.0 kept the large result's last 8 bytes in a table, not a value file.
                count_stored(&expected[0]) + count_stored(&expected[1]) + 1
            };
            if let Err(error) = read_tables(&directory) {
                assert!(matches!(error, StorageError::Corrupt(_)), "{error}");
                let loss_count = salvage_and_count_losses(&directory, &expected);
                assert!(
                    loss_count <= max_loss_count,
                    "{path:?} at {offset:?}: {loss_count}"
                );
                salvage_count += 1;
            }
        }
    }
    assert!(salvage_count > 80, "{salvage_count}");
}
