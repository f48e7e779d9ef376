//! Opens a store that the binary of release 0.3.0 wrote.
//!
//! `release-0.3.0/store` is one of three replicas, with `log_segment_bytes = 65536`, copied while
//! three executions held claims. `results.txt` has the length and SHA-256 of each result that
//! the client had received: 200 OCR results, one of three segments, and 20 with a retention.

use std::fs;
use std::path::PathBuf;

use nearfield_replication::{Storage, Table, read_disk_label};
use sha2::{Digest, Sha256};
use tempfile::TempDir;

use crate::fixture::{Entries, TestStore, copy_release_store, get_release_path, read_table};

/// Each table's entry count and the start of the SHA-256 of its entries, as 0.3.0 reads them.
const TABLE_SUMMARIES: [&str; 7] = [
    "221 ffe7fdef7aa9acd7",
    "3 805a6e8743c2d11b",
    "221 a1ffc0b078ff3c61",
    "3 a076c0fdb96e0e0e",
    "5 fee005ec20585c0e",
    "20 99821368bb2bfa79",
    // That release had no table of results.
    "0 6e340b9cffb37a98",
];

/// Returns a temporary directory, and the path of the store's copy in it.
pub fn create_release_store() -> (TempDir, PathBuf) {
    let root = TempDir::new_in("/dev/shm").unwrap();
    let directory = root.path().join("store");
    copy_release_store(&directory);
    (root, directory)
}

fn summarize_entries(entries: &Entries) -> String {
    let digest = Sha256::digest(postcard::to_stdvec(entries).unwrap());
    format!("{} {}", entries.len(), hex::encode(&digest[..8]))
}

fn assert_whole(store: &TestStore) {
    let tables = Table::ALL.map(|table| read_table(&store.storage, table).unwrap());
    assert_eq!(tables.each_ref().map(summarize_entries), TABLE_SUMMARIES);
    for (table, entries) in Table::ALL.into_iter().zip(&tables) {
        for (key, value) in entries {
            assert_eq!(store.storage.get(table, key).unwrap().unwrap(), value);
        }
    }
}

#[test]
fn a_released_store_has_every_delivered_result() {
    let (_root, directory) = create_release_store();
    let store = TestStore::open(&directory).unwrap();
    assert_whole(&store);
    let label = read_disk_label(&store.storage).unwrap().unwrap();
    assert_eq!(label.node_name, "compute-0");

    // A record ends with its result, unless that is stored in segments.
    let read_values = |table| {
        read_table(&store.storage, table)
            .unwrap()
            .into_iter()
            .map(|entry| entry.1)
    };
    let mut values: Vec<_> = read_values(Table::Outcomes).collect();
    values.push(read_values(Table::Segments).flatten().collect());
    for line in fs::read_to_string(get_release_path("results.txt"))
        .unwrap()
        .lines()
    {
        let (length, digest) = line.split_once(' ').unwrap();
        let length: usize = length.parse().unwrap();
        let mut suffixes =
            (values.iter()).map(|value| &value[value.len().saturating_sub(length)..]);
        assert!(
            suffixes.any(|suffix| hex::encode(Sha256::digest(suffix)) == digest),
            "{line}"
        );
    }
}

#[test]
fn a_released_store_stays_whole_through_flushes_and_compactions() {
    let (_root, directory) = create_release_store();
    let mut store = TestStore::open(&directory).unwrap();
    let build_key = |index: u32| index.reverse_bits().to_be_bytes();
    for index in 0..4000 {
        store
            .storage
            .put(Table::Outcomes, &build_key(index), &[7; 600])
            .unwrap();
        store.sync_writes();
    }
    for index in 0..4000 {
        store
            .storage
            .delete(Table::Outcomes, &build_key(index))
            .unwrap();
    }
    store.sync_writes();
    assert_whole(&store);
    drop(store);
    assert_whole(&TestStore::open(&directory).unwrap());
}
