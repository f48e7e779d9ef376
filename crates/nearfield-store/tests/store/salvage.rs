//! Damages one place of a store, and counts the outcomes that survive its salvage.

use std::fs;
use std::path::{Path, PathBuf};

use nearfield_replication::{Storage, StorageError, Table, read_disk_label};
use nearfield_store::{quarantine_store, salvage_stores};
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_128;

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
    for table in [Table::Changes, Table::Claims] {
        assert_eq!(actual[table as usize], []);
    }
    let salvage_marker = (vec![17], vec![1]);
    assert_eq!(actual[Table::Metadata as usize], [salvage_marker]);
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

/// Returns the key of a submission's chunk, which salvage keeps without an outcome.
fn build_chunk_key(index: u8) -> Vec<u8> {
    [&[0xf0; 12][..], &[index]].concat()
}

/// Creates a store whose tree has `chunks`. Returns its temporary parent directory and its path.
fn create_store(chunks: &[Vec<u8>]) -> (TempDir, PathBuf) {
    let root = TempDir::new_in("/dev/shm").unwrap();
    let directory = root.path().join("store");
    let mut store = TestStore::open(&directory).unwrap();
    let entries: Entries = (0..).map(build_chunk_key).zip(chunks.to_vec()).collect();
    for (key, chunk) in &entries {
        store.storage.put(Table::Segments, key, chunk).unwrap();
    }
    store.overwrite_log();
    drop(store);
    assert_eq!(
        read_tables(&directory).unwrap()[Table::Segments as usize],
        entries
    );
    (root, directory)
}

fn salvage_chunks(directory: &Path) -> Vec<Vec<u8>> {
    quarantine_store(directory).unwrap();
    salvage_stores(directory, &build_settings()).unwrap();
    let entries = read_tables(directory)
        .unwrap()
        .remove(Table::Segments as usize);
    entries.into_iter().map(|(_, chunk)| chunk).collect()
}

#[test]
fn segments_of_any_length_survive_the_loss_of_all_tables() {
    let content = b"BLOBBLO\0BBLO\0\0".repeat(6);
    let chunks = Vec::from_iter((0..content.len()).map(|length| content[..length].to_vec()));
    let (_root, directory) = create_store(&chunks);
    fs::remove_dir_all(directory.join("tree/tables")).unwrap();
    assert!(salvage_chunks(&directory) == chunks);
}

#[test]
fn a_short_segment_of_an_earlier_format_survives_the_loss_of_the_manifest() {
    let expected = read_tables(&create_release_store().1).unwrap();
    let (_root, directory) = create_release_store();
    TestStore::open(&directory).unwrap().overwrite_log();
    fs::remove_file(directory.join("tree/current")).unwrap();
    assert_eq!(salvage_and_count_losses(&directory, &expected), 0);
}

#[test]
fn a_record_inside_a_damaged_value_is_not_salvaged() {
    let key = [&[1], &build_chunk_key(0)[..]].concat();
    let record = [&key[..], &[9; 100]].concat();
    let header = [
        &b"BLOB"[..],
        &xxh3_128(&record).to_le_bytes(),
        &[0; 8],
        &(key.len() as u16).to_le_bytes(),
        &100u32.to_le_bytes().repeat(2),
    ]
    .concat();
    let chunks = [
        vec![1; 100],
        [&b"<outer>"[..], &header, &record].concat(),
        vec![2; 100],
    ];
    for has_manifest in [true, false] {
        let (_root, directory) = create_store(&chunks);
        let outer_key = [&[1], &build_chunk_key(1)[..]].concat();
        for (path, mut contents) in read_files(&directory.join("tree/blobs")) {
            if let Some(offset) = memchr::memmem::find(&contents, &outer_key) {
                contents[offset - header.len()..offset].fill(0);
                fs::write(path, contents).unwrap();
            }
        }
        if !has_manifest {
            fs::remove_file(directory.join("tree/current")).unwrap();
        }
        assert_eq!(salvage_chunks(&directory), [[1; 100], [2; 100]]);
    }
}
