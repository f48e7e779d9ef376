//! Fails each I/O call of a store in turn, and cuts the power at each.
//!
//! After every restart the store must hold a prefix of its writes that includes all synced ones.

use std::collections::BTreeMap;
use std::path::Path;

use nearfield_replication::{Storage, StorageError, Table};
use nearfield_store::StoreSettings;
use nix::errno::Errno;
use tempfile::TempDir;

use crate::disk::{Disk, Fault};
use crate::fixture::{TestStore, build_settings, list_dictionary_files, read_table};
use crate::page_cache::Image;

/// Covers the creation of a store, several log segments, and their flushes and compactions.
const MAX_CALL_COUNT: i64 = 300;

const SHORT_OUTCOME_PREFIX: &str =
    r#"{"function":"/port/ocr-container-id","model_version":"7","container_id":"#;

type Contents = BTreeMap<(Table, Vec<u8>), Vec<u8>>;

/// The writes that a store was given, of which the first `synced_count` were acknowledged.
#[derive(Default)]
struct History {
    writes: Vec<(Table, Vec<u8>, Option<Vec<u8>>)>,
    synced_count: usize,
    batch_count: u64,
    short_batch_count: u64,
}

impl History {
    fn write_batch(&mut self, store: &mut TestStore) -> Result<(), StorageError> {
        self.batch_count += 1;
        let index = self.batch_count;
        // The first segments have enough short outcomes to train a compression dictionary.
        let is_short = index <= self.short_batch_count;
        let build_key = |index: u64| index.reverse_bits().to_be_bytes().to_vec();
        let build_value = |length| Some(format!("<{index:06}>").repeat(length).into_bytes());
        let batch = [
            (Table::Claims, build_key(index), build_value(2)),
            (
                Table::Outcomes,
                build_key(index),
                build_value(if is_short { 10 } else { 700 }),
            ),
            (Table::Claims, build_key(index - 1), None),
            (Table::Outcomes, build_key(index.wrapping_sub(8)), None),
            (Table::Metadata, vec![0], build_value(10)),
        ];
        let short_outcomes = (0..if is_short { 100 } else { 0 }).map(|offset| {
            let value = format!("{SHORT_OUTCOME_PREFIX}{index}.{offset}");
            (
                Table::Outcomes,
                build_key(index << 32 | offset),
                Some(value.into_bytes()),
            )
        });
        for (table, key, value) in batch.into_iter().chain(short_outcomes) {
            self.writes.push((table, key.clone(), value.clone()));
            match value {
                Some(value) => store.storage.put(table, &key, &value)?,
                None => store.storage.delete(table, &key)?,
            }
        }
        store.try_sync_writes()?;
        self.synced_count = self.writes.len();
        Ok(())
    }

    /// Returns the length of the prefix that `store` holds, which must be at least `min_count`.
    fn find_prefix(&self, store: &TestStore, min_count: usize) -> usize {
        let mut actual = Contents::new();
        for table in Table::ALL {
            let entries = read_table(&store.storage, table).unwrap();
            actual.extend(
                entries
                    .into_iter()
                    .map(|(key, value)| ((table, key), value)),
            );
        }
        let mut expected = Contents::new();
        for (count, (table, key, value)) in self.writes.iter().enumerate() {
            if count >= min_count && expected == actual {
                return count;
            }
            match value {
                Some(value) => expected.insert((*table, key.clone()), value.clone()),
                None => expected.remove(&(*table, key.clone())),
            };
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
        let store = TestStore::open(&root.path().join("store")).unwrap();
        self.find_prefix(&store, min_count);
    }
}

/// A store below its floor flushes and compacts after every deletion.
fn open_store(directory: &Path, is_below_floor: bool) -> Result<TestStore, StorageError> {
    let settings = StoreSettings {
        free_space_floor_bytes: if is_below_floor { u64::MAX } else { 0 },
        ..build_settings()
    };
    TestStore::open_with_settings(directory, settings)
}

#[test]
fn a_power_loss_at_any_call_keeps_every_synced_write() {
    for (is_below_floor, batch_count, short_batch_count) in
        [(false, 150, 0), (true, 30, 0), (false, 24, 10)]
    {
        let disk = Disk::new(batch_count);
        let mut history = History {
            short_batch_count,
            ..History::default()
        };
        let mut image_count = disk.take_images().len();
        let mut store = open_store(disk.get_path(), is_below_floor).unwrap();
        for batch_index in 1..=batch_count {
            let min_count = history.synced_count;
            history.write_batch(&mut store).unwrap();
            if batch_index % 25 == 0 {
                drop(store);
                store = open_store(disk.get_path(), is_below_floor).unwrap();
            }
            for image in disk.take_images() {
                history.check_image(&image, min_count);
                image_count += 1;
            }
        }
        assert!(image_count > 100, "{image_count}");
        assert!(
            short_batch_count == 0
                || list_dictionary_files(disk.get_path())
                    .iter()
                    .any(|path| path.extension().unwrap() == "b")
        );
    }
}

/// Writes until `fault` occurs, restarts with the same page cache, writes more, and cuts the power.
fn check_recovery(call_count: i64, fault: Fault) {
    let is_below_floor = call_count % 2 == 0;
    let disk = Disk::new(0);
    let short_batch_count = if call_count % 6 == 1 { 10 } else { 0 };
    let mut history = History {
        short_batch_count,
        ..History::default()
    };
    disk.schedule_fault(call_count, fault);
    if let Ok(mut store) = open_store(disk.get_path(), is_below_floor) {
        while history.write_batch(&mut store).is_ok() && !disk.has_failed_call() {}
    }
    assert!(disk.has_failed_call(), "the store failed without a fault");
    history.check_image(&disk.build_image(), history.synced_count);

    disk.clear_fault();
    let mut store = open_store(disk.get_path(), is_below_floor).unwrap();
    // Whatever a restarted store returns may reach a device, so it must be durable.
    let recovered_count = history.find_prefix(&store, history.synced_count);
    history.writes.truncate(recovered_count);
    history.check_image(&disk.build_image(), recovered_count);
    for batch_count in [2, 30] {
        (0..batch_count).for_each(|_| history.write_batch(&mut store).unwrap());
        history.check_image(&disk.build_image(), history.synced_count);
    }
}

fn check_recovery_at_each_call(fault: Fault) {
    for call_count in 0..MAX_CALL_COUNT {
        println!("call_count={call_count}");
        check_recovery(call_count, fault);
    }
}

#[test]
fn writes_after_any_failed_call_survive_a_power_loss() {
    check_recovery_at_each_call(Fault::Error(Errno::EIO));
}

#[test]
fn writes_after_a_crash_at_any_call_survive_a_power_loss() {
    check_recovery_at_each_call(Fault::Crash);
}
