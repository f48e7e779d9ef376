//! Fills the disk at each write of a store in turn.

use std::ops::Range;
use std::time::{Duration, Instant};
use std::{fs, thread};

use nearfield_replication::{Storage, StorageError, Table};
use nearfield_store::StoreSettings;
use nix::errno::Errno;

use crate::disk::{Disk, Fault};
use crate::fixture::{
    TestStore, build_settings, read_table, wait_for_first_compaction, wait_until,
};

/// More than the calls of creating a store, or of a flush and the compaction after it.
const MAX_CALL_COUNT: i64 = 100;
/// This many outcomes end the first segment, whose limit is random and at most 49,072 bytes.
const SEGMENT_OUTCOME_COUNT: u64 = 80;

/// Opens a store whose maintenance thread has nothing left to write.
fn open_idle_store(disk: &Disk) -> TestStore {
    let store = TestStore::open(disk.get_path()).unwrap();
    wait_for_first_compaction(disk.get_path());
    store
}

/// Runs `test` for each call count. The runs mostly wait for retries, so they are concurrent.
pub fn run_for_each_call(test: impl Fn(i64, Errno) + Sync) {
    thread::scope(|scope| {
        for call_count in 0..MAX_CALL_COUNT {
            let errno = [Errno::ENOSPC, Errno::EDQUOT][call_count as usize % 2];
            let test = &test;
            let builder = thread::Builder::new().name(format!("call_count={call_count}"));
            builder
                .spawn_scoped(scope, move || test(call_count, errno))
                .unwrap();
        }
    });
}

fn build_entry(index: u64) -> (Vec<u8>, Vec<u8>) {
    let key = index.reverse_bits().to_be_bytes();
    (key.to_vec(), key.repeat(75))
}

fn put_outcomes(store: &mut TestStore, indexes: Range<u64>) {
    for (key, value) in indexes.map(build_entry) {
        store.storage.put(Table::Outcomes, &key, &value).unwrap();
    }
}

fn assert_outcomes(store: &TestStore, indexes: Range<u64>) {
    for (key, expected) in indexes.map(build_entry) {
        let actual = store.storage.get(Table::Outcomes, &key).unwrap();
        assert_eq!(actual.as_deref(), Some(&expected[..]));
    }
}

fn wait_for_space(store: &mut TestStore) {
    wait_until("space returns", || {
        store.storage.write_log().unwrap();
        store.storage.get_free_bytes() > 0
    });
}

#[test]
fn flushes_and_compactions_survive_a_full_disk_at_every_write() {
    for restarts_while_full in [false, true] {
        run_for_each_call(|call_count, errno| {
            let disk = Disk::new(0);
            // Below its floor, a store flushes and compacts after every deletion.
            let settings = StoreSettings {
                free_space_floor_bytes: u64::MAX,
                ..build_settings()
            };
            let open_store =
                || TestStore::open_with_settings(disk.get_path(), settings.clone()).unwrap();
            let mut store = open_store();
            let mut outcome_count: u64 = 0;
            let mut write_batch = |store: &mut TestStore| {
                put_outcomes(store, outcome_count..outcome_count + 1);
                let [old_key, new_key] = [outcome_count, outcome_count + 1].map(u64::to_be_bytes);
                for table in [Table::Claims, Table::Segments] {
                    store.storage.delete(table, &old_key).unwrap();
                    store.storage.put(table, &new_key, &[7; 300]).unwrap();
                }
                outcome_count += 1;
                store.request_sync();
            };
            write_batch(&mut store);
            disk.schedule_fault(call_count, Fault::Full(errno));
            wait_until("a write fails", || {
                write_batch(&mut store);
                disk.has_failed_call()
            });
            if restarts_while_full {
                // Each batch has one outcome and one sync.
                let synced_count = store.poll_completed_sync().0;
                drop(store);
                return assert_outcomes(&open_store(), 0..synced_count);
            }
            let read_version_id = || {
                let pointer = fs::read(disk.get_path().join("tree/current")).unwrap();
                u64::from_le_bytes(*pointer.first_chunk().unwrap())
            };
            let version_id = read_version_id();
            disk.clear_fault();
            wait_until("flushes resume", || {
                write_batch(&mut store);
                read_version_id() > version_id + 4
            });
            store.sync_writes();
            assert_outcomes(&store, 0..outcome_count);
            drop(store);
            let store = open_store();
            assert_outcomes(&store, 0..outcome_count);
            for table in [Table::Claims, Table::Segments] {
                let entry_count = read_table(&store.storage, table).unwrap().len();
                assert_eq!(entry_count, 1, "a deletion in {table:?} was lost");
            }
        });
    }
}

#[test]
fn a_full_log_serves_reads_and_defers_syncs_until_space_returns() {
    let disk = Disk::new(0);
    let mut store = open_idle_store(&disk);
    disk.schedule_fault(0, Fault::Full(Errno::ENOSPC));
    // This ends the first segment, and fits in the second one.
    put_outcomes(&mut store, 0..SEGMENT_OUTCOME_COUNT);
    store.sync_writes();
    let last_sync = store.poll_completed_sync();
    wait_until("the store is full", || store.storage.get_free_bytes() == 0);

    put_outcomes(&mut store, SEGMENT_OUTCOME_COUNT..1000);
    store.request_sync();
    assert_eq!(store.poll_completed_sync(), last_sync);
    assert_outcomes(&store, 0..1000);

    disk.clear_fault();
    wait_for_space(&mut store);
    wait_until("the sync completes", || {
        store.poll_completed_sync() > last_sync
    });
    drop(store);
    assert_outcomes(&TestStore::open(disk.get_path()).unwrap(), 0..1000);
}

