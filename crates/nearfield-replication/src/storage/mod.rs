//! The interface between a replica and its disk.

mod bulk;
mod memory;
mod memory_bulk;

use std::ops::{ControlFlow, Range};

pub use bulk::{
    CHUNK_BYTES, Import, ImportError, ImportSummary, ResultImporter, ResultSnapshot, ShardDigests,
};
use bytes::Bytes;
pub use memory::MemoryStorage;
pub use memory_bulk::{MemoryImporter, MemorySnapshot};
use nearfield_wire::{Key, Shard};

use crate::{DiscardRules, StoredResult};

/// An independent ordered key space. Keys are 1 to 64 bytes long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Table {
    /// The outcomes that do not belong in `Results`, at most one per identity, under a random key.
    /// Each new request reads one absent key. No value exceeds 128 KiB.
    Outcomes,
    /// Large results and submitted requests, in values of about 64 KiB under consecutive keys,
    /// and the headers of replaced resets.
    Segments,
    /// The order in which outcomes were written, for catch-up. Keys ascend within each shard. It is
    /// only scanned.
    Changes,
    /// Claims in progress: small values, most of which are deleted within a second. It is never read
    /// by key, and is scanned once at startup.
    Claims,
    /// A few thousand small entries at most, rarely written.
    Metadata,
    /// The entries of `Outcomes` that have a retention period, ordered by expiry time, and then those that are failures.
    /// It is only scanned.
    Expiry,
    /// Small results, as [`StoredResult`] describes them. It is by far the largest table. An entry is
    /// never overwritten or deleted: only [`DiscardRules`] remove it. It is read by
    /// [`Storage::read_results`] and scanned, and `prefetch` takes an identity's key.
    Results,
}

impl Table {
    /// Every table, in the order of `table as usize`.
    pub const ALL: [Table; 7] = [
        Table::Outcomes,
        Table::Segments,
        Table::Changes,
        Table::Claims,
        Table::Metadata,
        Table::Expiry,
        Table::Results,
    ];
}

/// Identifies one call of [`Storage::request_sync`]. Later calls have greater values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SyncId(pub u64);

/// A storage failure. Each one is fatal for the incarnation: it stops answering and restarts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum StorageError {
    /// Stored bytes failed a checksum or could not be decoded. The next incarnation starts with
    /// a store that has only the outcomes that were still readable.
    #[error("storage is corrupt: {0}")]
    Corrupt(String),
    /// The operating system refused a read, write or sync.
    #[error("storage I/O failed: {0}")]
    Io(String),
}

/// Receives the key and value of each scanned entry, and decides whether the scan continues.
pub type ScanVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// An ordered byte key-value store, called from the event loop.
///
/// Reads observe all earlier writes at once. After a crash or a power loss, the store holds a
/// **prefix** of all writes in call order, across tables. That prefix includes every write before
/// the last completed [`request_sync`](Storage::request_sync). A full disk delays syncs.
///
/// No call waits for a disk, except a `get` or `scan` of entries that were not prefetched.
pub trait Storage {
    type Snapshot: ResultSnapshot;
    type Importer: ResultImporter;

    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, StorageError>;

    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) -> Result<(), StorageError>;

    fn delete(&mut self, table: Table, key: &[u8]) -> Result<(), StorageError>;

    /// Visits the entries with `start <= key < end` in ascending order, until `visit` breaks.
    fn scan(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        visit: &mut ScanVisitor<'_>,
    ) -> Result<(), StorageError>;

    fn has_entries(&self, table: Table) -> Result<bool, StorageError> {
        let mut has_entries = false;
        self.scan(table, &[], &[u8::MAX; 65], &mut |_, _| {
            has_entries = true;
            ControlFlow::Break(())
        })?;
        Ok(has_entries)
    }

    /// Returns whether a `get` of `key` would be answered from memory. If not, the store loads it,
    /// and the driver then runs an event batch, in which the caller asks again.
    fn prefetch(&mut self, _table: Table, _key: &[u8]) -> bool {
        true
    }

    /// Does what [`prefetch`](Storage::prefetch) does, for the first `limit` entries of a `scan`.
    fn prefetch_range(&mut self, _table: Table, _start: &[u8], _end: &[u8], _limit: usize) -> bool {
        true
    }

    /// Lets the store start logging and flushing earlier writes, and promises nothing about them.
    /// It is called once per event batch, and so at least once a second.
    fn write_log(&mut self) -> Result<(), StorageError>;

    /// Starts syncing all writes so far, without blocking.
    /// The driver reports completion by passing `id` to `Engine::handle_sync_completed`.
    /// Requests may overlap and be coalesced: completing `id` completes every earlier request.
    fn request_sync(&mut self, id: SyncId);

    /// Returns the bytes that may still be written before the store's free-space floor, or 0 when
    /// the disk counts as full. It is called per request, so it must not make a system call. Writes
    /// must still succeed below the floor, which is the reserve for executions already granted.
    fn get_free_bytes(&self) -> u64;

    /// Estimates the bytes that a full store can still write before its syncs wait for space.
    fn get_reserve_bytes(&self) -> u64 {
        u64::MAX
    }

    /// Returns whether writes arrive faster than the store can absorb them, so that further bulk
    /// writes would soon delay syncs.
    fn is_write_backlogged(&self) -> bool {
        false
    }

    /// Returns whether compactions are so far behind that the flushes which may still precede them
    /// must be left to requests.
    fn is_compaction_backlogged(&self) -> bool {
        false
    }

    /// Asks the store to return the space of earlier deletions now.
    fn flush_deletions(&mut self) {}

    /// Returns the entries of `key` in [`Table::Results`], in any order and possibly with duplicates.
    fn read_results(&self, key: Key) -> Result<Vec<StoredResult>, StorageError>;

    /// Returns false only if [`Table::Results`] is empty. It reads only memory.
    fn may_have_results(&self) -> bool;

    /// Lets the store discard the results that `rules` select, once all earlier writes are durable.
    /// It may keep them for any time. Earlier rules no longer apply when this returns.
    fn set_discard_rules(&mut self, rules: &DiscardRules);

    /// Returns at least the highest ballot counter of the results that this process has discarded.
    fn get_discarded_counter(&self) -> u64;

    /// Returns whether the store has space to move results from `Outcomes` to `Results`. Their
    /// earlier copies return their space only later.
    fn has_conversion_space(&self) -> bool {
        self.get_free_bytes() > 0
    }

    /// Returns a snapshot with every result that the store has now, unless the rules discard it. It
    /// may also have later ones. It costs nothing until its first use, and then keeps their files.
    fn pin_results(&mut self) -> Self::Snapshot;

    fn create_importer(&self) -> Self::Importer;

    /// Adds the results in `files`. That counts as one write, or as several consecutive ones.
    fn commit_import(&mut self, files: ImportFiles<Self>) -> Result<(), StorageError>;

    /// Lists the shards in which a read, an export or the scrub has skipped a damaged result. The store
    /// adds a shard before such a read returns. It is called for each vote, so it reads only memory.
    fn list_damaged_shards(&self) -> Vec<Range<Shard>> {
        Vec::new()
    }

    /// Lets the store drop the damaged results of `shards`, once all earlier writes are durable. It then
    /// stops listing those shards, whose digests now omit these results. Nothing else ends a listing.
    fn discard_damage(&mut self, _shards: Range<Shard>) {}
}

pub type ImportFiles<S> = <<S as Storage>::Importer as ResultImporter>::Files;
