//! Returns the space of results by deleting and rewriting their files.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use nearfield_replication::{DiscardRules, ResultSnapshot, Storage, StoredResult, SyncId, Table};
use nearfield_store::{DiskStorage, StoreSettings};
use tempfile::TempDir;

use crate::fixture::{TestStore, build_settings, wait_until};
use crate::result_fixture::*;

fn create_store(settings: StoreSettings, results: &[StoredResult]) -> (TempDir, TestStore) {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open_with_settings(directory.path(), settings).unwrap();
    store.put_results(results);
    store.flush_results();
    (directory, store)
}

/// Waits until the files have lost most of what `rules` discard, and expects all else to survive a restart.
fn expect_discards(
    directory: &Path,
    mut store: TestStore,
    rules: &DiscardRules,
    results: &[StoredResult],
) {
    let (ended, live): (Vec<_>, Vec<_>) = results
        .iter()
        .partition(|result| rules.is_discarded(result));
    let max_bytes = measure_result_bytes(directory) * (live.len() + ended.len() / 4) as u64
        / results.len() as u64;
    store.storage.set_discard_rules(rules);
    store.wait_until("space returns", |_| {
        measure_result_bytes(directory) <= max_bytes
    });
    assert!(
        (ended.iter()).all(|result| has_result(&store.storage, result)
            || result.get_counter() <= store.storage.get_discarded_counter())
    );
    drop(store);
    let store = TestStore::open(directory).unwrap();
    assert!(live.iter().all(|result| has_result(&store.storage, result)));
}

#[test]
fn expiry_and_deletion_by_age_delete_whole_files() {
    let results = Vec::from_iter((0..1000).map(|index| build_result(index, 0, index, 500)));
    for is_deletion in [false, true] {
        let (directory, mut store) = create_store(build_settings(), &[]);
        let (mut rules, mut deletion) = (DiscardRules::default(), build_deletion(0));
        deletion.selector.saved_before = Some(600);
        rules.set_map(&[(build_function(0), 1000)], &[]);
        store.storage.set_discard_rules(&rules);
        store.put_results(&results);
        store.flush_results();
        let old_files = BTreeSet::from_iter(list_files(directory.path(), "results"));
        match is_deletion {
            true => rules.set_map(&[(build_function(0), 1000)], &[deletion]),
            false => rules.set_age(1600),
        }
        expect_discards(directory.path(), store, &rules, &results);
        let new_files = BTreeSet::from_iter(list_files(directory.path(), "results"));
        assert!(new_files.difference(&old_files).count() <= usize::from(is_deletion));
    }
}

#[test]
fn a_deleted_version_and_unused_shards_leave_shared_files_even_in_a_full_store() {
    // The deletion spares the results of later map versions.
    let results = Vec::from_iter(
        (0..1000)
            .map(|index| build_result(index, index % 2, 0, 2000).with_map_version(index % 8 / 6)),
    );
    for is_deletion in [false, true] {
        let settings = StoreSettings {
            free_space_floor_bytes: u64::MAX,
            ..build_settings()
        };
        let (directory, store) = create_store(settings, &results);
        let mut rules = DiscardRules::default();
        match is_deletion {
            true => rules.set_map(&[], &[build_deletion(1)]),
            false => rules.add_unused_shards(1000..3000),
        }
        expect_discards(directory.path(), store, &rules, &results);
    }
}

#[test]
fn a_large_version_gets_files_of_its_own() {
    let settings = StoreSettings {
        log_segment_bytes: 2 << 20,
        ..build_settings()
    };
    // Flushes of varying lengths fill up to three partitions, one of which is then due for a merge.
    let results = Vec::from_iter(
        (0..5500).map(|index| build_result(index, u64::from(index % 20 == 0), 0, 30_000)),
    );
    let (directory, mut store) = create_store(settings, &results);
    store.wait_until("small files are merged", |_| {
        list_files(directory.path(), "results")[0].1 > 16 << 20
    });
    let mut rules = DiscardRules::default();
    rules.set_map(&[], &[build_deletion(0)]);
    expect_discards(directory.path(), store, &rules, &results);
}

