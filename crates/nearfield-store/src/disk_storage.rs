//! The event loop's side of the store.

use std::cell::Cell;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use bytes::Bytes;
use nearfield_claims::{ScanVisitor, Storage, StorageError, SyncId, Table};
use nearfield_config::StoreSettings;

use crate::DiskUsage;
use crate::directory::lock_directory;
use crate::error::{PathContext, Result, build_corruption_error};
use crate::format::{check_format, finish_creation, is_incomplete, start_creation, write_format};
use crate::key::{encode_key, get_prefix};
use crate::log::{Checkpoint, LogFiles, LogWriter, recover_log};
use crate::maintenance::Maintenance;
use crate::space::SpaceMonitor;
use crate::syncer::{SyncRequest, Syncer};
use crate::tree::{Tree, TreeReader};

/// A segment grows past its size while the previous one is flushed. At this multiple of its size,
/// syncs wait for that flush, which bounds the write buffer without blocking the event loop.
const MAX_SEGMENT_GROWTH: u64 = 4;
/// A flush is urgent if it is still pending when the next segment reaches this fraction of its size.
const URGENT_SEGMENT_DIVISOR: u64 = 4;
/// The store is full unless the log has blocks for this much more. It exceeds the records of a
/// grant, which is sent without a sync and so must never wait in memory.
const MIN_LOG_RESERVE_BYTES: u64 = 16 << 10;
/// While the other log file awaits its flush, the reserve is this fraction of a segment.
const LOG_RESERVE_DIVISOR: u64 = 2;

/// A [`Storage`] in one directory, which only one process may use at a time.
///
/// If the disk and both log files are full, further writes stay in memory and their syncs wait.
/// [`Storage::get_free_bytes`] is 0 before that happens, and until [`Storage::write_log`] has
/// logged them.
pub struct DiskStorage {
    tree: Arc<TreeReader>,
    /// Whether flushing the current segment may release disk space.
    has_buffered_deletions: bool,
    has_copied_segment: Cell<bool>,
    log: LogWriter,
    has_log_reserve: bool,
    /// Whether the last `write_log` had no disk space for its records.
    is_log_blocked: bool,
    /// The newest sync that was requested while the log was blocked.
    deferred_sync: Option<SyncId>,
    segment_bytes: u64,
    syncer: Arc<Syncer>,
    maintenance: Arc<Maintenance>,
    threads: Vec<JoinHandle<()>>,
    _directory_lock: fs::File,
}

impl DiskStorage {
    /// Opens the store in `directory`, or creates one there.
    ///
    /// `on_synced` receives each completed sync, and any failure of a background thread. It is
    /// called from the store's threads.
    pub fn open(
        directory: &Path,
        settings: StoreSettings,
        on_synced: impl Fn(Result<SyncId>) + Send + Sync + 'static,
    ) -> Result<Self> {
        let directory_lock = lock_directory(directory)?;
        let (tree, files) = if !is_incomplete(directory) && check_format(directory)? {
            write_format(directory)?;
            let tree = Tree::open(directory, &settings)?;
            (tree, LogFiles::open(directory, settings.log_segment_bytes)?)
        } else {
            create_store(directory, &settings)?
        };
        let files = Arc::new(files);
        let (log, sealed_segment) = recover_log(files.clone(), tree.read_checkpoint()?)?;
        let syncer = Arc::new(Syncer::new(
            files.clone(),
            log.get_position(),
            Box::new(on_synced),
        ));
        let space = SpaceMonitor::new(directory, settings.clone());
        space.measure_usage(&tree)?;
        let maintenance = Arc::new(Maintenance::new(&tree, space, files, syncer.clone()));
        if let Some(segment) = sealed_segment {
            maintenance.start_flush(segment);
        }
        let has_buffered_deletions = log.buffer.sort_records().any(|(_, value)| value.is_none());
        let mut storage = Self {
            tree: tree.reader.clone(),
            has_buffered_deletions,
            has_copied_segment: Cell::new(false),
            log,
            has_log_reserve: false,
            is_log_blocked: false,
            deferred_sync: None,
            segment_bytes: settings.log_segment_bytes,
            syncer: syncer.clone(),
            maintenance: maintenance.clone(),
            threads: Vec::new(),
            _directory_lock: directory_lock,
        };
        storage.update_log_reserve()?;
        storage.spawn_thread("store-sync", move || syncer.run_thread())?;
        storage.spawn_thread("store-flush", move || maintenance.run_thread(tree))?;
        Ok(storage)
    }

    /// Returns whether the in-memory index covers all outcomes. It is built after the store opens,
    /// and limited to `index_bytes`.
    pub fn is_fully_indexed(&self) -> bool {
        self.tree.is_fully_indexed()
    }

    /// Returns whether a segment of a large outcome was read or written since the previous call.
    pub fn take_segment_activity(&self) -> bool {
        self.has_copied_segment.take()
    }

    pub fn get_usage(&self) -> DiskUsage {
        let mut usage = self.maintenance.space.get_usage();
        if !self.has_log_reserve {
            usage.free_bytes = 0;
        }
        usage
    }

