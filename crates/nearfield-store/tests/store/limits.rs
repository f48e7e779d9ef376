//! Disk space accounting and exclusive access.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use nearfield_replication::{Storage, StorageError, SyncId, Table};
use nearfield_store::{DiskStorage, StoreSettings};
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::fixture::{
    TestStore, build_settings, read_table, wait_for_first_compaction, wait_until,
};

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
    let mut value = [0; 600];
    rand::fill(&mut value);
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    let build_key = |index: u64| index.reverse_bits().to_be_bytes();
    for index in LIVE_COUNT..60 * LIVE_COUNT {
        store
            .storage
            .put(Table::Outcomes, &build_key(index), &value)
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
            store.storage.put(Table::Metadata, b"key", &value).unwrap();
        }
        store.sync_writes();
        store.storage.get_usage().used_bytes < 10 * LIVE_COUNT * value.len() as u64
    });
}

#[test]
fn a_full_store_reclaims_deleted_values_without_further_writes() {
    let mut value = [0; 4000];
    rand::fill(&mut value);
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
                .put(Table::Outcomes, &build_key(index), &value)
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
            let actual = store
                .storage
                .get(Table::Outcomes, &build_key(index))
                .unwrap();
            assert_eq!(
                actual.as_deref(),
                (index % retained_interval == 0).then_some(&value[..])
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

#[test]
fn an_idle_store_that_is_not_full_returns_the_space_of_deleted_values() {
    const VALUE_COUNT: u64 = 200;
    const VALUE_BYTES: u64 = 60_000;
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let settings = StoreSettings {
        log_segment_bytes: 1 << 20,
        ..build_settings()
    };
    let mut store = TestStore::open_with_settings(directory.path(), settings).unwrap();
    for index in 0..VALUE_COUNT {
        let value = [index as u8; VALUE_BYTES as usize];
        store
            .storage
            .put(Table::Segments, &index.to_be_bytes(), &value)
            .unwrap();
        store.sync_writes();
    }
    // Every value file keeps some live values, so each must be rewritten.
    for index in (0..VALUE_COUNT).filter(|index| index % 4 != 0) {
        store
            .storage
            .delete(Table::Segments, &index.to_be_bytes())
            .unwrap();
    }
    store.sync_writes();
    wait_until("space returns", || {
        store.storage.write_log().unwrap();
        let files = WalkDir::new(directory.path().join("tree"))
            .into_iter()
            .flatten();
        let byte_count: u64 = files
            .flat_map(|file| file.metadata())
            .map(|file| file.len())
            .sum();
        byte_count < VALUE_COUNT * VALUE_BYTES / 3
    });
    let entries = read_table(&store.storage, Table::Segments).unwrap();
    assert_eq!(entries.len() as u64, VALUE_COUNT / 4);
}

#[test]
fn the_end_of_a_sweep_flushes_its_deletions_and_returns_their_space() {
    const VALUE_COUNT: u64 = 80;
    const VALUE_BYTES: u64 = 60_000;
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let settings = StoreSettings {
        log_segment_bytes: 4 << 20,
        ..build_settings()
    };
    let mut store = TestStore::open_with_settings(directory.path(), settings).unwrap();
    let measure_value_bytes = || -> u64 {
        let files = fs::read_dir(directory.path().join("tree/blobs")).unwrap();
        let metadata = files.flatten().flat_map(|file| file.metadata());
        metadata.map(|file| file.len()).sum()
    };
    let keys = (0..VALUE_COUNT).map(u64::to_be_bytes);
    for key in keys.clone() {
        let value = [7; VALUE_BYTES as usize];
        store.storage.put(Table::Segments, &key, &value).unwrap();
        store.sync_writes();
    }
    wait_until("a segment is flushed", || measure_value_bytes() > 0);

    let start_time = Instant::now();
    for key in keys {
        store.storage.delete(Table::Segments, &key).unwrap();
    }
    store.storage.flush_deletions();
    wait_until("space returns", || {
        // From 30 s on, `write_log` would flush the deletions without a sweep too.
        if start_time.elapsed() < Duration::from_secs(25) {
            store.storage.write_log().unwrap();
        }
        measure_value_bytes() == 0
    });
}

#[test]
fn descriptors_do_not_grow_with_the_store() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    for index in 0..600_u32 {
        store
            .storage
            .put(Table::Segments, &index.to_be_bytes(), &[7; 60_000])
            .unwrap();
        store.sync_writes();
    }
    assert_eq!(
        read_table(&store.storage, Table::Segments).unwrap().len(),
        600
    );
    assert!(
        fs::read_dir(directory.path().join("tree/blobs"))
            .unwrap()
            .count()
            > 100
    );
    let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
    let descriptor_count = descriptors
        .flat_map(|descriptor| fs::read_link(descriptor.path()))
        .filter(|path| path.starts_with(directory.path()))
        .count();
    assert!(descriptor_count < 100, "{descriptor_count}");
}

#[test]
fn a_store_is_full_while_its_log_stalls_with_a_backlog() {
    let directory = TempDir::new().unwrap();
    // The sync thread waits in the callback, as it would in a write to a hung disk.
    let (resume_sender, resume_receiver) = crossbeam_channel::bounded::<()>(0);
    let (sync_sender, syncs) = crossbeam_channel::unbounded();
    let on_synced = move |result| {
        sync_sender.send(result).unwrap();
        let _ = resume_receiver.recv();
    };
    let mut storage =
        DiskStorage::open(directory.path(), build_settings(), on_synced, || {}).unwrap();
    // After a panic this is dropped before `storage`, which joins the sync thread.
    let stall_guard = resume_sender;
    storage.request_sync(SyncId(0));
    assert_eq!(syncs.recv().unwrap(), Ok(SyncId(0)));
    for _ in 0..1024 {
        storage
            .put(Table::Segments, b"key", &[7; 64 << 10])
            .unwrap();
        storage.write_log().unwrap();
    }
    storage.request_sync(SyncId(1));
    wait_until("the store is full", || storage.get_free_bytes() == 0);
    assert_eq!(storage.get_reserve_bytes(), 0);
    drop(stall_guard);
    assert_eq!(syncs.recv().unwrap(), Ok(SyncId(1)));
    assert!(storage.get_free_bytes() > 0 && storage.get_reserve_bytes() > 0);
}
