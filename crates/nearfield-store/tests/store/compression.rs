//! The disk space of realistic outcomes, and the dictionaries that compress them.

use std::fs;
use std::path::Path;

use nearfield_replication::{Storage, Table};
use nearfield_store::{StoreSettings, quarantine_store, salvage_stores};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::damage::read_files;
use crate::fixture::{Entries, TestStore, build_settings, read_table};
use crate::ocr_outcome::build_outcome;

const OUTCOME_COUNT: u64 = 20_000;

/// Writes what a replica writes for OCR results, and returns the outcomes in key order.
fn fill_store(directory: &Path) -> Entries {
    let settings = StoreSettings {
        log_segment_bytes: 2 << 20,
        ..build_settings()
    };
    let mut store = TestStore::open_with_settings(directory, settings).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut outcomes = Entries::new();
    for index in 0..OUTCOME_COUNT {
        let (key, outcome) = (random.random::<[u8; 32]>(), build_outcome(&mut random));
        let change = postcard::to_stdvec(&(index, key, 1, index, 77, 1)).unwrap();
        store
            .storage
            .put(Table::Changes, &index.to_be_bytes(), &change)
            .unwrap();
        store.storage.put(Table::Outcomes, &key, &outcome).unwrap();
        outcomes.push((key.to_vec(), outcome));
        store.sync_writes();
    }
    // Overwrites one key until the last outcomes have been flushed.
    for _ in 0..3 * 2048 {
        store
            .storage
            .put(Table::Metadata, b"key", &[0; 1024])
            .unwrap();
        store.sync_writes();
    }
    outcomes.sort();
    outcomes
}

#[test]
fn an_ocr_result_takes_at_most_450_bytes_and_survives_the_loss_of_any_dictionary_file() {
    let root = TempDir::new_in("/dev/shm").unwrap();
    let directory = root.path().join("store");
    let expected = fill_store(&directory);
    let read_outcomes = || {
        read_table(
            &TestStore::open(&directory).unwrap().storage,
            Table::Outcomes,
        )
    };
    assert!(read_outcomes().unwrap() == expected);
    let files = read_files(&directory.join("tree"));
    let byte_count: usize = files.iter().map(|(_, contents)| contents.len()).sum();
    let bytes_per_result = byte_count as u64 / OUTCOME_COUNT;
    assert!(bytes_per_result <= 450, "{bytes_per_result}");

    fs::write(directory.join("dictionary-1.a"), "damaged").unwrap();
    assert!(read_outcomes().unwrap() == expected);
    fs::remove_file(directory.join("tree/current")).unwrap();
    quarantine_store(&directory).unwrap();
    salvage_stores(&directory, &build_settings()).unwrap();
    assert!(read_outcomes().unwrap() == expected);
}
