//! The in-memory index of outcomes.

use std::fs;
use std::ops::Range;

use nearfield_claims::{Storage, StorageError, Table};
use nearfield_config::StoreSettings;
use tempfile::TempDir;

use crate::fixture::{TestStore, build_settings, wait_until};

const OUTCOME_COUNT: u64 = 20_000;

fn build_key(index: u64) -> Vec<u8> {
    index.reverse_bits().to_be_bytes().repeat(4)
}

fn build_value(index: u64) -> Vec<u8> {
    format!("<value {index:06}>").repeat(20).into_bytes()
}

fn create_filled_store() -> TempDir {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    for index in 0..OUTCOME_COUNT {
        let (key, value) = (build_key(index), build_value(index));
        store.storage.put(Table::Outcomes, &key, &value).unwrap();
        store.sync_writes();
    }
    directory
}

/// Verifies a lookup of each of `indexes`, and returns the read system calls that they made.
fn count_lookup_reads(store: &TestStore, indexes: Range<u64>) -> u64 {
    let read_counter = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        let count = counters
            .lines()
            .find_map(|line| line.strip_prefix("syscr: "));
        count.unwrap().parse().unwrap()
    };
    let initial_count = read_counter();
    for index in indexes {
        let value = store.storage.get(Table::Outcomes, &build_key(index));
        let expected = (index < OUTCOME_COUNT).then(|| build_value(index).into());
        assert_eq!(value, Ok(expected));
    }
    read_counter() - initial_count
}

#[test]
fn a_stored_key_takes_one_read_and_an_absent_key_none() {
    /// Covers hash collisions and the reads of the counter itself.
    const EXTRA_READS: u64 = 100;
    let directory = create_filled_store();
    let settings = StoreSettings {
        cache_bytes: 0,
        ..build_settings()
    };
    let store = TestStore::open_with_settings(directory.path(), settings).unwrap();
    wait_until("the index is built", || store.storage.is_fully_indexed());
    assert!(count_lookup_reads(&store, 0..OUTCOME_COUNT) < OUTCOME_COUNT + EXTRA_READS);
    assert!(count_lookup_reads(&store, OUTCOME_COUNT..2 * OUTCOME_COUNT) < EXTRA_READS);
}

#[test]
fn outcomes_beyond_the_index_limit_are_found() {
    let directory = create_filled_store();
    let settings = StoreSettings {
        index_bytes: OUTCOME_COUNT * 7,
        ..build_settings()
    };
    let store = TestStore::open_with_settings(directory.path(), settings).unwrap();
    count_lookup_reads(&store, 0..2 * OUTCOME_COUNT);
    assert!(!store.storage.is_fully_indexed());
}

#[test]
fn a_damaged_value_is_corruption() {
    let directory = create_filled_store();
    for entry in fs::read_dir(directory.path().join("tree/blobs")).unwrap() {
        let path = entry.unwrap().path();
        let mut contents = fs::read(&path).unwrap();
        if let Some(offset) = memchr::memmem::find(&contents, &build_value(7)) {
            contents[offset] ^= 1;
            fs::write(path, contents).unwrap();
        }
    }
    let store = TestStore::open(directory.path()).unwrap();
    wait_until("the index is built", || store.storage.is_fully_indexed());
    let result = store.storage.get(Table::Outcomes, &build_key(7));
    assert!(
        matches!(result, Err(StorageError::Corrupt(_))),
        "{result:?}"
    );
}
