//! The event loop's side of the store.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::{Bound, ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nearfield_replication::{
    DiscardRules, ResultQuery, ScanVisitor, Storage, StorageError, StoredResult, SyncId, Table,
};
use nearfield_wire::{Key, Shard};

use crate::directory::lock_directory;
use crate::error::Result;
use crate::format::open_or_create_files;
use crate::key::{encode_key, encode_range};
use crate::log::{LogWriter, Syncer, recover_log};
use crate::maintenance::Maintenance;
use crate::prefetch::{Prefetcher, Reader};
use crate::record::Record;
use crate::results::{
    DiskImporter, DiskSnapshot, ImportedFiles, ResultSearch, Results, encode_catalog_key,
    read_catalog,
};
use crate::threads::Threads;
use crate::tree::Entry;
use crate::{DiskUsage, StoreSettings};

/// A segment grows past its size while the previous one is flushed. At this multiple of its size,
/// syncs wait for that flush, which bounds the write buffer without blocking the event loop.
const MAX_SEGMENT_GROWTH: u64 = 4;
/// Writes that nobody syncs are logged once they reach this length, so the next sync stays short.
const MAX_OPEN_FRAME_BYTES: u64 = 256 << 10;
/// A segment with a deletion ends after this long, since only a flushed deletion releases space.
const MAX_DELETION_DELAY: Duration = Duration::from_secs(30);

/// A [`Storage`] in one directory, which only one process may use at a time.
pub struct DiskStorage {
    log: LogWriter,
    /// A copy of [`Table::Metadata`], whose readers do not prefetch.
    metadata: BTreeMap<Vec<u8>, Bytes>,
    /// The time at which the current segment ends, if it has a deletion or an import.
    flush_deadline: Option<Instant>,
    /// Rules that wait for the end of the event batch, whose writes must be durable before they apply.
    new_rules: Option<Arc<DiscardRules>>,
    segment_bytes: u64,
    syncer: Arc<Syncer>,
    maintenance: Arc<Maintenance>,
    prefetcher: Prefetcher,
    threads: Threads,
    _directory_lock: File,
}

impl DiskStorage {
    /// Opens the store in `directory`, or creates one there.
    ///
    /// The store's threads call `on_synced` with each completed sync and with any failure, and
    /// `on_prefetched` after each read that [`Storage::prefetch`] has started.
    pub fn open(
        directory: &Path,
        settings: StoreSettings,
        on_synced: impl Fn(Result<SyncId>) + Send + Sync + 'static,
        on_prefetched: impl Fn() + Send + Sync + 'static,
    ) -> Result<Self> {
        let directory_lock = lock_directory(directory)?;
        let (tree, files) = open_or_create_files(directory, &settings)?;
        let tree = Arc::new(tree);
        let checkpoint = tree.read_checkpoint()?;
        let log = recover_log(&files, checkpoint)?;
        let catalog = read_catalog(&tree, &log)?;
        let results = Arc::new(Results::open(
            directory,
            tree.dictionaries.clone(),
            settings.index_bytes,
            &catalog,
            checkpoint.next_segment,
        )?);
        let needs_flush = log.needs_flush;
        let syncer = Arc::new(Syncer::new(log.end, Box::new(on_synced)));
        let log = LogWriter::new(log, settings.log_segment_bytes, syncer.clone());
        let maintenance = Maintenance::new(
            directory,
            &settings,
            tree.clone(),
            results.clone(),
            syncer.clone(),
        )?;
        let maintenance = Arc::new(maintenance);
        if needs_flush {
            maintenance.start_flush(log.get_previous_segment());
        }
        let has_deletions = log.buffer.sort_records().any(|(_, value)| value.is_none())
            || catalog.values().any(|is_in_log| *is_in_log);
        let mut storage = Self {
            log,
            metadata: BTreeMap::new(),
            flush_deadline: has_deletions.then(compute_flush_deadline),
            new_rules: None,
            segment_bytes: settings.log_segment_bytes,
            syncer: syncer.clone(),
            maintenance: maintenance.clone(),
            prefetcher: Prefetcher::new(Reader { tree, results }, on_prefetched)?,
            threads: Threads::default(),
            _directory_lock: directory_lock,
        };
        let mut metadata = BTreeMap::new();
        storage.scan_stored_entries(Table::Metadata, &[], &[u8::MAX; 65], &mut |key, value| {
            metadata.insert(key.to_vec(), Bytes::copy_from_slice(value));
            ControlFlow::Continue(())
        })?;
        storage.metadata = metadata;
        (storage.threads).spawn("store-sync", move || syncer.run_thread(&files))?;
        maintenance.spawn_threads(&mut storage.threads)?;
        Ok(storage)
    }

    /// Returns whether the filters, which are built after the store opens, are complete.
    pub fn is_fully_indexed(&self) -> bool {
        self.maintenance.tree.filter.is_complete() && self.maintenance.results.has_all_filters()
    }

