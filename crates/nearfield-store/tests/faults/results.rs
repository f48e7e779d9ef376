//! Fails each I/O call of flushes, merges, imports and conversions of results, and cuts the power at each.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::LazyLock;

use bytes::Bytes;
use nearfield_replication::{
    DiscardRules, ImportError, ResultImporter, Storage, StorageError, StoredResult, Table,
};
use nix::errno::Errno;
use tempfile::TempDir;

use crate::disk::{Disk, Fault};
use crate::fixture::{TestStore, read_table};
use crate::full_disk::run_for_each_call;
use crate::page_cache::Image;
use crate::result_fixture::*;

/// Covers the creation of a store, and the first of each kind of job.
const MAX_CALL_COUNT: i64 = 300;
/// Imports start again after this many batches.
const WINDOW_COUNT: u64 = 64;
const LIVE_FUNCTION: u64 = 0;
const DELETED_FUNCTION: u64 = 1;

fn build_imported_results(window: u64) -> [StoredResult; 3] {
    [0, 1, 2].map(|offset| {
        build_result(
            1 << 32 | window << 8 | offset,
            LIVE_FUNCTION,
            (window + 1) * WINDOW_SECONDS,
            100,
        )
    })
}

static CHUNKS: LazyLock<Vec<Vec<Bytes>>> = LazyLock::new(|| {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut source = TestStore::open(directory.path()).unwrap();
    source.put_results(&Vec::from_iter(
        (0..WINDOW_COUNT).flat_map(build_imported_results),
    ));
    let snapshot = source.flush_results();
    Vec::from_iter((1..=WINDOW_COUNT as u32).map(|window| export_window(&snapshot, window)))
});

/// The live results that a store was given. It must have those of a prefix of the writes.
#[derive(Default)]
struct History {
    /// The values that each write added.
    writes: Vec<Vec<Vec<u8>>>,
    synced_count: usize,
    batch_count: u64,
}

impl History {
    /// Writes about half a log segment. A third of it is deleted, so that each file is rewritten.
    fn write_batch(&mut self, store: &mut TestStore) -> Result<(), StorageError> {
        let (mut rules, first_index) = (DiscardRules::default(), 100 * self.batch_count);
        rules.set_map(&[], &[build_deletion(DELETED_FUNCTION)]);
        store.storage.set_discard_rules(&rules);
        self.batch_count += 1;
        for index in first_index..first_index + 18 {
            let function = if index % 3 == 0 {
                DELETED_FUNCTION
            } else {
                LIVE_FUNCTION
            };
            let result = build_result(index, function, 0, 1500);
            put_result(&mut store.storage, &result);
            self.writes
                .extend((function == LIVE_FUNCTION).then(|| vec![result.encode_value()]));
        }

        // The next batch converts this result, as the upgrade from format 3 does.
        let unconverted = build_result(first_index + 199, LIVE_FUNCTION, 0, 100);
        store.storage.put(
            Table::Outcomes,
            &unconverted.key.0,
            &unconverted.encode_value(),
        )?;
        self.writes.push(vec![unconverted.encode_value()]);
        let converted = build_result(first_index + 99, LIVE_FUNCTION, 0, 100);
        if store
            .storage
            .get(Table::Outcomes, &converted.key.0)?
            .is_some()
        {
            put_result(&mut store.storage, &converted);
            store.storage.delete(Table::Outcomes, &converted.key.0)?;
        }

        let (window, mut importer) = (
            self.batch_count % WINDOW_COUNT,
            store.storage.create_importer(),
        );
        let result = CHUNKS[window as usize]
            .iter()
            .try_for_each(|chunk| importer.add_chunk(chunk));
        match result.and_then(|()| importer.finish()) {
            Ok(import) => {
                store.storage.commit_import(import.files)?;
                self.writes.push(
                    build_imported_results(window)
                        .iter()
                        .map(StoredResult::encode_value)
                        .collect(),
                );
            }
            Err(ImportError::Storage(error)) => return Err(error),
            Err(error) => assert_eq!(error, ImportError::OutOfSpace),
        }
        Ok(())
    }

    fn sync_batch(&mut self, store: &mut TestStore) -> Result<(), StorageError> {
        self.write_batch(store)?;
        store.try_sync_writes()?;
        self.synced_count = self.writes.len();
        Ok(())
    }

