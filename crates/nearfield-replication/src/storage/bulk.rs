//! Compares and copies [`Table::Results`](super::Table::Results) in bulk, away from the event loop.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use nearfield_wire::{Key, Shard};
use serde::{Deserialize, Serialize};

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

/// The sum of [`SliceSummary::digest`] for each shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardDigests(BTreeMap<Shard, u64>);

impl ShardDigests {
    pub(crate) fn add_digest(&mut self, shard: Shard, digest: u64) {
        let sum = self.0.entry(shard).or_default();
        *sum = sum.wrapping_add(digest);
    }

    /// Returns the shards for which `actual` has another digest, or none.
    pub(crate) fn list_differences(&self, actual: &Self) -> Vec<Shard> {
        let differences =
            (self.0.iter()).filter(|(shard, digest)| actual.0.get(shard) != Some(digest));
        differences.map(|(shard, _)| *shard).collect()
    }
}

/// Describes the results that an import adds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ImportSummary {
    pub result_count: u64,
    /// The smallest range that contains their shards.
    pub shards: Range<Shard>,
    pub max_map_version: u64,
    /// The digest of all received results of each shard, including those that the store had.
    pub received_digests: ShardDigests,
    /// The shards in which that differs from the source's digest.
    pub incomplete_shards: Vec<Shard>,
}

impl ImportSummary {
    /// Must be called for each received entry, also if the store has it already.
    pub fn record_receipt(&mut self, key: Key, facts: &ResultFacts) {
        if !facts.is_repeated {
            self.received_digests
                .add_digest(key.get_shard(), facts.compute_digest(key));
        }
    }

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
