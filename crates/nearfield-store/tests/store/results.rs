//! Reads, exports and imports results across flushes, merges, restarts and damage.

use std::collections::BTreeMap;
use std::fs;

use nearfield_replication::{
    CHUNK_BYTES, DiscardRules, ImportError, MemoryStorage, ResultImporter, ResultSnapshot, Storage,
    StorageError, StoredResult, Table,
};
use nearfield_store::{StoreSettings, quarantine_store, salvage_stores};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::fixture::{TestStore, build_settings, read_first_entries, read_table};
use crate::result_fixture::*;

fn create_store(results: &[StoredResult]) -> (TempDir, TestStore) {
    let root = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open(&root.path().join("store")).unwrap();
    store.put_results(results);
    store.flush_results();
    (root, store)
}

/// Returns the live results by key and ballot, each with the value of its committed copy if it has one.
fn normalize_results(
    rules: &DiscardRules,
    results: impl IntoIterator<Item = StoredResult>,
) -> BTreeMap<u64, (bool, bool, Vec<u8>)> {
    let mut copies = BTreeMap::<_, (bool, bool, Vec<u8>)>::new();
    for result in results
        .into_iter()
        .filter(|result| !rules.is_discarded(result))
    {
        let (has_original, is_committed, value) =
            copies.entry(result.compute_digest()).or_default();
        *has_original |= !result.is_repeated;
        if result.is_committed() || !*is_committed {
            (*is_committed, *value) = (result.is_committed(), result.encode_value());
        }
    }
    copies
}

fn scan_results(storage: &impl Storage) -> impl Iterator<Item = StoredResult> {
    let entries = read_table(storage, Table::Results).unwrap();
    assert!(entries.is_sorted_by(|left, right| left.0 < right.0));
    (entries.into_iter()).map(|(key, value)| StoredResult::decode_entry(&key, &value).unwrap())
}

#[test]
fn results_match_the_model_through_merges_expiry_and_restarts() {
    for seed in 0..4 {
        let directory = TempDir::new_in("/dev/shm").unwrap();
        let mut store = TestStore::open(directory.path()).unwrap();
        let (mut random, mut model) = (StdRng::seed_from_u64(seed), MemoryStorage::new());
        let (mut rules, mut results) = (DiscardRules::default(), Vec::<StoredResult>::new());
        rules.set_map(
            &[(build_function(0), 300), (build_function(1), 5000)],
            &[build_deletion(2)],
        );
        for time in 0..20_000 {
            let key = results
                .choose(&mut random)
                .map_or(build_key(0), |result| result.key);
            let result = match random.random_range(0..2000) {
                0 => {
                    store.sync_writes();
                    drop(store);
                    let settings = StoreSettings {
                        index_bytes: *[0, 1 << 30].choose(&mut random).unwrap(),
                        ..build_settings()
                    };
                    store = TestStore::open_with_settings(directory.path(), settings).unwrap();
                    continue;
                }
                1..100 => {
                    rules.set_age(time);
                    store.storage.set_discard_rules(&rules);
                    store.sync_writes();
                    continue;
                }
                100..120 => {
                    let (start, limit) = (&key.0[..], random.random_range(1..100));
                    store.wait_for_prefetch(|storage| {
                        storage.prefetch_range(Table::Results, start, &[u8::MAX], limit)
                    });
                    let read_count = store.storage.get_blocking_read_count();
                    read_first_entries(&store.storage, Table::Results, start, &[u8::MAX], limit)
                        .unwrap();
                    assert_eq!(store.storage.get_blocking_read_count(), read_count);
                    continue;
                }
                120..200 => {
                    store.storage.prefetch(Table::Results, &key.0);
                    continue;
                }
                200..400 if !results.is_empty() => {
                    results.choose(&mut random).unwrap().to_repeated()
                }
                400..1400 => {
                    let length = *[0, 100, 100, 100, 3000].choose(&mut random).unwrap();
                    let mut result = build_result(time, random.random_range(0..6), time, length);
                    match random.random_range(0..20) {
                        0 => result.key = key,
                        // The index cannot tell these keys apart.
                        1 => result.key.0[..8].copy_from_slice(&key.0[..8]),
                        _ => {}
                    }
                    results.push(result.clone());
                    result
                }
                _ => {
                    let [actual, expected] =
                        [store.storage.read_results(key), model.read_results(key)]
                            .map(|results| normalize_results(&rules, results.unwrap()));
                    assert!(actual == expected, "seed {seed}, time {time}");
                    continue;
                }
            };
            put_result(&mut store.storage, &result);
            put_result(&mut model, &result);
        }
        let expected = normalize_results(&rules, scan_results(&model));
        assert!(normalize_results(&rules, scan_results(&store.storage)) == expected);
    }
}

