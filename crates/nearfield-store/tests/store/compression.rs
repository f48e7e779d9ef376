//! The disk space of realistic outcomes, and the dictionaries that compress them.

use std::fs;
use std::path::Path;

use nearfield_replication::{Storage, StorageError, Table};
use nearfield_store::{StoreSettings, quarantine_store, salvage_stores};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::damage::read_files;
use crate::fixture::{Entries, TestStore, build_settings, list_dictionary_files, read_table};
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

    fs::write(&list_dictionary_files(&directory)[0], "damaged").unwrap();
    assert!(read_outcomes().unwrap() == expected);
    fs::remove_file(directory.join("tree/current")).unwrap();
    quarantine_store(&directory).unwrap();
    salvage_stores(&directory, &build_settings()).unwrap();
    assert!(read_outcomes().unwrap() == expected);
}

/// Opens the store, flushes enough outcomes to train a dictionary, and returns them in key order.
fn flush_outcomes(directory: &Path, seed: u64) -> Entries {
    let mut store = TestStore::open(directory).unwrap();
    let mut random = StdRng::seed_from_u64(seed);
    let mut outcomes = Entries::new();
    for _ in 0..1000 {
        let (key, number) = random.random::<([u8; 32], u32)>();
        let outcome = format!(
            r#"{{"container": "MSKU{number}", "status": "cleared for loading", "inspection": "no visible damage"}}"#
        );
        store
            .storage
            .put(Table::Outcomes, &key, outcome.as_bytes())
            .unwrap();
        outcomes.push((key.to_vec(), outcome.into_bytes()));
    }
    store.overwrite_log();
    outcomes.sort();
    outcomes
}

#[test]
fn a_new_dictionary_does_not_decode_the_outcomes_of_a_lost_one() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let outcomes = flush_outcomes(directory.path(), 1);
    let lost_paths = list_dictionary_files(directory.path());
    assert_eq!(lost_paths.len(), 2);
    lost_paths.iter().try_for_each(fs::remove_file).unwrap();
    flush_outcomes(directory.path(), 2);
    let store = TestStore::open(directory.path()).unwrap();
    for (key, expected) in outcomes {
        match store.storage.get(Table::Outcomes, &key) {
            Err(StorageError::Corrupt(_)) => {}
            result => assert_eq!(result, Ok(Some(expected.into()))),
        }
    }
    let paths = list_dictionary_files(directory.path());
    assert!(paths.len() == 2 && paths != lost_paths, "{paths:?}");
}

#[test]
fn a_start_repairs_a_damaged_or_missing_copy_of_a_dictionary() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let expected = flush_outcomes(directory.path(), 1);
    let assert_readable = || {
        let store = TestStore::open(directory.path()).unwrap();
        assert!(read_table(&store.storage, Table::Outcomes).unwrap() == expected);
    };
    let paths = list_dictionary_files(directory.path());
    for index in [0, 1, 0] {
        fs::write(&paths[index], "damaged").unwrap();
        assert_readable();
        fs::remove_file(&paths[index]).unwrap();
        assert_readable();
    }
}
