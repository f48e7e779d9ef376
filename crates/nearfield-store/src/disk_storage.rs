//! The event loop's side of the store.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use lsm_tree::Slice;
use nearfield_claims::{ScanVisitor, Storage, StorageError, SyncId, Table};
use nearfield_config::StoreSettings;
use nix::sys::statfs::{TMPFS_MAGIC, statfs};

use crate::DiskUsage;
use crate::error::{PathContext, Result};
use crate::format::{check_format, write_format};
use crate::log::{Checkpoint, LogFiles, LogWriter, recover_log};
use crate::maintenance::Maintenance;
use crate::space::SpaceMonitor;
use crate::syncer::{SyncRequest, Syncer};
use crate::tree::Tree;
use crate::write_buffer::{SealedBuffer, WriteBuffer, apply_buffer, encode_key};

/// A segment grows past its size while the previous one is flushed. At this multiple of its size,
/// syncs wait for that flush, which bounds the write buffer without blocking the event loop.
const MAX_SEGMENT_GROWTH: u64 = 4;

/// A [`Storage`] in one directory, which only one process may use at a time.
pub struct DiskStorage {
    buffer: WriteBuffer,
    /// Whether flushing `buffer` may release disk space.
    has_buffered_deletions: bool,
    log: LogWriter,
    max_segment_length: u64,
    syncer: Arc<Syncer>,
    maintenance: Arc<Maintenance>,
    threads: Vec<JoinHandle<()>>,
    _directory_lock: fs::File,
}

impl DiskStorage {
    /// Opens the store in `directory`, or creates one there.
    ///
    /// `on_synced` receives each completed sync, and any failure of a background thread. It may be
    /// called from another thread or from inside [`Storage::request_sync`].
    pub fn open(
        directory: &Path,
        settings: StoreSettings,
        on_synced: impl Fn(Result<SyncId>) + Send + Sync + 'static,
    ) -> Result<Self> {
        let directory_lock = lock_directory(directory)?;
        let (tree, files) = if check_format(directory)? {
            let tree = Tree::open(directory, settings.cache_bytes)?;
            (
                tree,
                LogFiles::open(directory, settings.log_segment_bytes, false)?,
            )
        } else {
            create_store(directory, &settings)?
        };
        let files = Arc::new(files);
        let checkpoint = tree.read_checkpoint()?;
        let recovered_log = recover_log(&files, checkpoint)?;
        let is_in_memory = statfs(directory).with_path(directory)?.filesystem_type() == TMPFS_MAGIC;
        let syncer = Arc::new(Syncer::new(
            files.clone(),
            recovered_log.position,
            is_in_memory,
            Box::new(on_synced),
        ));
        let space = SpaceMonitor::new(directory, settings.clone());
        space.measure_usage(&tree)?;
        let maintenance = Arc::new(Maintenance::new(tree, space, files.clone(), syncer.clone()));
        if let Some(sealed_buffer) = recovered_log.sealed_buffer {
            maintenance.start_flush(sealed_buffer);
        }
        let has_buffered_deletions = recovered_log
            .buffer
            .iter()
            .any(|(_, value)| value.is_none());
        let mut storage = Self {
            has_buffered_deletions,
            buffer: recovered_log.buffer,
            log: LogWriter::new(files, checkpoint.salt, recovered_log.position),
            max_segment_length: MAX_SEGMENT_GROWTH * settings.log_segment_bytes,
            syncer: syncer.clone(),
            maintenance: maintenance.clone(),
            threads: Vec::new(),
            _directory_lock: directory_lock,
        };
        storage.spawn_thread("store-sync", move || syncer.run_thread())?;
        storage.spawn_thread("store-flush", move || maintenance.run_thread())?;
        Ok(storage)
    }

    pub fn get_usage(&self) -> DiskUsage {
        self.maintenance.space.get_usage()
    }