#[test]
fn a_new_key_needs_no_read_and_a_prefetched_one_does_not_block() {
    let results = Vec::from_iter((0..5000).map(|index| build_result(index, 0, 0, 100)));
    let (root, store) = create_store(&results);
    drop(store);
    let mut store = TestStore::open(&root.path().join("store")).unwrap();
    store.wait_until("the filters are built", |store| {
        store.storage.is_fully_indexed()
    });
    let needs_read = |index: &u64| !store.storage.prefetch(Table::Results, &build_key(*index).0);
    assert!((5000..10_000).filter(needs_read).count() < 100);
    let read_count = store.storage.get_blocking_read_count();
    for result in &results[..100] {
        store.wait_for_prefetch(|storage| storage.prefetch(Table::Results, &result.key.0));
        assert!(has_result(&store.storage, result));
    }
    assert_eq!(store.storage.get_blocking_read_count(), read_count);
}

#[test]
fn an_import_adds_only_what_is_missing_and_gives_equal_digests() {
    let results = Vec::from_iter((0..3000).map(|index| {
        build_result(
            index,
            index % 3,
            index % 2 * WINDOW_SECONDS,
            if index % 50 == 0 { 32 << 10 } else { 200 },
        )
    }));
    let (_source_root, mut source) = create_store(&results);
    let commits = Vec::from_iter(results[..100].iter().map(StoredResult::to_repeated));
    source.put_results(&commits);
    let (root, mut target) = create_store(&results[2000..]);
    let snapshot = source.flush_results();
    assert_eq!(snapshot.list_windows().unwrap(), [0, 1]);
    let expected = snapshot.list_slices(ALL_SHARDS, 0..2).unwrap();
    assert_eq!(
        expected.iter().map(|slice| slice.result_count).sum::<u64>(),
        3000
    );
    let mut selected = expected.clone();
    selected.retain(|slice| slice.window == 1 && (100..900).contains(&slice.shard));
    assert_eq!(snapshot.list_slices(100..900, 1..2).unwrap(), selected);

    let chunks = Vec::from_iter(snapshot.export_chunks(100..900, 1).map(Result::unwrap));
    let is_selected = |result: &&StoredResult| {
        result.get_window() == 1 && (100..900).contains(&result.key.get_shard())
    };
    let selected_count = results[..2000].iter().filter(is_selected).count() as u64;
    assert_eq!(target.import_chunks(&chunks), selected_count);
    let chunks = [0, 1]
        .map(|window| export_window(&snapshot, window))
        .concat();
    assert!(chunks.iter().all(|chunk| chunk.len() < CHUNK_BYTES + 8192));
    assert_eq!(target.import_chunks(&chunks), 2000 - selected_count);
    assert_eq!(target.import_chunks(&chunks), 0);
    target.sync_writes();
    drop(target);

    let mut target = TestStore::open(&root.path().join("store")).unwrap();
    assert!(
        (commits.iter().chain(&results[100..])).all(|result| has_result(&target.storage, result))
    );
    let actual = target
        .flush_results()
        .list_slices(ALL_SHARDS, 0..2)
        .unwrap();
    let [actual, expected] = [actual, expected].map(|slices| {
        Vec::from_iter(
            slices
                .iter()
                .map(|slice| (slice.window, slice.shard, slice.result_count, slice.digest)),
        )
    });
    assert_eq!(actual, expected);
}

