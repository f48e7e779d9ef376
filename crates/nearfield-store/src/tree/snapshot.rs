//! The files that reads of the tree use at one time. It keeps them on the disk.

use std::cmp::Reverse;
use std::path::Path;

use hashbrown::HashMap;
use itertools::Itertools;
use lsm_tree::blob_tree::FragmentationMap;
use lsm_tree::{AbstractTree, AnyTree, BlobFile, Checksum, InternalValue, Slice, ValueType};

use super::table_reader::{BlockIndex, TableReader};
use super::value_file::ValueAddress;
use crate::error::{PathContext, Result, build_corruption_error};

/// By the checksum of each table, since the engine reuses their numbers.
pub(super) type BlockIndexes = HashMap<u128, BlockIndex>;

pub(super) struct Snapshot {
    /// From the newest to the oldest. The tables of a run are ordered and disjoint.
    runs: Vec<Vec<TableReader>>,
    value_files: HashMap<u64, BlobFile>,
    garbage: FragmentationMap,
}

impl Snapshot {
    pub fn new(tree: &AnyTree, indexes: &BlockIndexes) -> Self {
        let version = tree.current_version();
        let create_reader = |table: &lsm_tree::Table| TableReader {
            index: (indexes.get(&table.checksum().into_u128()).cloned()).unwrap_or_default(),
            table: table.clone(),
        };
        let runs = version.iter_levels().flat_map(|level| level.iter());
        Self {
            runs: Vec::from_iter(runs.map(|run| run.iter().map(create_reader).collect())),
            value_files: (version
                .blob_files
                .iter()
                .map(|file| (file.id(), file.clone())))
            .collect(),
            garbage: version.gc_stats().clone(),
        }
    }

    pub fn get_block_indexes(&self) -> BlockIndexes {
        (self.iter_tables())
            .map(|reader| (reader.table.checksum().into_u128(), reader.index.clone()))
            .collect()
    }

    pub fn iter_tables(&self) -> impl Iterator<Item = &TableReader> {
        self.runs.iter().flatten()
    }

    /// Iterates over the path and the checksum of each table and value file.
    pub fn iter_files(&self) -> impl Iterator<Item = (&Path, Checksum)> {
        let tables = (self.iter_tables())
            .map(|TableReader { table, .. }| (table.path.as_path(), table.checksum()));
        tables.chain((self.value_files.values()).map(|file| (file.path(), file.checksum())))
    }

    /// Returns the value files that have live values, and at least `min_share` of stale bytes.
    pub fn list_stale_value_files(&self, min_share: f32) -> Result<Vec<&BlobFile>> {
        let mut live_lengths = HashMap::<u64, u64>::new();
        for TableReader { table, .. } in self.iter_tables() {
            let references = table.list_blob_file_references().with_path(&table.path)?;
            for reference in references.into_iter().flatten() {
                *live_lengths.entry(reference.blob_file_id).or_default() += reference.on_disk_bytes;
            }
        }
        live_lengths.retain(|id, live_bytes| {
            // The fields of an entry are private.
            let mut garbage = FragmentationMap::default();
            garbage.extend(self.garbage.get_key_value(id));
            let stale_bytes = garbage.stale_bytes();
            stale_bytes as f32 / (stale_bytes + *live_bytes) as f32 >= min_share
        });
        let files = live_lengths
            .keys()
            .filter_map(|id| self.value_files.get(id));
        Ok(files.collect())
    }

    pub fn read_entry(&self, key: &[u8]) -> Result<Option<InternalValue>> {
        for run in &self.runs {
            if let Some(reader) = skip_tables_before(run, key).first()
                && reader.table.metadata.key_range.contains_key(key)
                && let Some(entry) = reader.read_entry(key)?
            {
                return Ok(Some(entry).filter(|entry| !entry.is_tombstone()));
            }
        }
        Ok(None)
    }

    /// Iterates over the current entries with `start <= key < end`.
    pub fn iter_entries<'a>(
        &'a self,
        start: &'a [u8],
        end: &'a [u8],
    ) -> impl Iterator<Item = Result<InternalValue>> {
        // An error comes first, so that no entry passes a missing one.
        fn get_order(entry: &Result<InternalValue>) -> Option<(&Slice, Reverse<u64>)> {
            (entry.as_ref().ok()).map(|entry| (&entry.key.user_key, Reverse(entry.key.seqno)))
        }
        let sources = self.runs.iter().map(move |run| {
            (skip_tables_before(run, start).iter())
                .take_while(move |reader| **reader.table.metadata.key_range.min() < *end)
                .flat_map(move |reader| reader.iter_entries(start, end))
        });
        let mut previous_key = None;
        (sources.kmerge_by(|left, right| get_order(left) < get_order(right))).filter_ok(
            move |entry| {
                let key = &entry.key.user_key;
                previous_key.replace(key.clone()).as_ref() != Some(key) && !entry.is_tombstone()
            },
        )
    }

    /// Returns the stored value of `entry`, which belongs to the tree in `tree_path`.
    pub fn read_value(&self, tree_path: &Path, entry: &InternalValue) -> Result<Slice> {
        if entry.key.value_type != ValueType::Indirection {
            return Ok(entry.value.clone());
        }
        let (address, file) = ValueAddress::decode(&entry.value)
            .and_then(|address| Some((address, self.value_files.get(&address.file_id)?)))
            .ok_or_else(|| build_corruption_error(tree_path, "an entry has no value file"))?;
        address.read_value(file.path(), &entry.key.user_key, entry.key.seqno)
    }
}

fn skip_tables_before<'a>(run: &'a [TableReader], key: &[u8]) -> &'a [TableReader] {
    &run[run.partition_point(|reader| **reader.table.metadata.key_range.max() < *key)..]
}
