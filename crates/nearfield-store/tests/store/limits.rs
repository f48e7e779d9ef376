//! Disk space accounting and exclusive access.

use std::fs;
use std::os::unix::fs::MetadataExt;

use nearfield_claims::{Storage, StorageError, Table};
use nearfield_config::StoreSettings;
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::fixture::{TestStore, build_settings, wait_for_first_compaction, wait_until};

#[test]
fn writes_succeed_below_the_free_space_floor() {
    let directory = TempDir::new().unwrap();
    let settings = StoreSettings {
        free_space_floor_bytes: u64::MAX,
        ..build_settings()
    };
    let mut store = TestStore::open_with_settings(directory.path(), settings).unwrap();
    assert_eq!(store.storage.get_free_bytes(), 0);
    store
        .storage
        .put(Table::Outcomes, b"key", b"value")
        .unwrap();
    store.sync_writes();
    assert_eq!(
        store.storage.get(Table::Outcomes, b"key").unwrap().unwrap(),
        "value"
    );
}

#[test]
fn the_quota_counts_other_files_and_recovers() {
    let directory = TempDir::new().unwrap();
    let settings = StoreSettings {
        max_bytes: Some(1 << 20),
        ..build_settings()
    };
    let store = TestStore::open_with_settings(directory.path(), settings).unwrap();
    assert!(store.storage.get_free_bytes() > 0);
    let filler_path = directory.path().join("filler");
    fs::write(&filler_path, vec![0; 1 << 20]).unwrap();
    wait_until("the store is full", || store.storage.get_free_bytes() == 0);
    fs::remove_file(filler_path).unwrap();
    wait_until("space returns", || store.storage.get_free_bytes() > 0);
}

#[test]
fn deleted_values_release_disk_space() {
    const LIVE_COUNT: u64 = 500;
    const VALUE: [u8; 600] = [7; 600];
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    let build_key = |index: u64| index.reverse_bits().to_be_bytes();
    for index in LIVE_COUNT..60 * LIVE_COUNT {
        store
            .storage
            .put(Table::Outcomes, &build_key(index), &VALUE)
            .unwrap();
        store
            .storage
            .delete(Table::Outcomes, &build_key(index - LIVE_COUNT))
            .unwrap();
        store.sync_writes();
    }
    // One compaction marks a value file as dead and the next one deletes it, so writes continue.
    wait_until("deleted values are collected", || {
        for _ in 0..100 {
            store.storage.put(Table::Metadata, b"key", &VALUE).unwrap();
        }
        store.sync_writes();
        store.storage.get_usage().used_bytes < 10 * LIVE_COUNT * VALUE.len() as u64
    });
}

#[test]
fn a_full_store_reclaims_deleted_values_without_further_writes() {
    const VALUE: [u8; 4000] = [7; 4000];
    const VALUE_COUNT: u64 = 1000;
    let build_key = |index: u64| index.reverse_bits().to_be_bytes();
    // With every fourth value retained, value files must be rewritten, not only deleted.
    for retained_interval in [VALUE_COUNT, 4] {
        let directory = TempDir::new_in("/dev/shm").unwrap();
        let settings = StoreSettings {
            max_bytes: Some(3 << 20),
            ..build_settings()
        };
        let mut store = TestStore::open_with_settings(directory.path(), settings).unwrap();
        for index in 0..VALUE_COUNT {
            store
                .storage
                .put(Table::Outcomes, &build_key(index), &VALUE)
                .unwrap();
            store.sync_writes();
        }
        wait_until("the store is full", || store.storage.get_free_bytes() == 0);
        for index in (0..VALUE_COUNT).filter(|index| index % retained_interval != 0) {
            store
                .storage
                .delete(Table::Outcomes, &build_key(index))
                .unwrap();
        }
        wait_until("space returns", || {
            store.storage.write_log().unwrap();
            store.storage.get_free_bytes() > 0
        });

        drop(store);
        let store = TestStore::open(directory.path()).unwrap();
        for index in 0..VALUE_COUNT {
            let value = store
                .storage
                .get(Table::Outcomes, &build_key(index))
                .unwrap();
            assert_eq!(
                value.as_deref(),
                (index % retained_interval == 0).then_some(&VALUE[..])
            );
        }
    }
}

#[test]
fn a_restart_needs_no_disk_space() {
    let directory = TempDir::new().unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    store
        .storage
        .put(Table::Outcomes, b"key", b"value")
        .unwrap();
    store.sync_writes();
    wait_for_first_compaction(directory.path());
    drop(store);
    let list_files = || -> Vec<_> {
        let entries = WalkDir::new(directory.path())
            .sort_by_file_name()
            .into_iter();
        let metadata = entries.map(|entry| entry.unwrap().metadata().unwrap());
        metadata.map(|file| (file.ino(), file.len())).collect()
    };
    let expected_files = list_files();
    drop(TestStore::open(directory.path()).unwrap());
    assert_eq!(list_files(), expected_files);
}

#[test]
fn a_directory_opens_only_once() {
    let directory = TempDir::new().unwrap();
    let _store = TestStore::open(directory.path()).unwrap();
    let Err(StorageError::Io(message)) = TestStore::open(directory.path()) else {
        panic!("expected an I/O error");
    };
    assert!(message.contains("in use"), "{message}");
}