    fn spawn_thread(&mut self, name: &str, body: impl FnOnce() + Send + 'static) -> Result<()> {
        let thread = thread::Builder::new()
            .name(name.to_owned())
            .spawn(body)
            .map_err(|error| StorageError::Io(format!("cannot start thread {name}: {error}")))?;
        self.threads.push(thread);
        Ok(())
    }

    fn write_entry(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        self.has_buffered_deletions |= value.is_none() && table != Table::Claims;
        let key = encode_key(table, key);
        self.log.append_record(&key, value);
        self.buffer.insert(key, value.map(Slice::from));
    }
}

impl Storage for DiskStorage {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>> {
        let key = encode_key(table, key);
        let buffered_write = (self.buffer.get(&key).cloned()).or_else(|| {
            self.maintenance
                .get_sealed_buffer()?
                .entries
                .get(&key)
                .cloned()
        });
        let value = match buffered_write {
            Some(value) => value,
            None => self.maintenance.tree.get(&key)?,
        };
        Ok(value.as_deref().map(Bytes::copy_from_slice))
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<()> {
        self.write_entry(table, key, Some(value));
        Ok(())
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<()> {
        self.write_entry(table, key, None);
        Ok(())
    }

    fn scan(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        visit: &mut ScanVisitor<'_>,
    ) -> Result<()> {
        static EMPTY_BUFFER: WriteBuffer = WriteBuffer::new();
        if start >= end {
            return Ok(());
        }
        let range = encode_key(table, start)..encode_key(table, end);
        let sealed_buffer = self.maintenance.get_sealed_buffer();
        let sealed_entries = sealed_buffer
            .as_ref()
            .map_or(&EMPTY_BUFFER, |buffer| &buffer.entries);
        let entries = self.maintenance.tree.scan_range(range.clone());
        let entries = apply_buffer(sealed_entries, range.clone(), entries);
        for entry in apply_buffer(&self.buffer, range, entries) {
            let (key, value) = entry?;
            if visit(&key[1..], &value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn write_log(&mut self) -> Result<()> {
        let synced_position = self.syncer.get_synced_position();
        self.log.write_records(synced_position)?;
        // A full store takes no new work, so its segment would never fill.
        let must_reclaim = self.has_buffered_deletions && self.get_free_bytes() == 0;
        if !self.log.is_segment_full() && !must_reclaim {
            return Ok(());
        }
        let segment_length = self.log.get_position().offset;
        if self.maintenance.get_sealed_buffer().is_none() {
            self.has_buffered_deletions = false;
            self.maintenance.start_flush(SealedBuffer {
                checkpoint: self.log.finish_segment(synced_position)?,
                entries: std::mem::take(&mut self.buffer),
                segment_length,
            });
        } else if segment_length >= self.max_segment_length {
            self.maintenance.pause_syncs_until_flushed();
        }
        Ok(())
    }

    fn request_sync(&mut self, id: SyncId) {
        let position = self.log.get_position();
        self.syncer.request_sync(SyncRequest { id, position });
    }

    fn get_free_bytes(&self) -> u64 {
        self.get_usage().free_bytes
    }
}

/// Writes nothing, so that every start takes the same path as a start after a crash.
impl Drop for DiskStorage {
    fn drop(&mut self) {
        self.syncer.stop();
        self.maintenance.stop();
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

fn lock_directory(directory: &Path) -> Result<fs::File> {
    fs::create_dir_all(directory).with_path(directory)?;
    let lock = fs::File::open(directory).with_path(directory)?;
    lock.try_lock().map_err(|error| {
        let directory = directory.display();
        StorageError::Io(format!("{directory} is in use by another process: {error}"))
    })?;
    Ok(lock)
}

fn create_store(directory: &Path, settings: &StoreSettings) -> Result<(Tree, LogFiles)> {
    let tree = Tree::create(directory, settings.cache_bytes)?;
    let files = LogFiles::open(directory, settings.log_segment_bytes, true)?;
    let checkpoint = Checkpoint {
        next_segment: 1,
        salt: rand::random(),
    };
    tree.flush_buffer(&WriteBuffer::new(), checkpoint)?;
    write_format(directory)?;
    Ok((tree, files))
}
