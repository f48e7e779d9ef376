//! Reads results by key or in key order. Each costs one read of its file.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use nearfield_replication::{StorageError, StoredResult, Table};
use nearfield_wire::Key;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::index::{IndexEntry, Prefix, Run, compute_prefix, get_lower_bound, get_shard};
use super::record::Record;
use super::view::View;
use super::{FileId, Results};
use crate::error::{Result, build_corruption_error};
use crate::key::get_prefix;
use crate::tree::{Batch, MAX_BATCH_BYTES};

/// An error, with the run whose pages have caused it.
pub(super) type ReadError = (StorageError, Option<Arc<Run>>);

impl Results {
    /// Returns whether no file has `key`. It reads only memory.
    pub fn excludes_key(&self, key: Key) -> bool {
        let prefix = compute_prefix(&key.0);
        // Without a short circuit, the cache misses overlap.
        !(self.lock_state().view.runs.iter())
            .fold(false, |is_found, run| is_found | run.may_contain(prefix))
    }

    pub fn read_results(&self, key: Key) -> Result<Vec<StoredResult>> {
        let prefix = compute_prefix(&key.0);
        self.read_view(|view| {
            let mut results = Vec::new();
            for run in view.runs.iter().filter(|run| run.may_contain(prefix)) {
                let mut reader = EntryReader::new(self, view);
                for entry in iter_entries(run, prefix..prefix + 1) {
                    let result = reader.read_entry(entry?)?.map(|(result, _)| result);
                    results.extend(result.filter(|result| result.key == key));
                }
            }
            Ok(results)
        })
    }

    /// Reads about `limit` entries between the stored keys `start` and `end`.
    pub fn read_range(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Batch> {
        let table_prefix = [get_prefix(Table::Results)];
        let prefixes = compute_prefix(&start[1..])..compute_prefix(&end[1..]) + 1;
        self.read_view(|view| {
            let get_order = |entry: &std::result::Result<(_, IndexEntry), _>| {
                entry.as_ref().ok().map(|(_, entry)| entry.prefix)
            };
            let sources = view
                .runs
                .iter()
                .map(|run| iter_entries(run, prefixes.clone()));
            let (mut entries, mut byte_count, mut last_prefix) = (BTreeMap::new(), 0, None);
            let (mut batch_end, mut reader) = (end.to_vec(), EntryReader::new(self, view));
            for entry in sources.kmerge_by(|left, right| get_order(left) < get_order(right)) {
                let entry = entry?;
                let prefix = entry.1.prefix;
                if last_prefix.replace(prefix) != Some(prefix)
                    && (entries.len() >= limit.max(1) || byte_count >= MAX_BATCH_BYTES)
                {
                    batch_end =
                        batch_end.min([&table_prefix[..], &get_lower_bound(prefix)].concat());
                    break;
                }
                if let Some((result, value)) = reader.read_entry(entry)?
                    && let key = [&table_prefix[..], &result.encode_entry_key()].concat()
                    && (start..end).contains(&&key[..])
                {
                    byte_count += value.len();
                    entries.insert(key, Bytes::from(value));
                }
            }
            Ok(Batch::new(
                entries
                    .into_iter()
                    .map(|(key, value)| (key.into(), value))
                    .collect(),
                batch_end,
            ))
        })
    }

    /// Returns the result in `record`, with its value.
    pub(super) fn decode_record(&self, record: Record) -> Result<(StoredResult, Vec<u8>)> {
        let value = self
            .dictionaries
            .decompress_frame(record.dictionary_id, record.frame)?;
        let result =
            StoredResult::decode(record.key, record.is_repeated, &value).ok_or_else(|| {
                build_corruption_error(&self.directory.path, "a result does not decode")
            })?;
        Ok((result, value))
    }

    /// Calls `read` again after the replacement of each damaged index file.
    fn read_view<T>(&self, read: impl Fn(&View) -> std::result::Result<T, ReadError>) -> Result<T> {
        loop {
            match read(&self.get_view()) {
                Err((error, Some(run))) => self.replace_damaged_run(&run, error)?,
                result => return result.map_err(|(error, _)| error),
            }
        }
    }
}

/// Reads the records of index entries, in the order of their prefixes.
///
/// A record's checksum does not cover its offset. But if each entry of a prefix leads to a different record
/// of its file with that prefix, none is missing.
pub(super) struct EntryReader<'a> {
    results: &'a Results,
    view: &'a View,
    prefix: Prefix,
    /// The file, the key, the flag and the value's hash of each record that has been read for `prefix`.
    records: SmallVec<[(FileId, Key, bool, u64); 2]>,
}

impl<'a> EntryReader<'a> {
    pub fn new(results: &'a Results, view: &'a View) -> Self {
        Self {
            results,
            view,
            prefix: 0,
            records: SmallVec::new(),
        }
    }

    /// Returns `None` if the entry's file has been deleted, or its record is damaged or misplaced.
    pub fn read_entry(
        &mut self,
        (run, entry): (&Run, IndexEntry),
    ) -> std::result::Result<Option<(StoredResult, Vec<u8>)>, ReadError> {
        let Some(file) = self.view.find_file(run, entry) else {
            return Ok(None);
        };
        if std::mem::replace(&mut self.prefix, entry.prefix) != entry.prefix {
            self.records.clear();
        }
        let found = file.read_record(entry.offset.into(), |record| {
            self.results.decode_record(record)
        });
        if let Some((result, value)) = found.map_err(|error| (error, None))?
            && compute_prefix(&result.key.0) == entry.prefix
            && let record = (
                file.get_id(),
                result.key,
                result.is_repeated,
                xxh3_64(&value),
            )
            && !self.records.contains(&record)
        {
            self.records.push(record);
            return Ok(Some((result, value)));
        }
        (self.results.damage).add_shard(&file.stored, get_shard(entry.prefix));
        Ok(None)
    }
}

fn iter_entries(
    run: &Arc<Run>,
    prefixes: Range<Prefix>,
) -> impl Iterator<Item = std::result::Result<(&Run, IndexEntry), ReadError>> {
    run.iter_entries(prefixes).map(move |entry| match entry {
        Ok(entry) => Ok((&**run, entry)),
        Err(error) => Err((error, Some(run.clone()))),
    })
}
