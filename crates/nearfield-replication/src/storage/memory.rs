//! An in-memory [`Storage`] that models lost writes, for tests, simulation and model checking.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{Key, Shard};

use super::{MemoryImporter, MemorySnapshot, ScanVisitor, Storage, StorageError, SyncId, Table};
use crate::{DiscardRules, StoredResult};

/// Restores the value that one unsynced write replaced.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct UndoRecord {
    table: Table,
    key: Bytes,
    previous_value: Option<Bytes>,
}

/// A simulated disk. Syncs complete only when the caller says so. A clone is a disk snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryStorage {
    tables: [BTreeMap<Bytes, Bytes>; Table::ALL.len()],
    /// One record per unsynced write, oldest first.
    undo_log: VecDeque<UndoRecord>,
    /// Each requested sync, with the length of the prefix of `undo_log` that it covers.
    pending_syncs: VecDeque<(SyncId, usize)>,
    is_full: bool,
    reserve_bytes: Option<u64>,
    is_backlogged: bool,
    is_compaction_backlogged: bool,
    are_reads_pending: bool,
    discarded_counter: u64,
    /// The shards that have lost a result, until that is discarded.
    damaged_shards: BTreeSet<Shard>,
    /// Those that leave `damaged_shards` once every write is synced.
    discarded_shards: BTreeSet<Shard>,
    /// This key of [`Table::Segments`] does not count as prefetched.
    pending_segment: Option<Bytes>,
}

impl MemoryStorage {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the newest sync that has been requested and not completed.
    pub fn get_pending_sync(&self) -> Option<SyncId> {
        self.pending_syncs.back().map(|(id, _)| *id)
    }

    /// Completes every sync up to `id`. The caller then passes `id` to the engine.
    pub fn complete_sync(&mut self, id: SyncId) {
        let mut synced_count = 0;
        while let Some((_, count)) = self.pending_syncs.pop_front_if(|sync| sync.0 <= id) {
            synced_count = count;
        }
        self.undo_log.drain(..synced_count);
        for (_, count) in &mut self.pending_syncs {
            *count -= synced_count;
        }
        if self.undo_log.is_empty() {
            self.damaged_shards =
                &self.damaged_shards - &std::mem::take(&mut self.discarded_shards);
        }
    }

    /// Simulates the death of the process: only the sync in progress reaches the disk.
    pub fn crash_process(&mut self) {
        let surviving_count = self.pending_syncs.front().map_or(0, |(_, count)| *count);
        self.truncate_unsynced_writes(surviving_count);
    }

    /// Simulates a power loss, which at most the first `surviving_count` unsynced writes survive.
    pub fn lose_power(&mut self, surviving_count: usize) {
        self.truncate_unsynced_writes(surviving_count.min(self.undo_log.len()));
        self.undo_log.clear();
    }

    pub fn get_unsynced_count(&self) -> usize {
        self.undo_log.len()
    }

    pub fn get_entry_count(&self, table: Table) -> usize {
        self.tables[table as usize].len()
    }

    /// Returns the number of identities with an entry in `Outcomes` or `Results`.
    pub fn count_outcomes(&self) -> usize {
        let keys = [Table::Outcomes, Table::Results]
            .into_iter()
            .flat_map(|table| self.tables[table as usize].keys());
        BTreeSet::from_iter(keys.map(|key| key.first_chunk::<32>())).len()
    }

    /// Returns whether `key` has an entry in `Outcomes` or `Results`.
    pub fn has_outcome(&self, key: Key) -> bool {
        self.tables[Table::Outcomes as usize].contains_key(&key.0[..])
            || self.iter_results(&key.0).next().is_some()
    }

    /// Makes the results of `key` unreadable, as if the scrub had just found that. Returns whether there
    /// were any.
    pub fn damage_results(&mut self, key: Key) -> bool {
        let keys = Vec::from_iter(self.iter_results(&key.0).map(|(key, _)| key.clone()));
        for entry_key in &keys {
            self.tables[Table::Results as usize].remove(entry_key);
            self.damaged_shards.insert(key.get_shard());
            self.discarded_shards.remove(&key.get_shard());
        }
        !keys.is_empty()
    }

    /// Makes the stored segment with `index` the only one that does not count as prefetched.
    pub fn set_pending_segment(&mut self, index: Option<usize>) {
        let mut keys = self.tables[Table::Segments as usize].keys();
        self.pending_segment = index.and_then(|index| keys.nth(index).cloned());
    }

    /// Sets whether the disk reports that it has reached its free-space floor.
    pub fn set_full(&mut self, is_full: bool) {
        self.is_full = is_full;
    }

    /// Sets the value of [`Storage::get_reserve_bytes`].
    pub fn set_reserve_bytes(&mut self, reserve_bytes: u64) {
        self.reserve_bytes = Some(reserve_bytes);
    }

    /// Sets the value of [`Storage::is_write_backlogged`].
    pub fn set_backlogged(&mut self, is_backlogged: bool) {
        self.is_backlogged = is_backlogged;
    }

    /// Sets the value of [`Storage::is_compaction_backlogged`].
    pub fn set_compaction_backlogged(&mut self, is_backlogged: bool) {
        self.is_compaction_backlogged = is_backlogged;
    }

    /// While `are_reads_pending` is set, no stored entry counts as prefetched.
    pub fn set_reads_pending(&mut self, are_reads_pending: bool) {
        self.are_reads_pending = are_reads_pending;
    }