    /// Returns the length of the prefix that `store` holds, which must be at least `min_count`.
    fn find_prefix(&self, store: &TestStore, min_count: usize) -> usize {
        let mut actual = BTreeSet::new();
        for (key, value) in read_table(&store.storage, Table::Results).unwrap() {
            let result = StoredResult::decode_entry(&key, &value).unwrap();
            if result.get_identity().function == build_function(LIVE_FUNCTION).as_bytes() {
                assert!(has_result(&store.storage, &result));
                actual.insert(value);
            }
        }
        actual.extend(
            read_table(&store.storage, Table::Outcomes)
                .unwrap()
                .into_iter()
                .map(|(_, value)| value),
        );
        let mut expected = BTreeSet::from_iter(self.writes[..min_count].concat());
        for (count, values) in self.writes.iter().enumerate().skip(min_count) {
            if expected == actual {
                return count;
            }
            expected.extend(values.iter().cloned());
        }
        assert!(
            expected == actual,
            "no prefix of at least {min_count} writes matches"
        );
        self.writes.len()
    }

    fn check_image(&self, image: &Image, min_count: usize) {
        let root = TempDir::new_in("/dev/shm").unwrap();
        image.restore_files(root.path());
        self.find_prefix(
            &TestStore::open(&root.path().join("store")).unwrap(),
            min_count,
        );
    }
}

fn has_index_file(directory: &Path) -> bool {
    !list_files(directory, "index").is_empty()
}

#[test]
fn a_power_loss_at_any_call_keeps_every_synced_result() {
    let (disk, mut history) = (Disk::new(1), History::default());
    disk.take_images();
    let mut store = TestStore::open(disk.get_path()).unwrap();
    let (mut has_merged_index, mut has_rewritten) = (false, false);
    while history.batch_count < 20 || !has_merged_index || !has_rewritten {
        assert!(
            history.batch_count < WINDOW_COUNT,
            "a kind of job has not run"
        );
        let min_count = history.synced_count;
        history.sync_batch(&mut store).unwrap();
        for image in disk.take_images() {
            history.check_image(&image, min_count);
        }
        has_merged_index |= has_index_file(disk.get_path());
        has_rewritten |= store.storage.get_discarded_counter() > 0;
        if history.batch_count % 12 == 0 {
            drop(store);
            store = TestStore::open(disk.get_path()).unwrap();
        }
    }
}

/// Writes until `fault` occurs, restarts with the same page cache, writes more, and cuts the power.
fn check_recovery_at_each_call(fault: Fault) {
    for call_count in 0..MAX_CALL_COUNT {
        println!("call_count={call_count}");
        let (disk, mut history) = (Disk::new(0), History::default());
        disk.schedule_fault(call_count, fault);
        if let Ok(mut store) = TestStore::open(disk.get_path()) {
            while history.sync_batch(&mut store).is_ok() && !disk.has_failed_call() {}
        }
        assert!(disk.has_failed_call(), "the store failed without a fault");
        history.check_image(&disk.build_image(), history.synced_count);

        disk.clear_fault();
        let mut store = TestStore::open(disk.get_path()).unwrap();
        // Whatever a restarted store returns may reach a device, so it must be durable.
        let recovered_count = history.find_prefix(&store, history.synced_count);
        history.writes.truncate(recovered_count);
        history.check_image(&disk.build_image(), recovered_count);
        (0..8).for_each(|_| history.sync_batch(&mut store).unwrap());
        history.check_image(&disk.build_image(), history.synced_count);
    }
}

#[test]
fn results_after_any_failed_call_survive_a_power_loss() {
    check_recovery_at_each_call(Fault::Error(Errno::EIO));
}

#[test]
fn results_after_a_crash_at_any_call_survive_a_power_loss() {
    check_recovery_at_each_call(Fault::Crash);
}

#[test]
fn results_survive_a_full_disk_at_any_write() {
    for restarts_while_full in [false, true] {
        run_for_each_call(|call_count, errno| {
            let (disk, mut history) = (Disk::new(0), History::default());
            let mut store = TestStore::open(disk.get_path()).unwrap();
            (0..4).for_each(|_| history.sync_batch(&mut store).unwrap());
            disk.schedule_fault(call_count, Fault::Full(errno));
            store.wait_until("a write fails", |store| {
                history.write_batch(store).unwrap();
                store.request_sync();
                disk.has_failed_call()
            });
            if restarts_while_full {
                drop(store);
                store = TestStore::open(disk.get_path()).unwrap();
                history
                    .writes
                    .truncate(history.find_prefix(&store, history.synced_count));
            }
            history.find_prefix(&store, history.writes.len());
            disk.clear_fault();
            (0..8).for_each(|_| history.sync_batch(&mut store).unwrap());
            store.wait_until("space returns", |store| store.storage.get_free_bytes() > 0);
            history.check_image(&disk.build_image(), history.synced_count);
        });
    }
}