#[test]
fn an_import_keeps_the_commits_that_followed_their_results_into_a_later_file() {
    let results = Vec::from_iter((0..200).map(|index| build_result(index, 0, 0, 100)));
    let commits = Vec::from_iter(results[..100].iter().map(StoredResult::to_repeated));
    let (_source_root, mut source) = create_store(&results);
    source.put_results(&commits);
    let chunks = export_window(&source.flush_results(), 0);
    let (root, mut target) = create_store(&results[..50]);
    assert_eq!(target.import_chunks(&chunks), 150);
    assert!(
        (commits.iter().chain(&results[100..])).all(|result| has_result(&target.storage, result))
    );
    let byte_count = measure_result_bytes(&root.path().join("store"));
    assert_eq!(target.import_chunks(&chunks), 0);
    assert_eq!(measure_result_bytes(&root.path().join("store")), byte_count);
}

#[test]
fn a_damaged_chunk_is_refused_and_an_uncommitted_import_leaves_nothing() {
    let result = build_result(0, 0, 0, 100);
    let (_source_root, mut source) = create_store(std::slice::from_ref(&result));
    let chunk = export_window(&source.flush_results(), 0).remove(0);
    let (root, mut target) = create_store(&[]);
    for index in 0..chunk.len() {
        let mut damaged = chunk.to_vec();
        damaged[index] ^= 1;
        for chunk in [&damaged, &chunk[..index]] {
            let result = target.storage.create_importer().add_chunk(chunk);
            assert!(matches!(result, Err(ImportError::InvalidChunk(_))));
        }
    }
    let mut importer = target.storage.create_importer();
    importer.add_chunk(&chunk).unwrap();
    let (import, directory) = (importer.finish().unwrap(), root.path().join("store"));
    assert!(measure_result_bytes(&directory) > 0 && !has_result(&target.storage, &result));
    assert!(!target.storage.may_have_results());
    drop(import);
    target.wait_until("the file is deleted", |_| {
        measure_result_bytes(&directory) == 0
    });
}

#[test]
fn an_import_stops_at_the_free_space_floor() {
    let (_source_root, mut source) = create_store(&[build_result(0, 0, 0, 100)]);
    let chunk = export_window(&source.flush_results(), 0).remove(0);
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let settings = StoreSettings {
        free_space_floor_bytes: u64::MAX,
        ..build_settings()
    };
    let target = TestStore::open_with_settings(directory.path(), settings).unwrap();
    assert_eq!(
        target.storage.create_importer().add_chunk(&chunk),
        Err(ImportError::OutOfSpace)
    );
}

#[test]
fn a_damaged_or_missing_index_file_loses_nothing() {
    let mut results = Vec::from_iter((0..3000).map(|index| build_result(index, 0, 0, 100)));
    let (root, mut store) = create_store(&results);
    let directory = root.path().join("store");
    for damage in ["first page", "truncation", "deletion"] {
        store.wait_until("an index file exists", |store| {
            results.push(build_result(results.len() as u64, 0, 0, 10_000));
            store.put_results(results.last());
            list_files(&directory, "index")
                .iter()
                .any(|(_, length)| *length > 0)
        });
        drop(store);
        for (path, _) in list_files(&directory, "index") {
            let contents = fs::read(&path).unwrap();
            match damage {
                "first page" => fs::write(
                    path,
                    [&[0; 100], &contents[100.min(contents.len())..]].concat(),
                ),
                "truncation" => fs::write(path, &contents[..contents.len() / 2]),
                _ => fs::remove_file(path),
            }
            .unwrap();
        }
        store = TestStore::open(&directory).unwrap();
        assert!(
            results
                .iter()
                .all(|result| has_result(&store.storage, result)),
            "{damage}"
        );
    }
}

#[test]
fn a_damaged_result_file_is_detected_and_salvage_loses_only_the_damaged_record() {
    let results = Vec::from_iter((0..1000).map(|index| build_result(index, 0, 0, 100)));
    for (damage, expected_loss) in [("record", 1..2), ("footer", 0..1), ("deletion", 1..1000)] {
        let (root, mut store) = create_store(&results);
        let directory = root.path().join("store");
        store.overwrite_log();
        drop(store);
        let (path, length) = list_files(&directory, "results").remove(0);
        let mut contents = fs::read(&path).unwrap();
        contents[if damage == "record" {
            300
        } else {
            length as usize - 20
        }] ^= 1;
        match damage {
            "deletion" => fs::remove_file(path).unwrap(),
            _ => fs::write(path, contents).unwrap(),
        }
        let is_corrupt = matches!(TestStore::open(&directory), Err(StorageError::Corrupt(_)));
        assert_eq!(is_corrupt, damage != "record");

        quarantine_store(&directory).unwrap();
        salvage_stores(&directory, &build_settings()).unwrap();
        let store = TestStore::open(&directory).unwrap();
        let lost_count = results
            .iter()
            .filter(|result| !has_result(&store.storage, result))
            .count();
        assert!(
            expected_loss.contains(&lost_count),
            "{damage}: {lost_count}"
        );
    }
}