    fn iter_results(&self, key: &[u8]) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.tables[Table::Results as usize]
            .range::<[u8], _>((Bound::Included(key), Bound::Unbounded))
            .take_while(move |(entry_key, _)| entry_key.starts_with(key))
    }

    fn truncate_unsynced_writes(&mut self, surviving_count: usize) {
        for record in self.undo_log.drain(surviving_count..).rev() {
            let table = &mut self.tables[record.table as usize];
            match record.previous_value {
                Some(value) => table.insert(record.key, value),
                None => table.remove(&record.key),
            };
        }
        self.pending_syncs.clear();
        self.discarded_counter = 0;
        self.discarded_shards.clear();
    }

    fn write_entry(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        let key = Bytes::copy_from_slice(key);
        let entries = &mut self.tables[table as usize];
        let previous_value = match value {
            Some(value) => entries.insert(key.clone(), Bytes::copy_from_slice(value)),
            None => entries.remove(&key),
        };
        self.undo_log.push_back(UndoRecord {
            table,
            key,
            previous_value,
        });
    }
}

impl Storage for MemoryStorage {
    type Snapshot = MemorySnapshot;
    type Importer = MemoryImporter;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        Ok(self.tables[table as usize].get(key).cloned())
    }

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError> {
        self.write_entry(table, key, Some(value));
        Ok(())
    }

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError> {
        self.write_entry(table, key, None);
        Ok(())
    }

    fn scan(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        visit: &mut ScanVisitor<'_>,
    ) -> Result<(), StorageError> {
        let _ = self.tables[table as usize]
            .range::<[u8], _>((Bound::Included(start), Bound::Unbounded))
            .take_while(|(key, _)| key.as_ref() < end)
            .try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }

    fn prefetch(&mut self, table: Table, key: &[u8]) -> bool {
        if table == Table::Segments && self.pending_segment.as_deref() == Some(key) {
            return false;
        }
        !self.are_reads_pending
            || match table {
                Table::Results => self.iter_results(key).next().is_none(),
                _ => !self.tables[table as usize].contains_key(key),
            }
    }

    fn prefetch_range(&mut self, _: Table, _: &[u8], _: &[u8], _: usize) -> bool {
        !self.are_reads_pending
    }

    fn write_log(&mut self) -> Result<(), StorageError> {
        Ok(())
    }

    fn request_sync(&mut self, id: SyncId) {
        self.pending_syncs.push_back((id, self.undo_log.len()));
    }

    fn is_write_backlogged(&self) -> bool {
        self.is_backlogged
    }

    fn is_compaction_backlogged(&self) -> bool {
        self.is_compaction_backlogged
    }

    fn get_free_bytes(&self) -> u64 {
        if self.is_full { 0 } else { u64::MAX }
    }

    fn get_reserve_bytes(&self) -> u64 {
        self.reserve_bytes.unwrap_or(u64::MAX)
    }

    fn read_results(&self, key: Key) -> Result<Vec<StoredResult>, StorageError> {
        let build_error = || StorageError::Corrupt("a value in Results does not decode".into());
        (self.iter_results(&key.0))
            .map(|(key, value)| StoredResult::decode_entry(key, value).ok_or_else(build_error))
            .collect()
    }

    fn may_have_results(&self) -> bool {
        self.get_entry_count(Table::Results) > 0
    }

    fn set_discard_rules(&mut self, rules: &DiscardRules) {
        let shards = match rules.can_end_results() {
            true => Vec::from_iter(Some(0..SHARD_COUNT as Shard)),
            false => Vec::from_iter(rules.unused_shards.iter().cloned()),
        };
        let entries = shards.into_iter().flat_map(|shards| {
            let [start, end] =
                [shards.start, shards.end].map(|shard| Bytes::from(shard.to_be_bytes().to_vec()));
            self.tables[Table::Results as usize].range(start..end)
        });
        let results: Vec<_> = entries
            .filter_map(|(key, value)| StoredResult::decode_entry(key, value))
            .filter(|result| rules.is_discarded(result))
            .collect();
        for result in results {
            let counter = result.record.header.ballot.counter;
            self.discarded_counter = self.discarded_counter.max(counter);
            self.write_entry(Table::Results, &result.encode_entry_key(), None);
        }
    }

    fn get_discarded_counter(&self) -> u64 {
        self.discarded_counter
    }

    fn list_damaged_shards(&self) -> Vec<Range<Shard>> {
        Vec::from_iter(self.damaged_shards.iter().map(|shard| *shard..shard + 1))
    }

    fn discard_damage(&mut self, shards: Range<Shard>) {
        (self.discarded_shards).extend(self.damaged_shards.range(shards));
    }

    fn pin_results(&mut self) -> MemorySnapshot {
        MemorySnapshot(Arc::new(self.tables[Table::Results as usize].clone()))
    }

    fn create_importer(&self) -> MemoryImporter {
        MemoryImporter::default()
    }

    fn commit_import(&mut self, entries: Vec<(Bytes, Bytes)>) -> Result<(), StorageError> {
        for (key, value) in entries {
            let is_original = |(key, value): (&Bytes, &Bytes)| {
                StoredResult::decode_entry(key, value).is_some_and(|result| !result.is_repeated)
            };
            // The last byte of a key only distinguishes the copies with one ballot.
            if !is_original((&key, &value))
                || !self.iter_results(&key[..key.len() - 1]).any(is_original)
            {
                self.write_entry(Table::Results, &key, Some(&value));
            }
        }
        Ok(())
    }
}
