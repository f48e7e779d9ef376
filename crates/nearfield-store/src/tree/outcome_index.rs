//! Finds an outcome without reading the tree's table files.
//!
//! The index exists only in memory. It is derived from the tables of one version of the tree, so it
//! needs no recovery, and a table that it omits is searched by the engine.

use std::path::Path;
use std::sync::Arc;

use hashbrown::HashMap;
use lsm_tree::table::filter::standard_bloom::Builder as EngineFilter;
use lsm_tree::{SeqNo, Table as TableFile, TableId};

use super::filter::KeyFilter;
use super::table_index::{ENTRY_BYTES, Lookup, TableIndex, hash_key};
use super::value_file::ValueFiles;
use crate::error::{PathContext, Result};
use crate::pacer::Pacer;

/// An index entry and its share of the filter.
const BYTES_PER_KEY: u64 = ENTRY_BYTES as u64 + 2;
/// Covers an ordinary compaction's output, which is in memory together with its input's index.
const MAX_KEYS_PER_UPDATE: usize = 3_000_000;

struct IndexedTable {
    file: TableFile,
    index: Option<Arc<TableIndex>>,
}

/// One or more tables with disjoint key ranges, in key order.
type Run = Vec<IndexedTable>;

pub(super) struct OutcomeIndex {
    hash_seed: u64,
    /// Contains the keys of every table that has an index.
    filter: Arc<KeyFilter>,
    /// Whether every table has an index.
    pub is_complete: bool,
    value_files: ValueFiles,
    /// From newest to oldest.
    runs: Vec<Run>,
}

impl OutcomeIndex {
    pub fn find_value(&self, key: &[u8]) -> Result<Lookup> {
        let hash = hash_key(key, self.hash_seed);
        let may_be_indexed = self.filter.may_contain(hash);
        if !may_be_indexed && self.is_complete {
            return Ok(Lookup::Absent);
        }
        for run in &self.runs {
            let precedes_key = |table: &IndexedTable| **table.file.metadata.key_range.max() < *key;
            let IndexedTable { file, index } =
                &run[run[..run.len() - 1].partition_point(precedes_key)];
            let lookup = match index {
                Some(index) if may_be_indexed => index.find_value(&self.value_files, key, hash)?,
                Some(_) => Lookup::Absent,
                None => (file.get(key, SeqNo::MAX, EngineFilter::get_hash(key)))
                    .with_path(&file.path)?
                    .map_or(Lookup::Absent, |_| Lookup::Unknown),
            };
            if !matches!(lookup, Lookup::Absent) {
                return Ok(lookup);
            }
        }
        Ok(Lookup::Absent)
    }
}

/// Builds the index of each version of the tree from that of the previous one.
pub(super) struct IndexBuilder {
    hash_seed: u64,
    max_key_count: usize,
    pub value_files: ValueFiles,
    tables: HashMap<TableId, Arc<TableIndex>>,
    filter: Arc<KeyFilter>,
    /// Includes keys that have left the index, since the filter cannot remove them.
    filter_key_count: usize,
    /// Whether another update would index more tables.
    pub has_pending_tables: bool,
}

impl IndexBuilder {
    pub fn new(tree_path: &Path, index_bytes: u64) -> Self {
        Self {
            hash_seed: rand::random(),
            max_key_count: (index_bytes / BYTES_PER_KEY) as usize,
            value_files: ValueFiles::new(tree_path.join(lsm_tree::file::BLOBS_FOLDER)),
            tables: HashMap::new(),
            filter: Arc::new(KeyFilter::with_capacity(0)),
            filter_key_count: 0,
            has_pending_tables: true,
        }
    }

    /// Indexes as many of `files`, which go from newest to oldest, as fit in memory.
    pub fn update_tables<'a>(&mut self, files: impl Iterator<Item = &'a TableFile>) -> Result<()> {
        let mut pacer = Pacer::new();
        let mut previous_tables = std::mem::take(&mut self.tables);
        let mut new_tables = Vec::new();
        let (mut key_count, mut new_key_count) = (0, 0);
        // A backlog, as after a start, is indexed one table at a time.
        let has_backlog = std::mem::take(&mut self.has_pending_tables);
        let new_key_limit = if has_backlog { 1 } else { MAX_KEYS_PER_UPDATE };
        for file in files {
            let index = previous_tables.remove(&file.id());
            let max_new_count = (index.as_ref())
                .map_or(file.metadata.item_count as usize, |index| {
                    index.iter_hashes().len()
                });
            let index = match index {
                _ if key_count + max_new_count > self.max_key_count => continue,
                Some(index) => index,
                None if new_key_count >= new_key_limit => {
                    self.has_pending_tables = true;
                    continue;
                }
                None => {
                    let index = Arc::new(TableIndex::build(file, self.hash_seed, &mut pacer)?);
                    new_key_count += index.iter_hashes().len();
                    new_tables.push(index.clone());
                    index
                }
            };
            key_count += index.iter_hashes().len();
            self.tables.insert(file.id(), index);
        }
        if key_count.max(self.filter_key_count) > self.filter.get_capacity() {
            self.filter = Arc::new(KeyFilter::with_capacity(key_count + key_count / 3));
            self.filter_key_count = 0;
            new_tables = self.tables.values().cloned().collect();
        }
        for hash in new_tables.iter().flat_map(|index| index.iter_hashes()) {
            self.filter_key_count += usize::from(self.filter.insert(hash));
            pacer.yield_if_due();
        }
        Ok(())
    }

    /// `runs` go from newest to oldest.
    pub fn build_index<'a>(&self, runs: impl Iterator<Item = &'a [TableFile]>) -> OutcomeIndex {
        let attach_index = |file: &TableFile| IndexedTable {
            file: file.clone(),
            index: self.tables.get(&file.id()).cloned(),
        };
        let runs: Vec<Run> = runs
            .map(|files| files.iter().map(attach_index).collect())
            .collect();
        OutcomeIndex {
            hash_seed: self.hash_seed,
            filter: self.filter.clone(),
            is_complete: runs.iter().flatten().all(|table| table.index.is_some()),
            value_files: self.value_files.clone(),
            runs,
        }
    }
}
