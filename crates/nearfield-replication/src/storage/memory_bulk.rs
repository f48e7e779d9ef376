//! The snapshots and imports of [`MemoryStorage`](super::MemoryStorage).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nearfield_wire::Shard;
use xxhash_rust::xxh3::xxh3_64;

use super::{Import, ImportError, ImportSummary, ResultImporter, ResultSnapshot, StorageError};
use crate::{ResultFacts, SliceSummary, StoredResult, Window};

/// Small, so that a simulated export has many chunks.
const RESULTS_PER_CHUNK: usize = 16;

/// A copy of [`Table::Results`](super::Table::Results).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MemorySnapshot(pub(super) Arc<BTreeMap<Bytes, Bytes>>);

impl MemorySnapshot {
    fn iter_entries(&self) -> impl Iterator<Item = (StoredResult, &Bytes, &Bytes)> {
        (self.0.iter())
            .filter_map(|(key, value)| Some((StoredResult::decode_entry(key, value)?, key, value)))
    }

    fn iter_results(&self) -> impl Iterator<Item = (StoredResult, &Bytes, &Bytes)> {
        (self.iter_entries()).filter(|(result, ..)| !result.is_repeated)
    }
}

impl ResultSnapshot for MemorySnapshot {
    fn list_windows(&self) -> Result<Vec<Window>, StorageError> {
        let mut windows = Vec::from_iter(self.iter_results().map(|entry| entry.0.get_window()));
        windows.sort_unstable();
        windows.dedup();
        Ok(windows)
    }

    fn list_slices(
        &self,
        shards: Range<Shard>,
        windows: Range<Window>,
    ) -> Result<Vec<SliceSummary>, StorageError> {
        let mut slices = BTreeMap::new();
        for (result, _, value) in self.iter_results() {
            let slice = result.summarize(value.len());
            if shards.contains(&slice.shard) && windows.contains(&slice.window) {
                (slices.entry((slice.window, slice.shard)))
                    .and_modify(|sum: &mut SliceSummary| sum.add_slice(&slice))
                    .or_insert(slice);
            }
        }
        Ok(slices.into_values().collect())
    }

    fn export_chunks(
        &self,
        shards: Range<Shard>,
        window: Window,
    ) -> impl Iterator<Item = Result<Bytes, StorageError>> + Send + use<> {
        let entries: Vec<_> = (self.iter_entries())
            .filter(|(result, ..)| {
                shards.contains(&result.key.get_shard()) && result.get_window() == window
            })
            .map(|(_, key, value)| (key, value))
            .collect();
        let chunks = entries.chunks(RESULTS_PER_CHUNK).map(|entries| {
            let payload = postcard::to_stdvec(entries).expect("a vector grows");
            Ok([&xxh3_64(&payload).to_le_bytes()[..], &payload]
                .concat()
                .into())
        });
        Vec::from_iter(chunks).into_iter()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryImporter {
    entries: Vec<(Bytes, Bytes)>,
    summary: ImportSummary,
}

impl ResultImporter for MemoryImporter {
    type Files = Vec<(Bytes, Bytes)>;

    fn add_chunk(&mut self, chunk: &[u8]) -> Result<(), ImportError> {
        let build_error = |reason: &str| ImportError::InvalidChunk(reason.to_owned());
        let entries: Vec<(Bytes, Bytes)> = (chunk.split_first_chunk())
            .filter(|(checksum, payload)| **checksum == xxh3_64(payload).to_le_bytes())
            .and_then(|(_, payload)| postcard::from_bytes(payload).ok())
            .ok_or_else(|| build_error("checksum mismatch"))?;
        for (key, value) in entries {
            let result = StoredResult::decode_entry(&key, &value)
                .ok_or_else(|| build_error("a result does not decode"))?;
            let facts = ResultFacts::new(&result);
            self.summary.record_receipt(result.key, &facts);
            self.summary.add_result(result.key.get_shard(), &facts);
            self.entries.push((key, value));
        }
        Ok(())
    }

    fn finish(self) -> Result<Import<Self::Files>, ImportError> {
        Ok(Import {
            files: self.entries,
            summary: self.summary,
        })
    }
}