#[test]
fn a_snapshot_keeps_its_files_and_memory_does_not_outlive_withdrawn_rules() {
    let results = Vec::from_iter((0..10).map(|index| build_result(index, 0, 0, 100)));
    let (directory, mut store) = create_store(build_settings(), &results);
    let snapshot = store.flush_results();
    store.wait_for_prefetch(|storage| storage.prefetch(Table::Results, &results[0].key.0));
    let mut rules = DiscardRules::default();
    rules.add_unused_shards(ALL_SHARDS);
    store.storage.set_discard_rules(&rules);
    store.wait_until("the results are discarded", |store| {
        store
            .storage
            .pin_results()
            .list_windows()
            .unwrap()
            .is_empty()
    });
    // A replica that takes the shards back must not conclude that it has their results.
    rules.set_map(&[], &[]);
    store.storage.set_discard_rules(&rules);
    assert!(
        !results
            .iter()
            .any(|result| has_result(&store.storage, result))
    );
    assert_eq!(store.import_chunks(&export_window(&snapshot, 0)), 10);
    drop(snapshot);
    store.wait_until("the old file is deleted", |_| {
        list_files(directory.path(), "results").len() == 1
    });
    assert!(
        results
            .iter()
            .all(|result| has_result(&store.storage, result))
    );
}

#[test]
fn rules_apply_only_once_the_writes_before_them_are_durable() {
    let (directory, store) = create_store(build_settings(), &[build_result(1, 0, 0, 100)]);
    drop(store);
    // The sync thread waits in the callback, as it would in a write to a hung disk.
    let (resume_sender, resume_receiver) = crossbeam_channel::bounded::<()>(0);
    let (sync_sender, syncs) = crossbeam_channel::unbounded();
    let on_synced = move |result| {
        sync_sender.send(result).unwrap();
        let _ = resume_receiver.recv();
    };
    let mut storage =
        DiskStorage::open(directory.path(), build_settings(), on_synced, || {}).unwrap();
    let stall_guard = resume_sender;
    storage.request_sync(SyncId(0));
    syncs.recv().unwrap().unwrap();
    let mut rules = DiscardRules::default();
    rules.set_map(&[], &[build_deletion(0)]);
    storage.set_discard_rules(&rules);
    storage.put(Table::Metadata, b"map", b"deletion").unwrap();
    storage.write_log().unwrap();
    std::thread::sleep(std::time::Duration::from_millis(2500));
    assert!(storage.may_have_results());
    drop(stall_guard);
    wait_until("the results are discarded", || !storage.may_have_results());
}

#[test]
fn a_thousand_functions_with_short_retentions_need_few_files_and_descriptors() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let settings = StoreSettings {
        log_segment_bytes: 1 << 20,
        ..build_settings()
    };
    let mut store = TestStore::open_with_settings(directory.path(), settings).unwrap();
    let mut rules = DiscardRules::default();
    let retentions =
        Vec::from_iter((0..1000).map(|index| (build_function(index), 10 + index / 10)));
    rules.set_map(&retentions, &[]);
    for time in 0..300 {
        rules.set_age(time);
        store.storage.set_discard_rules(&rules);
        store.put_results(&Vec::from_iter(
            (0..1000).map(|index| build_result(1000 * time + index, index, time, 100)),
        ));
        let descriptors = fs::read_dir("/proc/self/fd").unwrap().flatten();
        let paths = descriptors.flat_map(|descriptor| fs::read_link(descriptor.path()));
        assert!(
            paths
                .filter(|path| path.starts_with(directory.path().join("results")))
                .count()
                < 10
        );
    }
    // 60,000 results of about 220 bytes are live.
    store.wait_until("the ended files are deleted", |_| {
        list_files(directory.path(), "results").len() < 200
            && measure_result_bytes(directory.path()) < 20_000_000
    });
    for index in 0..1000 {
        let time = 299 - retentions[index as usize].1;
        assert!(has_result(
            &store.storage,
            &build_result(1000 * time + index, index, time, 100)
        ));
    }
    store.flush_results();
    rules.set_age(1000);
    store.storage.set_discard_rules(&rules);
    store.wait_until("all files are deleted", |_| {
        fs::read_dir(directory.path().join("results"))
            .unwrap()
            .count()
            == 0
    });
}