/// Flips a bit at `offset` of the largest result file of a closed store, counted from its end if negative.
fn damage_largest_file(directory: &std::path::Path, offset: i64) -> std::path::PathBuf {
    let (path, length) = list_files(directory, "results").remove(0);
    let mut contents = fs::read(&path).unwrap();
    contents[offset.rem_euclid(length as i64) as usize] ^= 1;
    fs::write(&path, contents).unwrap();
    path
}

#[test]
fn a_damaged_record_is_reported_by_any_reader_and_dropped_only_on_request() {
    let results = Vec::from_iter((0..1000).map(|index| build_result(index, 0, 0, 100)));
    let (_source_root, mut source) = create_store(&results);
    let chunks = export_window(&source.flush_results(), 0);
    for (reader, offset) in itertools::iproduct!(["lookup", "scan", "export", "scrub"], [9, 300]) {
        let (root, store) = create_store(&[]);
        let (directory, mut store) = (root.path().join("store"), store);
        store.import_chunks(&chunks);
        store.overwrite_log();
        drop(store);
        let path = damage_largest_file(&directory, offset);
        let mut store = TestStore::open(&directory).unwrap();
        let list_lost = |store: &TestStore| {
            Vec::from_iter(
                results
                    .iter()
                    .filter(|result| !has_result(&store.storage, result)),
            )
        };
        match reader {
            "lookup" => assert_eq!(list_lost(&store).len(), 1),
            "scan" => assert_eq!(scan_results(&store.storage).count(), 999),
            "export" => assert_eq!(
                create_store(&[])
                    .1
                    .import_chunks(&export_window(&store.flush_results(), 0)),
                999
            ),
            _ => store.wait_until("the scrub finds the damage", |store| {
                !store.storage.list_damaged_shards().is_empty()
            }),
        }
        let damaged_shards = store.storage.list_damaged_shards();
        let [lost] = list_lost(&store)[..] else {
            panic!("{reader}: not one result is lost")
        };
        let shard = lost.key.get_shard();
        assert!(damaged_shards.iter().eq([&(shard..shard + 1)]), "{reader}");

        // Not even a rewrite for another reason may drop the record yet.
        let mut rules = DiscardRules::default();
        rules.add_unused_shards(2048..4096);
        store.storage.set_discard_rules(&rules);
        store.storage.discard_damage(shard + 1..4096);
        store.sync_writes();
        std::thread::sleep(std::time::Duration::from_millis(1200));
        assert_eq!(store.storage.list_damaged_shards(), damaged_shards);
        assert_eq!(list_files(&directory, "results").len(), 1);

        rules.set_map(&[], &[]);
        store.storage.set_discard_rules(&rules);
        store.storage.discard_damage(shard..shard + 1);
        store.wait_until("the file is replaced", |store| {
            store.storage.list_damaged_shards().is_empty() && !path.exists()
        });
        assert_eq!(store.import_chunks(&chunks), 1);
        assert!(list_lost(&store).is_empty());
    }
}

#[test]
fn the_scrub_rewrites_a_file_with_damaged_tables() {
    let results = Vec::from_iter((0..100).map(|index| build_result(index, 0, 0, 100)));
    let (root, store) = create_store(&results);
    let directory = root.path().join("store");
    drop(store);
    // The filter of parameters precedes the footer.
    let path = damage_largest_file(&directory, -1000);
    let mut store = TestStore::open(&directory).unwrap();
    store.wait_until("the file is replaced", |_| !path.exists());
    assert!(
        results
            .iter()
            .all(|result| has_result(&store.storage, result))
    );
    assert!(store.storage.list_damaged_shards().is_empty());
}
