//! Compares and copies [`Table::Results`](super::Table::Results) in bulk, away from the event loop.

use std::ops::Range;

use bytes::Bytes;
use nearfield_wire::Shard;

use super::StorageError;
use crate::{ResultFacts, SliceSummary, Window};

/// About the most that an exported chunk has of results. It also has 2 KiB for each of their dictionaries.
pub const CHUNK_BYTES: usize = 384 << 10;

impl SliceSummary {
    pub fn add_slice(&mut self, other: &Self) {
        self.result_count += other.result_count;
        self.byte_count += other.byte_count;
        self.digest = self.digest.wrapping_add(other.digest);
    }
}

/// The results that a store had at some time. Every method may wait for the disk.
pub trait ResultSnapshot: Clone + Send + Sync + 'static {
    /// Returns the windows that may have results, in ascending order.
    fn list_windows(&self) -> Result<Vec<Window>, StorageError>;

    /// Returns the slices that have results, ordered by window and then by shard.
    fn list_slices(
        &self,
        shards: Range<Shard>,
        windows: Range<Window>,
    ) -> Result<Vec<SliceSummary>, StorageError>;

    /// Reads the results of `shards` in `window`, as arguments for [`ResultImporter::add_chunk`]. They include
    /// the repeated entries, without which the receiver could not answer for those results alone.
    fn export_chunks(
        &self,
        shards: Range<Shard>,
        window: Window,
    ) -> impl Iterator<Item = Result<Bytes, StorageError>> + Send + use<Self>;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ImportError {
    #[error("a chunk of results is invalid: {0}")]
    InvalidChunk(String),
    #[error("the disk has no space for imported results")]
    OutOfSpace,
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Writes another store's results to this one's disk. Every method may wait for the disk, and after
/// an error the importer must be dropped.
pub trait ResultImporter: Send + 'static {
    /// Durable results that no read finds yet. Dropping the value deletes them.
    type Files: Send + 'static;

    /// Verifies `chunk`, and adds those of its results that the store lacks. It may add recent ones again.
    fn add_chunk(&mut self, chunk: &[u8]) -> Result<(), ImportError>;

    fn finish(self) -> Result<Import<Self::Files>, ImportError>;
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Import<F> {
    pub files: F,
    pub summary: ImportSummary,
}

/// Describes the results that an import adds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ImportSummary {
    pub result_count: u64,
    /// The smallest range that contains their shards.
    pub shards: Range<Shard>,
    pub max_map_version: u64,
}

impl ImportSummary {
    /// Ignores a repeated entry.
    pub fn add_result(&mut self, shard: Shard, facts: &ResultFacts) {
        if facts.is_repeated {
            return;
        }
        if self.result_count == 0 {
            self.shards = shard..shard;
        }
        self.shards = self.shards.start.min(shard)..self.shards.end.max(shard + 1);
        self.result_count += 1;
        self.max_map_version = self.max_map_version.max(facts.map_version);
    }
}
