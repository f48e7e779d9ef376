//! A sector that cannot be read is corruption, since a restart would only meet it again.

use std::fs;

use std::collections::BTreeSet;

use nearfield_replication::{Storage, StorageError, Table};

use crate::disk::Disk;
use crate::fixture::{TestStore, read_table};
use crate::result_fixture::*;

#[test]
fn an_unreadable_value_is_corruption() {
    let disk = Disk::new(0);
    let mut store = TestStore::open(disk.get_path()).unwrap();
    for index in 0..1000_u32 {
        store
            .storage
            .put(Table::Segments, &index.to_be_bytes(), &[7; 600])
            .unwrap();
        store.sync_writes();
    }
    let paths = fs::read_dir(disk.get_path().join("tree/blobs")).unwrap();
    disk.add_bad_sector(paths.map(|entry| entry.unwrap().path()).min().unwrap(), 100);
    let error = read_table(&store.storage, Table::Segments).unwrap_err();
    assert!(matches!(error, StorageError::Corrupt(_)), "{error}");
}

#[test]
fn a_bad_sector_in_a_result_file_costs_only_the_results_of_its_page() {
    let disk = Disk::new(0);
    let mut store = TestStore::open(disk.get_path()).unwrap();
    let results = Vec::from_iter((0..100).map(|index| build_result(index, 0, 0, 1000)));
    store.put_results(&results);
    store.flush_results();
    store.overwrite_log();
    let (path, _) = list_files(disk.get_path(), "results").remove(0);
    disk.add_bad_sector(path.clone(), 5000);
    let list_lost = |store: &TestStore| {
        Vec::from_iter(
            results
                .iter()
                .filter(|result| !has_result(&store.storage, result)),
        )
    };
    assert!(!list_lost(&store).is_empty());
    let mut damaged_shards = BTreeSet::new();
    store.wait_until("the file is replaced", |store| {
        for shards in store.storage.list_damaged_shards() {
            damaged_shards.extend(shards.clone());
            store.storage.discard_damage(shards);
        }
        !path.exists()
    });
    let lost_results = list_lost(&store);
    assert!((1..=5).contains(&lost_results.len()));
    let lost_shards = lost_results.iter().map(|result| result.key.get_shard());
    assert!(BTreeSet::from_iter(lost_shards).is_subset(&damaged_shards));
}

#[test]
fn the_scrub_finds_a_bad_sector_that_the_page_cache_hides() {
    for directory in ["results", "tree/blobs", "tree/tables"] {
        let disk = Disk::new(0);
        let mut store = TestStore::open(disk.get_path()).unwrap();
        (store.storage.put(Table::Segments, b"key", &[7; 600])).unwrap();
        store.put_results(&[build_result(0, 0, 0, 1000)]);
        store.flush_results();
        drop(store);
        let paths = fs::read_dir(disk.get_path().join(directory)).unwrap();
        let path = paths.map(|entry| entry.unwrap().path()).max().unwrap();
        disk.add_cached_bad_sector(path, 10);
        let error = match TestStore::open(disk.get_path()) {
            Ok(mut store) if directory == "results" => {
                store.wait_until("the scrub finds the damage", |store| {
                    !store.storage.list_damaged_shards().is_empty()
                });
                continue;
            }
            Ok(mut store) => store.wait_for_failure(),
            Err(error) => error,
        };
        assert!(matches!(error, StorageError::Corrupt(_)), "{error}");
    }
}
