#![allow(dead_code, reason = "two test executables share this file")]

use std::fs::{self, File};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use nearfield_replication::{Storage, StorageError, SyncId, Table};
use nearfield_store::{DiskStorage, StoreSettings};
use walkdir::WalkDir;

const TIMEOUT: Duration = Duration::from_secs(60);

pub type Entries = Vec<(Vec<u8>, Vec<u8>)>;

pub struct TestStore {
    pub storage: DiskStorage,
    completions: Receiver<Result<SyncId, StorageError>>,
    prefetches: Receiver<()>,
    last_sync: SyncId,
    completed_sync: SyncId,
}

/// Returns settings with small segments, so that a test soon causes flushes and compactions.
pub fn build_settings() -> StoreSettings {
    StoreSettings {
        free_space_floor_bytes: 0,
        log_segment_bytes: 64 * 1024,
        ..StoreSettings::default()
    }
}

impl TestStore {
    pub fn open(directory: &Path) -> Result<Self, StorageError> {
        Self::open_with_settings(directory, build_settings())
    }

    pub fn open_with_settings(
        directory: &Path,
        settings: StoreSettings,
    ) -> Result<Self, StorageError> {
        let (sender, completions) = mpsc::channel();
        let (prefetch_sender, prefetches) = mpsc::channel();
        let on_synced = move |result| drop(sender.send(result));
        let on_prefetched = move || _ = prefetch_sender.send(());
        let storage = DiskStorage::open(directory, settings, on_synced, on_prefetched)?;
        Ok(Self {
            storage,
            completions,
            prefetches,
            last_sync: SyncId(0),
            completed_sync: SyncId(0),
        })
    }

    pub fn request_sync(&mut self) {
        self.last_sync.0 += 1;
        self.storage.write_log().unwrap();
        self.storage.request_sync(self.last_sync);
    }

    pub fn sync_writes(&mut self) {
        self.try_sync_writes().unwrap();
    }

    pub fn try_sync_writes(&mut self) -> Result<(), StorageError> {
        self.last_sync.0 += 1;
        self.storage.write_log()?;
        self.storage.request_sync(self.last_sync);
        while self.completed_sync < self.last_sync {
            self.completed_sync = self.completions.recv_timeout(TIMEOUT).unwrap()?;
        }
        Ok(())
    }

    /// Overwrites one key until earlier writes have left the log. It assumes [`build_settings`].
    pub fn overwrite_log(&mut self) {
        // Each value is so long that its sync ends a segment or waits for a flush.
        for _ in 0..8 {
            self.storage
                .put(Table::Metadata, b"key", &[0; 256 << 10])
                .unwrap();
            self.sync_writes();
        }
    }

    /// Calls `prefetch` until it returns true, and waits for a reader thread in between.
    pub fn wait_for_prefetch(&mut self, mut prefetch: impl FnMut(&mut DiskStorage) -> bool) {
        while !prefetch(&mut self.storage) {
            self.prefetches.recv_timeout(TIMEOUT).unwrap();
        }
    }

    /// Waits until one of the store's threads fails.
    pub fn wait_for_failure(&mut self) -> StorageError {
        loop {
            if let Err(error) = self.completions.recv_timeout(TIMEOUT).unwrap() {
                return error;
            }
        }
    }

    /// Returns the newest completed sync, without waiting.
    pub fn poll_completed_sync(&mut self) -> SyncId {
        let ids = self.completions.try_iter().map(Result::unwrap);
        self.completed_sync = ids.fold(self.completed_sync, SyncId::max);
        self.completed_sync
    }
}

pub fn read_range(
    storage: &impl Storage,
    table: Table,
    start: &[u8],
    end: &[u8],
) -> Result<Entries, StorageError> {
    read_first_entries(storage, table, start, end, usize::MAX)
}

pub fn read_first_entries(
    storage: &impl Storage,
    table: Table,
    start: &[u8],
    end: &[u8],
    limit: usize,
) -> Result<Entries, StorageError> {
    let mut entries = Vec::new();
    storage.scan(table, start, end, &mut |key, value| {
        entries.push((key.to_vec(), value.to_vec()));
        if entries.len() < limit {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    })?;
    Ok(entries)
}

pub fn read_table(storage: &impl Storage, table: Table) -> Result<Entries, StorageError> {
    read_range(storage, table, &[], &[u8::MAX; 65])
}

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// A new store's tree is idle once a compaction has moved its first table and replaced manifest v1.
pub fn wait_for_first_compaction(directory: &Path) {
    wait_until("the tree is idle", || !directory.join("tree/v1").exists());
}

/// Opens the store in `directory`, and reads each of [`Table::ALL`].
pub fn read_tables(directory: &Path) -> Result<Vec<Entries>, StorageError> {
    let store = TestStore::open(directory)?;
    (Table::ALL.iter())
        .map(|table| read_table(&store.storage, *table))
        .collect()
}

/// Returns the paths of the copies of all dictionaries, in ascending order.
pub fn list_dictionary_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = (fs::read_dir(directory).unwrap().map(Result::unwrap))
        .filter(|entry| {
            entry
                .file_name()
                .to_string_lossy()
                .starts_with("dictionary-")
        })
        .map(|entry| entry.path())
        .collect();
    paths.sort();
    paths
}

pub fn get_release_path(name: &str) -> PathBuf {
    (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/store/release-0.3.0")).join(name)
}

/// Copies the store that release 0.3.0 wrote to `directory`, durably.
pub fn copy_release_store(directory: &Path) {
    let source = get_release_path("store");
    for entry in WalkDir::new(&source).contents_first(true) {
        let path = entry.unwrap().into_path();
        let target = directory.join(path.strip_prefix(&source).unwrap());
        if path.is_file() {
            fs::create_dir_all(target.parent().unwrap()).unwrap();
            fs::write(&target, fs::read(path).unwrap()).unwrap();
        }
        File::open(target).unwrap().sync_all().unwrap();
    }
    File::open(directory.join(".."))
        .unwrap()
        .sync_all()
        .unwrap();
}
