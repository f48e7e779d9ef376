//! Reads that leave the disk to other threads.

use std::fs;
use std::ops::Range;

use nearfield_replication::{Storage, StorageError, Table};
use nearfield_store::StoreSettings;
use tempfile::TempDir;

use crate::fixture::{TestStore, build_settings, read_range, wait_until};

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
        if index % 100 == 99 {
            store.sync_writes();
        }
    }
    directory
}

/// Verifies a prefetched lookup of each of `indexes`. Returns the read system calls of this thread.
fn count_lookup_reads(store: &mut TestStore, indexes: Range<u64>) -> u64 {
    let read_counter = || -> u64 {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        let count = counters
            .lines()
            .find_map(|line| line.strip_prefix("syscr: "));
        count.unwrap().parse().unwrap()
    };
    let initial_count = read_counter();
    for index in indexes {
        let key = build_key(index);
        store.wait_for_prefetch(|storage| storage.prefetch(Table::Outcomes, &key));
        let value = store.storage.get(Table::Outcomes, &key);
        let expected = (index < OUTCOME_COUNT).then(|| build_value(index).into());
        assert_eq!(value, Ok(expected));
    }
    read_counter() - initial_count
}

#[test]
fn a_prefetched_lookup_reads_nothing_on_the_calling_thread() {
    let directory = create_filled_store();
    for index_bytes in [0, 1 << 30] {
        let settings = StoreSettings {
            index_bytes,
            cache_bytes: 0,
            ..build_settings()
        };
        let mut store = TestStore::open_with_settings(directory.path(), settings).unwrap();
        let startup_read_count = store.storage.get_blocking_read_count();
        let counter_read_count = count_lookup_reads(&mut store, 0..0);
        let indexes = OUTCOME_COUNT - 2000..OUTCOME_COUNT + 2000;
        // The counter's length may change, which can take one more read.
        assert!(count_lookup_reads(&mut store, indexes) <= counter_read_count + 2);
        assert_eq!(store.storage.get_blocking_read_count(), startup_read_count);
    }
}

#[test]
fn an_absent_outcome_needs_no_reader_thread() {
    let directory = create_filled_store();
    let mut store = TestStore::open(directory.path()).unwrap();
    wait_until("the filter is built", || store.storage.is_fully_indexed());
    let waiting_count = (OUTCOME_COUNT..2 * OUTCOME_COUNT)
        .filter(|index| !store.storage.prefetch(Table::Outcomes, &build_key(*index)))
        .count();
    assert!(waiting_count < 100, "{waiting_count}");
    count_lookup_reads(&mut store, 0..OUTCOME_COUNT);
}

#[test]
fn a_damaged_value_is_corruption_also_when_prefetched() {
    let directory = create_filled_store();
    let key = build_key(7);
    for entry in fs::read_dir(directory.path().join("tree/blobs")).unwrap() {
        let path = entry.unwrap().path();
        let mut contents = fs::read(&path).unwrap();
        if let Some(offset) = memchr::memmem::find(&contents, &key) {
            contents[offset + key.len() + 10] ^= 1;
            fs::write(path, contents).unwrap();
        }
    }
    let mut store = TestStore::open(directory.path()).unwrap();
    let outcomes = Table::Outcomes;
    store.wait_for_prefetch(|storage| storage.prefetch(outcomes, &key));
    store.wait_for_prefetch(|storage| storage.prefetch_range(outcomes, &key, &[u8::MAX], 5));
    let errors = [
        store.storage.get(outcomes, &key).err(),
        read_range(&store.storage, outcomes, &key, &[u8::MAX]).err(),
    ];
    for error in errors {
        assert!(matches!(error, Some(StorageError::Corrupt(_))), "{error:?}");
    }
}
