//! The layout of a replica's data in [`Storage`], and the tracking of its syncs.

mod change_log;
mod identity;
mod indexes;
mod jobs;
mod migration;
mod outcome_position;
mod outcomes;
mod recent_writes;
mod results;
mod salvage;
mod segments;
mod shard_history;
mod stored_map;

use std::ops::ControlFlow;

use identity::DiskHeader;
pub use identity::{OpenError, read_disk_label, read_left_generation};
pub(crate) use jobs::RetainedOutcome;
use outcome_position::MapPositions;
pub use outcome_position::read_outcome_position;
pub(crate) use outcomes::{get_first_key, get_next_key};
use recent_writes::RecentWrites;
pub use salvage::{is_salvaged, repair_salvaged_outcomes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shard_history::ShardHistory;
pub use stored_map::read_stored_map;

use crate::{DiscardRules, JobEvent, KeyMap, Storage, StorageError, SyncId, Table};

pub(crate) type StorageResult<T = ()> = Result<T, StorageError>;

/// The first byte of each key in [`Table::Metadata`].
#[derive(Clone, Copy)]
pub(crate) enum MetadataTag {
    FormatVersion = 0,
    DiskHeader = 1,
    ChangeLogCheckpoint = 2,
    /// Followed by a node: how far this disk has copied that node's change log.
    Cursors = 3,
    /// Followed by a node: the lineage of the log into which the cursors last advanced.
    PeerLineage = 41,
    /// The imports and losses that the change log has no keys for.
    ShardHistory = 40,
    /// Followed by a segment key prefix: segments that no record may refer to.
    UnreferencedBody = 4,
    /// Followed by a map version and a chunk index: a record of the cluster map.
    ClusterMap = 16,
    /// The position of a map that was later than the stored one when an outcome of it arrived.
    OutcomePosition = 33,
    /// Followed by a gap: its latest report, until the replica has closed it.
    GapReport = 5,
    /// Followed by a generation: the shards in which that incarnation has polled since it joined.
    PolledShards = 6,
    /// How far a sweep has applied the retentions and deletions of the map.
    Sweep = 7,
    /// Present if this store replaces a corrupt one.
    Salvaged = 17,
    /// The latest incarnation that has exited after a drain, as its generation.
    LeftGeneration = 23,
    /// The latest committed value that the node has received.
    AgeCounter = 32,
    /// Present unless the disk must refetch outcomes. Release 0.6.0 also stored longer keys.
    Expirations = 12,
    /// This and the next two are only [migrated](crate::migration).
    LatestExpiry = 13,
    LastWriteTime = 31,
    ProvisionalOutcomes = 14,
    /// Present once the jobs of releases 0.5.0 and 0.6.0 are converted.
    JobsImported = 30,
}

#[derive(Clone, Debug)]
pub(crate) struct Database<S> {
    pub storage: S,
    header: DiskHeader,
    /// The sequence number of the next change log entry.
    next_sequence: u64,
    pub recent_writes: RecentWrites,
    shard_history: ShardHistory,
    pub map_positions: MapPositions,
    /// Reads ignore the results that have ended under these rules.
    pub discard_rules: DiscardRules,
    /// A copy of the index of pending jobs, by the keys of their registers.
    pending_jobs: KeyMap<Option<RetainedOutcome>>,
    /// The changes of the pending jobs that the engine has yet to report.
    pub job_events: Vec<JobEvent>,
    /// Reused for encoding values, and empty between calls.
    buffer: Vec<u8>,
    /// Whether there are writes that no requested sync covers.
    pub has_uncovered_writes: bool,
    needs_sync: bool,
    requested_sync: SyncId,
    completed_sync: SyncId,
}

impl<S: Storage> Database<S> {
    pub fn read<T: DeserializeOwned>(&self, table: Table, key: &[u8]) -> StorageResult<Option<T>> {
        read_value(&self.storage, table, key)
    }

    /// Decodes up to `limit` entries with `start <= key < end`, whose keys are `N` bytes long.
    pub fn read_range<const N: usize, T: DeserializeOwned>(
        &self,
        table: Table,
        start: &[u8],
        end: &[u8],
        limit: usize,
    ) -> StorageResult<Vec<([u8; N], T)>> {
        let mut entries = Vec::new();
        if start < end {
            self.storage.scan(table, start, end, &mut |key, value| {
                let key = key.try_into().map_err(|_| {
                    StorageError::Corrupt(format!("a key in {table:?} is not {N} bytes long"))
                });
                entries.push(key.and_then(|key| Ok((key, decode_value(table, value)?))));
                if entries.len() < limit {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            })?;
        }
        entries.into_iter().collect()
    }

    pub fn write(&mut self, table: Table, key: &[u8], value: &impl Serialize) -> StorageResult {
        postcard::to_io(value, &mut self.buffer)
            .expect("stored types have sequences of known length");
        self.record_write();
        let result = self.storage.put(table, key, &self.buffer);
        self.buffer.clear();
        result
    }

    pub fn delete(&mut self, table: Table, key: &[u8]) -> StorageResult {
        self.record_write();
        self.storage.delete(table, key)
    }

    fn record_write(&mut self) {
        self.has_uncovered_writes = true;
    }

    pub fn is_full(&self) -> bool {
        self.storage.get_free_bytes() == 0
    }

    /// Makes the next flush sync all writes so far, and returns that sync.
    pub fn schedule_sync(&mut self) -> SyncId {
        self.needs_sync = true;
        self.get_next_sync()
    }

    /// Returns the sync that will cover the writes since the last flush.
    pub fn get_next_sync(&self) -> SyncId {
        SyncId(self.requested_sync.0 + 1)
    }

    /// Returns the first sync that covers all writes so far.
    pub fn get_covering_sync(&self) -> SyncId {
        SyncId(self.requested_sync.0 + u64::from(self.has_uncovered_writes))
    }

    /// Makes the next flush request the sync `id`, unless an earlier one has.
    pub fn require_sync(&mut self, id: SyncId) {
        self.needs_sync |= id > self.requested_sync;
    }

    pub fn is_synced(&self, id: SyncId) -> bool {
        id <= self.completed_sync
    }

    /// Returns whether the sync `id` was requested by an earlier flush, and has not completed.
    pub fn is_syncing(&self, id: SyncId) -> bool {
        id <= self.requested_sync && !self.is_synced(id)
    }

    pub fn complete_sync(&mut self, id: SyncId) {
        self.completed_sync = self.completed_sync.max(id);
    }

    pub fn rotate_recent_writes(&mut self) {
        self.recent_writes.rotate_if_synced(self.completed_sync);
    }

    /// Writes the log, and requests the sync that was scheduled since the last flush.
    pub fn flush(&mut self) -> StorageResult {
        self.storage.write_log()?;
        if std::mem::take(&mut self.needs_sync) {
            self.has_uncovered_writes = false;
            self.requested_sync.0 += 1;
            self.storage.request_sync(self.requested_sync);
        }
        Ok(())
    }
}

pub(crate) fn read_value<T: DeserializeOwned>(
    storage: &impl Storage,
    table: Table,
    key: &[u8],
) -> StorageResult<Option<T>> {
    storage
        .get(table, key)?
        .map(|value| decode_value(table, &value))
        .transpose()
}

fn decode_value<T: DeserializeOwned>(table: Table, value: &[u8]) -> StorageResult<T> {
    postcard::from_bytes(value).map_err(|error| {
        StorageError::Corrupt(format!("a value in {table:?} does not decode: {error}"))
    })
}