    /// Returns how often a read has waited for the tree, because nothing had prefetched it.
    pub fn get_blocking_read_count(&self) -> u64 {
        self.prefetcher.get_blocking_read_count()
    }

    /// Copies the results of the write buffers, which takes about a millisecond.
    pub fn prepare_search(&self, query: ResultQuery) -> ResultSearch {
        let (results, segment) = (
            self.maintenance.results.clone(),
            self.log.get_position().segment,
        );
        ResultSearch::new(
            results,
            query,
            segment,
            [&self.log.buffer, &self.log.previous_buffer],
        )
    }

    pub fn get_usage(&self) -> DiskUsage {
        let mut usage = self.maintenance.space.get_usage();
        if self.syncer.is_blocked() || self.syncer.is_stalled() {
            usage.free_bytes = 0;
        }
        usage
    }

    fn write_entry(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        match (table, value) {
            (Table::Metadata, Some(value)) => {
                _ = self
                    .metadata
                    .insert(key.to_vec(), Bytes::copy_from_slice(value))
            }
            (Table::Metadata, None) => _ = self.metadata.remove(key),
            _ => {}
        }
        self.append_record(&encode_key(table, key), value);
        if value.is_none() && table != Table::Claims {
            self.flush_deadline
                .get_or_insert_with(compute_flush_deadline);
        }
    }

    fn append_record(&mut self, key: &[u8], value: Option<&[u8]>) {
        if self.log.would_overflow(key, value) {
            self.finish_segment_unless_flushing();
        }
        self.log.append_record(key, value);
    }

    fn finish_segment_unless_flushing(&mut self) {
        if !self.maintenance.is_flushing() {
            self.flush_deadline = None;
            self.maintenance.start_flush(self.log.finish_segment());
            // Prefetched entries may predate the segment that has just left the write buffers.
            self.prefetcher.clear_cache();
        }
    }