#[test]
fn a_failed_flush_makes_the_store_full_and_leaves_no_partial_file() {
    let disk = Disk::new(0);
    let mut store = open_idle_store(&disk);
    disk.schedule_fault(4, Fault::Full(Errno::EDQUOT));
    put_outcomes(&mut store, 0..SEGMENT_OUTCOME_COUNT);
    store.sync_writes();
    wait_until("the store is full", || store.storage.get_free_bytes() == 0);
    let count_value_files = || {
        fs::read_dir(disk.get_path().join("tree/blobs"))
            .unwrap()
            .count()
    };
    wait_until("the partial file is deleted", || count_value_files() == 0);
    disk.clear_fault();
    wait_for_space(&mut store);
    assert_eq!(count_value_files(), 1);
}

#[test]
fn reopening_the_tree_waits_while_its_syncs_lack_space() {
    run_for_each_call(|call_count, errno| {
        let disk = Disk::new(0);
        let mut store = open_idle_store(&disk);
        let first_index = 1 + call_count % 10;
        disk.schedule_later_failures(first_index..first_index + 2);
        disk.schedule_fault(4, Fault::Full(errno));
        put_outcomes(&mut store, 0..SEGMENT_OUTCOME_COUNT);
        store.sync_writes();
        wait_until("the store is full", || store.storage.get_free_bytes() == 0);
        let value_directory = disk.get_path().join("tree/blobs");
        wait_until("the partial file is deleted", || {
            fs::read_dir(&value_directory).unwrap().count() == 0
        });
        assert_outcomes(&store, 0..SEGMENT_OUTCOME_COUNT);
        disk.clear_fault();
        wait_for_space(&mut store);
        put_outcomes(&mut store, SEGMENT_OUTCOME_COUNT..90);
        store.sync_writes();
        assert_outcomes(&store, 0..90);
    });
}

#[test]
fn restarts_on_a_full_disk_keep_synced_writes_and_can_sync() {
    let disk = Disk::new(0);
    let mut store = open_idle_store(&disk);
    disk.schedule_fault(0, Fault::Full(Errno::ENOSPC));
    let mut synced_count = 0;
    let mut is_blocked = false;
    while !is_blocked {
        put_outcomes(&mut store, synced_count..synced_count + 1);
        store.request_sync();
        let deadline = Instant::now() + Duration::from_secs(1);
        wait_until("the sync completes or waits for space", || {
            is_blocked = store.storage.get_free_bytes() == 0 && Instant::now() > deadline;
            is_blocked || store.poll_completed_sync().0 > synced_count
        });
        synced_count = store.poll_completed_sync().0;
    }
    for restart_index in 0..3 {
        drop(store);
        store = TestStore::open(disk.get_path()).unwrap();
        assert_outcomes(&store, 0..synced_count);
        wait_until("the store is full", || store.storage.get_free_bytes() == 0);
        (store
            .storage
            .put(Table::Metadata, &[restart_index], &[7; 500]))
        .unwrap();
        store.sync_writes();
    }
}

#[test]
fn a_full_disk_during_creation_leaves_no_corrupt_store() {
    run_for_each_call(|call_count, errno| {
        let disk = Disk::new(0);
        disk.schedule_fault(call_count, Fault::Full(errno));
        let error = TestStore::open(disk.get_path()).err();
        assert!(
            matches!(error, None | Some(StorageError::Io(_))),
            "{error:?}"
        );
        assert!(call_count < MAX_CALL_COUNT - 1 || error.is_none());
        disk.clear_fault();
        TestStore::open(disk.get_path()).unwrap();
    });
}

fn open_on_full_copy_on_write_disk(supports_in_place_files: bool) {
    let disk = Disk::new(0);
    let mut store = open_idle_store(&disk);
    put_outcomes(&mut store, 0..10);
    store.sync_writes();
    drop(store);
    disk.schedule_fault(0, Fault::Full(Errno::ENOSPC));
    // The first call fails even if it needs no space.
    fs::File::open(disk.get_path())
        .unwrap()
        .sync_all()
        .unwrap_err();
    assert_outcomes(&TestStore::open(disk.get_path()).unwrap(), 0..10);

    disk.enable_copy_on_write(supports_in_place_files);
    let store = TestStore::open(disk.get_path()).ok();
    assert_outcomes(
        &store.expect("a full copy-on-write disk prevents the start"),
        0..10,
    );
}

#[test]
fn store_opens_on_a_full_disk_that_can_disable_copy_on_write() {
    open_on_full_copy_on_write_disk(true);
}

mod known_issues {
    use super::*;

    /// ZFS, a thin-provisioned volume, or btrfs after a snapshot.
    #[test]
    #[should_panic(expected = "a full copy-on-write disk prevents the start")]
    fn store_opens_on_a_full_copy_on_write_disk() {
        open_on_full_copy_on_write_disk(false);
    }
}
