//! Expected failures. Each test asserts the behaviour that an open bug breaks.

use std::thread;
use std::time::{Duration, Instant};

use nearfield_replication::{DiscardRules, ResultSnapshot, Storage, Table};
use nix::errno::Errno;

use crate::disk::{Disk, Fault};
use crate::fixture::{TestStore, wait_for_first_compaction};
use crate::result_fixture::*;

/// Runs event batches for up to 10 s, and returns whether `condition` has held.
fn poll_store(store: &mut TestStore, condition: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(10);
    while !condition() && Instant::now() < deadline {
        store.storage.write_log().unwrap();
        thread::sleep(Duration::from_millis(10));
    }
    condition()
}

fn open_idle_store(disk: &Disk) -> TestStore {
    let store = TestStore::open(disk.get_path()).unwrap();
    wait_for_first_compaction(disk.get_path());
    store
}

/// Leaves the disk without a free block, as another program would.
fn fill_disk(disk: &Disk) {
    disk.schedule_fault(0, Fault::Full(Errno::ENOSPC));
    // The first call fails even if it needs no space.
    _ = std::fs::write(disk.get_path().join("filler"), [0]);
    assert!(disk.has_failed_call());
}

/// `wait_for_view` waits for a flush without a timeout. A full source thus stalls a repair until the
/// connection's timeout, and a full receiver never reports that its copy has stalled.
#[test]
#[should_panic(expected = "the snapshot waits for a flush")]
fn snapshot_of_results_answers_or_fails_on_a_disk_without_a_free_block() {
    let disk = Disk::new(0);
    let mut store = open_idle_store(&disk);
    fill_disk(&disk);
    // The log has space for it.
    store.put_results([&build_result(0, 0, 0, 1500)]);
    let snapshot = store.storage.pin_results();
    let reader = thread::spawn(move || snapshot.list_windows().is_ok());
    let has_finished = poll_store(&mut store, || reader.is_finished());
    assert!(has_finished, "the snapshot waits for a flush");
}

/// A result file is unlinked only after the catalog's change is in the tree. That commit writes a
/// table and a manifest, for which no space is reserved.
#[test]
#[should_panic(expected = "the deleted results keep their space")]
fn deletion_frees_space_on_a_disk_without_a_free_block() {
    let disk = Disk::new(0);
    let mut store = open_idle_store(&disk);
    store.put_results([&build_result(0, 0, 0, 1500)]);
    drop(store.flush_results());
    assert!(measure_result_bytes(disk.get_path()) > 0);
    fill_disk(&disk);
    let mut rules = DiscardRules::default();
    rules.set_map(&[], &[build_deletion(0)]);
    store.storage.set_discard_rules(&rules);
    store.request_sync();
    let is_empty = poll_store(&mut store, || measure_result_bytes(disk.get_path()) == 0);
    assert!(is_empty, "the deleted results keep their space");
}

/// A node admits downloads of large results until its disk has no free block. Their deletion then
/// waits for a flush, which needs space itself.
#[test]
#[should_panic(expected = "the deleted results keep their space")]
fn deletion_of_large_results_frees_the_disk_that_they_have_filled() {
    let disk = Disk::new(0);
    let mut store = open_idle_store(&disk);
    let measure_value_bytes = || -> u64 {
        let files = std::fs::read_dir(disk.get_path().join("tree/blobs")).unwrap();
        files
            .flatten()
            .flat_map(|file| file.metadata())
            .map(|file| file.len())
            .sum()
    };
    let keys = (0..40_u64).map(u64::to_be_bytes);
    for key in keys.clone() {
        store
            .storage
            .put(Table::Segments, &key, &[7; 20_000])
            .unwrap();
        store.sync_writes();
    }
    store.wait_until("values are flushed", |_| measure_value_bytes() > 400_000);
    fill_disk(&disk);
    keys.for_each(|key| store.storage.delete(Table::Segments, &key).unwrap());
    store.storage.flush_deletions();
    store.request_sync();
    let has_shrunk = poll_store(&mut store, || measure_value_bytes() < 100_000);
    assert!(has_shrunk, "the deleted results keep their space");
}