    fn find_record(&self, key: &[u8]) -> Option<Record<'_>> {
        (self.log.buffer.find_record(key)).or_else(|| self.log.previous_buffer.find_record(key))
    }

    fn scan_stored_entries(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        visit: &mut ScanVisitor<'_>,
    ) -> Result<()> {
        let [start, end] = encode_range(table, start, end);
        for entry in self.apply_writes(&start, &end, self.prefetcher.iter_range(&start, &end)) {
            let (key, value) = entry?;
            if visit(&key[1..], &value).is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Returns `entries`, which the tree has in `start..end`, as modified by the buffered writes.
    fn apply_writes<'a>(
        &'a self,
        start: &'a [u8],
        end: &'a [u8],
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> impl Iterator<Item = Result<Entry>> {
        // Applying the previous buffer after its flush changes nothing.
        let entries = self.log.previous_buffer.apply_writes(start..end, entries);
        self.log.buffer.apply_writes(start..end, entries)
    }
}

fn compute_flush_deadline() -> Instant {
    Instant::now() + MAX_DELETION_DELAY
}

impl Storage for DiskStorage {
    type Snapshot = DiskSnapshot;
    type Importer = DiskImporter;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>> {
        if table == Table::Metadata {
            return Ok(self.metadata.get(key).cloned());
        }
        let key = encode_key(table, key);
        match self.find_record(&key) {
            Some((_, value)) => Ok(value.map(Bytes::copy_from_slice)),
            None => Ok(self.prefetcher.read_value(&key)?.bytes),
        }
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
        if start >= end {
            return Ok(());
        }
        if table != Table::Metadata {
            return self.scan_stored_entries(table, start, end, visit);
        }
        let mut entries = self
            .metadata
            .range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
        let _ = entries.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }

    fn prefetch(&mut self, table: Table, key: &[u8]) -> bool {
        let key = encode_key(table, key);
        table == Table::Metadata
            || table != Table::Results && self.find_record(&key).is_some()
            || self.prefetcher.prefetch_value(&key)
    }

    fn prefetch_range(&mut self, table: Table, start: &[u8], end: &[u8], limit: usize) -> bool {
        if start >= end || table == Table::Metadata {
            return true;
        }
        let [start, end] = encode_range(table, start, end);
        self.prefetcher.collect_reads();
        let (entries, cached_end) = self.prefetcher.find_cached_range(&start, &end);
        if cached_end == end {
            return true;
        }
        // A scan reads one entry of the tree ahead of those that it visits.
        let last_key = entries.last().map_or(&start[..], |(key, _)| key);
        let cached_count = (self.apply_writes(&start, last_key, entries.iter().cloned().map(Ok)))
            .take_while(|entry| entry.as_ref().is_ok_and(|(key, _)| **key < *last_key))
            .take(limit)
            .count();
        cached_count == limit || self.prefetcher.extend_range(&start, &end, limit)
    }

    fn write_log(&mut self) -> Result<()> {
        if let Some(rules) = self.new_rules.take() {
            if rules.can_discard_results() {
                self.log.submit_records(None);
            }
            self.maintenance.add_rules(self.log.get_position(), rules);
        }
        // A full store takes no new work, so it cannot wait for space.
        let must_reclaim = (self.flush_deadline)
            .is_some_and(|time| self.get_free_bytes() == 0 || time <= Instant::now());
        let is_awaited = self
            .maintenance
            .results
            .is_segment_awaited(self.log.get_position().segment);
        if self.log.is_segment_full() || must_reclaim || is_awaited {
            self.finish_segment_unless_flushing();
        }
        if self.log.get_segment_length() >= MAX_SEGMENT_GROWTH * self.segment_bytes {
            self.maintenance.pause_syncs_until_flushed();
        }
        if self.log.get_open_frame_length() >= MAX_OPEN_FRAME_BYTES {
            self.log.submit_records(None);
        }
        Ok(())
    }

    fn request_sync(&mut self, id: SyncId) {
        self.log.submit_records(Some(id));
    }

    fn is_write_backlogged(&self) -> bool {
        self.log.is_segment_full() && self.maintenance.is_flushing()
    }

    fn is_compaction_backlogged(&self) -> bool {
        self.maintenance.tree.control.is_urgent()
    }

    fn flush_deletions(&mut self) {
        self.flush_deadline = self.flush_deadline.map(|_| Instant::now());
    }

    fn get_free_bytes(&self) -> u64 {
        self.get_usage().free_bytes
    }

    fn get_reserve_bytes(&self) -> u64 {
        if self.syncer.is_stalled() {
            return 0;
        }
        let log_bytes = self.log.get_unused_bytes(!self.maintenance.is_flushing());
        self.maintenance.space.get_available_bytes() + log_bytes
    }

    fn read_results(&self, key: Key) -> Result<Vec<StoredResult>> {
        let key = encode_key(Table::Results, &key.0);
        let mut results = self.prefetcher.read_value(&key)?.results;
        for buffer in [&self.log.buffer, &self.log.previous_buffer] {
            for (key, value) in buffer.iter_results(&key) {
                let result = value.and_then(|value| StoredResult::decode_entry(&key[1..], value));
                results.push(result.ok_or_else(|| {
                    StorageError::Corrupt("the log has an invalid result".into())
                })?);
            }
        }
        Ok(results)
    }

    fn may_have_results(&self) -> bool {
        self.log.buffer.has_results()
            || self.log.previous_buffer.has_results()
            || self.maintenance.results.has_files()
    }

    fn set_discard_rules(&mut self, rules: &DiscardRules) {
        let rules = Arc::new(rules.clone());
        self.new_rules = Some(rules.clone());
        if self.maintenance.results.set_rules(rules) {
            // Memory must not show results that the previous rules have removed from the disk. No
            // merge takes a flush's files before that flush has ended.
            if !self.maintenance.is_flushing() {
                self.log.clear_previous_buffer();
            }
            self.prefetcher.clear_cache();
        }
    }

    fn get_discarded_counter(&self) -> u64 {
        self.maintenance.results.get_discarded_counter()
    }

    fn list_damaged_shards(&self) -> Vec<Range<Shard>> {
        self.maintenance.results.damage.list_shards()
    }

    fn discard_damage(&mut self, shards: Range<Shard>) {
        self.log.submit_records(None);
        (self.maintenance.results.damage).release_shards(shards, self.log.get_position());
    }

    fn has_conversion_space(&self) -> bool {
        // The tree rewrites a value file once a quarter of it is garbage.
        self.get_free_bytes() > self.maintenance.space.get_tree_bytes() / 4
    }

    fn pin_results(&mut self) -> DiskSnapshot {
        let next_segment =
            self.log.get_position().segment + u64::from(self.log.buffer.has_results());
        DiskSnapshot::new(self.maintenance.results.clone(), next_segment)
    }

    fn create_importer(&self) -> DiskImporter {
        DiskImporter::new(
            self.maintenance.results.clone(),
            self.maintenance.space.clone(),
        )
    }

    fn commit_import(&mut self, ImportedFiles(files): ImportedFiles) -> Result<()> {
        // The flush that has their entries must find the files.
        self.maintenance.results.publish_files(&files);
        self.prefetcher.clear_cache();
        for new in &files {
            new.file.mark_cataloged();
            self.append_record(&encode_catalog_key(new.file.get_id()), Some(&[]));
            // No merge takes the file until that flush.
            self.flush_deadline
                .get_or_insert_with(compute_flush_deadline);
        }
        Ok(())
    }
}

/// Writes nothing, so that every start takes the same path as a start after a crash.
impl Drop for DiskStorage {
    fn drop(&mut self) {
        self.syncer.stop();
        self.maintenance.stop();
    }
}