    fn spawn_thread(&mut self, name: &str, body: impl FnOnce() + Send + 'static) -> Result<()> {
        let thread = thread::Builder::new()
            .name(name.to_owned())
            .spawn(body)
            .map_err(|error| StorageError::Io(format!("cannot start thread {name}: {error}")))?;
        self.threads.push(thread);
        Ok(())
    }

    fn record_access(&self, table: Table) {
        if table == Table::Segments {
            self.has_copied_segment.set(true);
        }
    }

    fn write_entry(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let key = encode_key(table, key);
        // Earlier records that fit in the file must not share a frame with one that does not.
        if !self.log.reserve_record(&key, value)? && self.log.reserve_bytes(0)? {
            self.log.write_records(self.syncer.get_synced_position())?;
            if !self.maintenance.is_flushing() {
                self.finish_segment()?;
            }
        }
        self.has_buffered_deletions |= value.is_none() && table != Table::Claims;
        self.log.append_record(&key, value);
        self.update_log_reserve()
    }

    fn finish_segment(&mut self) -> Result<()> {
        self.has_buffered_deletions = false;
        let segment = self.log.finish_segment(self.syncer.get_synced_position())?;
        self.maintenance.start_flush(segment);
        Ok(())
    }

    /// Allocates log space for running executions. Unlike the floor, no other program can take it.
    fn update_log_reserve(&mut self) -> Result<()> {
        let mut reserve_bytes = MIN_LOG_RESERVE_BYTES;
        if self.maintenance.is_flushing() {
            reserve_bytes = reserve_bytes.max(self.segment_bytes / LOG_RESERVE_DIVISOR);
        }
        self.has_log_reserve = !self.is_log_blocked && self.log.reserve_bytes(reserve_bytes)?;
        Ok(())
    }
}

impl Storage for DiskStorage {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>> {
        self.record_access(table);
        let key = encode_key(table, key);
        let mut record = self.log.buffer.find_record(&key);
        if record.is_none() && self.maintenance.is_flushing() {
            record = self.log.previous_buffer.find_record(&key);
        }
        match record {
            Some((_, value)) => Ok(value.map(Bytes::copy_from_slice)),
            None => self.tree.get(&key),
        }
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<()> {
        self.record_access(table);
        self.write_entry(table, key, Some(value))
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<()> {
        self.write_entry(table, key, None)
    }

    fn scan(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        visit: &mut ScanVisitor<'_>,
    ) -> Result<()> {
        if start >= end {
            return Ok(());
        }
        // A bound may be longer than any key.
        let [start, end] = [start, end].map(|bound| [&[get_prefix(table)], bound].concat());
        // Applying the previous buffer after its flush changes nothing.
        let entries = self.tree.scan_range(&start..&end);
        let entries = self.log.previous_buffer.apply_writes(&start..&end, entries);
        for entry in self.log.buffer.apply_writes(&start..&end, entries) {
            let (key, value) = entry?;
            if visit(&key[1..], &value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn write_log(&mut self) -> Result<()> {
        self.is_log_blocked = !self.log.reserve_bytes(0)?;
        if self.is_log_blocked {
            return Ok(());
        }
        self.update_log_reserve()?;
        let synced_position = self.syncer.get_synced_position();
        let previous_length = self.log.get_position().offset;
        self.log.write_records(synced_position)?;
        if let Some(id) = self.deferred_sync.take() {
            self.request_sync(id);
        }
        let segment_length = self.log.get_position().offset;
        let urgent_length = self.segment_bytes / URGENT_SEGMENT_DIVISOR;
        if (previous_length..segment_length).contains(&urgent_length) || self.is_write_backlogged()
        {
            self.maintenance.update_urgency();
        }
        // A full store takes no new work, so its segment would never fill.
        let must_reclaim = self.has_buffered_deletions && self.get_free_bytes() == 0;
        if !self.log.is_segment_full() && !must_reclaim {
            return Ok(());
        }
        if !self.maintenance.is_flushing() {
            self.finish_segment()?;
        } else if segment_length >= MAX_SEGMENT_GROWTH * self.segment_bytes {
            self.maintenance.pause_syncs_until_flushed();
        }
        Ok(())
    }

    fn request_sync(&mut self, id: SyncId) {
        if self.is_log_blocked {
            self.deferred_sync = Some(id);
            return;
        }
        let position = self.log.get_position();
        self.syncer.request_sync(SyncRequest { id, position });
    }

    fn is_write_backlogged(&self) -> bool {
        self.log.is_segment_full() && self.maintenance.is_flushing()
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

fn create_store(directory: &Path, settings: &StoreSettings) -> Result<(Tree, LogFiles)> {
    if Tree::exists(directory) {
        if !is_incomplete(directory) {
            return Err(build_corruption_error(
                directory,
                "the format file is missing",
            ));
        }
        Tree::remove_directory(directory).with_path(directory)?;
    }
    start_creation(directory)?;
    let files = LogFiles::create(directory, settings.log_segment_bytes)?;
    let mut tree = Tree::open_or_create(directory, settings)?;
    let checkpoint = Checkpoint {
        next_segment: 1,
        salt: rand::random(),
    };
    tree.flush_records(std::iter::empty(), checkpoint)?;
    finish_creation(directory)?;
    Ok((tree, files))
}
