//! Damages a store's files as a power loss or a bad disk would.

use std::fs;
use std::path::{Path, PathBuf};

use nearfield_replication::{Storage, StorageError, SyncId, Table};
use nearfield_store::DiskStorage;
use tempfile::TempDir;
use walkdir::WalkDir;

use crate::fixture::{Entries, TestStore, build_settings, read_table, wait_for_first_compaction};

fn build_entry(index: u32) -> (Vec<u8>, Vec<u8>) {
    let value = format!("<value {index:06}>").repeat(15);
    (index.to_be_bytes().to_vec(), value.into_bytes())
}

fn write_entry(store: &mut TestStore, index: u32) {
    let (key, value) = build_entry(index);
    store.storage.put(Table::Outcomes, &key, &value).unwrap();
}

fn reopen_and_read(directory: &Path) -> Result<Entries, StorageError> {
    read_table(&TestStore::open(directory)?.storage, Table::Outcomes)
}

/// Flips one bit of entry `index` in the first log segment.
fn damage_logged_entry(directory: &Path, index: u32) {
    let path = directory.join("log-1");
    let mut contents = fs::read(&path).unwrap();
    let offset = memchr::memmem::find(&contents, &build_entry(index).1).unwrap();
    contents[offset] ^= 1;
    fs::write(path, contents).unwrap();
}

pub fn read_files(directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = WalkDir::new(directory)
        .into_iter()
        .map(|entry| entry.unwrap().into_path());
    paths
        .filter(|path| path.is_file())
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

pub fn restore_files(directory: &Path, files: &[(PathBuf, Vec<u8>)]) {
    fs::remove_dir_all(directory).unwrap();
    for (path, contents) in files {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, contents).unwrap();
    }
}

#[test]
fn a_torn_unsynced_frame_ends_the_log_permanently() {
    let directory = TempDir::new().unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    write_entry(&mut store, 0);
    store.sync_writes();
    drop(store);
    // The sync thread waits in the callback, so the next frames record the same synced position.
    let (resume_sender, resume_receiver) = crossbeam_channel::bounded::<()>(0);
    let (sync_sender, syncs) = crossbeam_channel::unbounded();
    let on_synced = move |result| {
        sync_sender.send(result).unwrap();
        let _ = resume_receiver.recv();
    };
    let mut storage =
        DiskStorage::open(directory.path(), build_settings(), on_synced, || {}).unwrap();
    storage.request_sync(SyncId(0));
    assert_eq!(syncs.recv().unwrap(), Ok(SyncId(0)));
    for index in 1..6 {
        let (key, value) = build_entry(index);
        storage.put(Table::Outcomes, &key, &value).unwrap();
        storage.request_sync(SyncId(index.into()));
    }
    drop(resume_sender);
    assert_eq!(syncs.recv().unwrap(), Ok(SyncId(5)));
    drop(storage);
    damage_logged_entry(directory.path(), 2);

    // This frame ends exactly where the intact frame of entry 3 begins.
    let mut store = TestStore::open(directory.path()).unwrap();
    write_entry(&mut store, 10);
    store.sync_writes();
    drop(store);
    let expected = [0, 1, 10].map(build_entry);
    assert_eq!(reopen_and_read(directory.path()).unwrap(), expected);
}

#[test]
fn a_damaged_synced_frame_is_corruption() {
    let directory = TempDir::new().unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    for index in 0..4 {
        write_entry(&mut store, index);
        store.sync_writes();
    }
    drop(store);
    damage_logged_entry(directory.path(), 2);
    assert!(matches!(
        reopen_and_read(directory.path()),
        Err(StorageError::Corrupt(_))
    ));
}

#[test]
fn a_crash_before_a_flush_replays_both_segments() {
    let directory = TempDir::new().unwrap();
    let tree_directory = directory.path().join("tree");
    let mut store = TestStore::open(directory.path()).unwrap();
    wait_for_first_compaction(directory.path());
    let unflushed_tree = read_files(&tree_directory);
    let mut entry_count = 0;
    while fs::read(directory.path().join("log-0")).unwrap()[..16] == [0; 16] {
        write_entry(&mut store, entry_count);
        store.sync_writes();
        entry_count += 1;
    }
    drop(store);

    restore_files(&tree_directory, &unflushed_tree);
    let expected: Entries = (0..entry_count).map(build_entry).collect();
    assert_eq!(reopen_and_read(directory.path()).unwrap(), expected);

    let mut store = TestStore::open(directory.path()).unwrap();
    for _ in 0..4 {
        (0..1000).for_each(|index| write_entry(&mut store, index));
        store.sync_writes();
    }
    drop(store);
    restore_files(&tree_directory, &unflushed_tree);
    let error = reopen_and_read(directory.path()).unwrap_err();
    assert!(
        error.to_string().contains("the tree is older than the log"),
        "{error}"
    );
}

#[test]
fn damage_to_any_file_is_reported_or_harmless() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut store = TestStore::open(directory.path()).unwrap();
    let expected: Entries = (0..700).map(build_entry).collect();
    for index in 0..700 {
        write_entry(&mut store, index);
        store.sync_writes();
    }
    // A later frame records that the last entry was synced.
    store.storage.put(Table::Metadata, b"key", b"").unwrap();
    store.sync_writes();
    drop(store);

    let files = read_files(directory.path());
    let mut corruption_count = 0;
    for (path, contents) in &files {
        let mut variants = vec![None, Some(Vec::new())];
        for offset in (0..contents.len()).step_by(contents.len().div_ceil(40)) {
            let mut damaged_contents = contents.clone();
            damaged_contents[offset] ^= 0x80;
            variants.push(Some(damaged_contents));
        }
        for variant in variants {
            restore_files(directory.path(), &files);
            match &variant {
                Some(contents) => fs::write(path, contents).unwrap(),
                None => fs::remove_file(path).unwrap(),
            }
            match reopen_and_read(directory.path()) {
                Err(StorageError::Corrupt(_)) => corruption_count += 1,
                result => assert!(
                    result.as_ref() == Ok(&expected),
                    "{path:?}: {:?}",
                    result.err()
                ),
            }
        }
    }
    assert!(corruption_count > 100, "{corruption_count}");
}

#[test]
fn a_newer_format_is_refused_without_counting_as_corruption() {
    let directory = TempDir::new().unwrap();
    drop(TestStore::open(directory.path()).unwrap());
    fs::write(directory.path().join("format"), "nearfield-store 5\n").unwrap();
    let Err(StorageError::Io(message)) = reopen_and_read(directory.path()) else {
        panic!("expected an I/O error");
    };
    assert!(message.contains("format version 5"), "{message}");
}
