//! The writes of one log segment, held in memory until they are flushed into the tree.
//!
//! The buffer is a copy of the segment's bytes, with indexes of its records. A write allocates
//! nothing and compares no keys: sorting is left to the first scan or the flush.

mod order;

use std::ops::Range;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use hashbrown::HashTable;
use itertools::{EitherOrBoth, Itertools};
use nearfield_replication::Table;
use nearfield_wire::Key;
use order::{RecordHandle, SortedRecords, iter_newest};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::error::Result;
use crate::key::{CATALOG_PREFIX, get_prefix, has_table};
use crate::record::{Record, decode_record};
use crate::tree::Entry;

#[derive(Default)]
struct TableRecords {
    in_write_order: Vec<RecordHandle>,
    /// Only the event loop takes this lock. A flush sorts the records itself.
    in_key_order: Mutex<Arc<SortedRecords>>,
}

pub(crate) struct WriteBuffer {
    /// The segment's frames, which the log appends to.
    pub segment: Vec<u8>,
    hash_seed: u64,
    /// The key's hash and the offset of its newest record, in the tables that are read by key.
    hash_index: HashTable<(u64, usize)>,
    /// Indexed by the first byte of the stored key.
    tables: [TableRecords; CATALOG_PREFIX as usize + 1],
}

impl WriteBuffer {
    /// Returns a buffer in which no record of `segment` is indexed yet.
    pub fn new(segment: Vec<u8>) -> Self {
        Self {
            segment,
            hash_seed: rand::random(),
            hash_index: HashTable::new(),
            tables: Default::default(),
        }
    }

    /// Makes the record at `offset` of the segment the newest one for its key.
    pub fn index_record(&mut self, offset: usize) {
        let (key, _) = read_record(&self.segment, offset);
        let records = &mut self.tables[usize::from(key[0])];
        records.in_write_order.push(RecordHandle::new(key, offset));
        if is_hashed(key) {
            let hash = self.hash_key(key);
            let has_key = |entry: &_| is_entry_for_key(&self.segment, *entry, hash, key);
            let entry = self.hash_index.entry(hash, has_key, |&(hash, _)| hash);
            entry.insert((hash, offset));
        }
    }

    /// Removes all records, and keeps their memory so that later writes cause no page faults.
    pub fn clear(&mut self) {
        self.segment.clear();
        self.hash_index.clear();
        for records in &mut self.tables {
            records.in_write_order.clear();
            records.in_key_order = Mutex::default();
        }
    }

    pub fn find_record(&self, key: &[u8]) -> Option<Record<'_>> {
        if !is_hashed(key) {
            return self.iter_from(key).next().filter(|record| record.0 == key);
        }
        let hash = self.hash_key(key);
        let has_key = |entry: &_| is_entry_for_key(&self.segment, *entry, hash, key);
        let &(_, offset) = self.hash_index.find(hash, has_key)?;
        Some(read_record(&self.segment, offset))
    }

    /// Iterates over the results whose stored keys start with `prefix`, which ends with an identity's key.
    pub fn iter_results(&self, prefix: &[u8]) -> impl Iterator<Item = Record<'_>> {
        let hash = self.hash_key(prefix);
        (self.hash_index.iter_hash(hash))
            .filter(move |entry| entry.0 == hash)
            .map(|&(_, offset)| read_record(&self.segment, offset))
            .filter(move |(key, _)| key.starts_with(prefix))
    }

    /// Iterates over all results, in the order of their writes.
    pub fn iter_all_results(&self) -> impl Iterator<Item = Record<'_>> {
        let records = &self.tables[usize::from(get_prefix(Table::Results))];
        (records.in_write_order.iter()).map(|handle| read_record(&self.segment, handle.offset))
    }

    pub fn has_results(&self) -> bool {
        !self.tables[usize::from(get_prefix(Table::Results))]
            .in_write_order
            .is_empty()
    }

    /// Returns the newest record of every key, in key order.
    pub fn sort_records(&self) -> impl Iterator<Item = Record<'_>> {
        self.tables
            .iter()
            .flat_map(|records| iter_newest(&self.segment, &records.in_write_order))
    }

    /// Returns `older_entries`, which ascend within `range`, as modified by this buffer's writes.
    /// `range` must lie within one table.
    pub fn apply_writes(
        &self,
        range: Range<&[u8]>,
        older_entries: impl Iterator<Item = Result<Entry>>,
    ) -> impl Iterator<Item = Result<Entry>> {
        let records = (self.iter_from(range.start)).take_while(move |(key, _)| *key < range.end);
        older_entries
            .merge_join_by(records, |older, (key, _)| match older {
                Ok((older_key, _)) => older_key[..].cmp(key),
                Err(_) => std::cmp::Ordering::Less,
            })
            .filter_map(|pair| match pair {
                EitherOrBoth::Left(older) => Some(older),
                EitherOrBoth::Right((key, value)) | EitherOrBoth::Both(_, (key, value)) => {
                    Some(Ok((key.into(), Bytes::copy_from_slice(value?))))
                }
            })
    }

    /// The results of one identity have the same hash.
    fn hash_key(&self, key: &[u8]) -> u64 {
        let length = match has_table(key, Table::Results) {
            true => key.len().min(1 + size_of::<Key>()),
            false => key.len(),
        };
        xxh3_64_with_seed(&key[..length], self.hash_seed)
    }

    /// Iterates from the key `start` to the end of its table.
    pub fn iter_from<'a>(&'a self, start: &[u8]) -> impl Iterator<Item = Record<'a>> + use<'a> {
        let records = &self.tables[usize::from(start[0])];
        let mut sorted = (records.in_key_order.lock()).expect("sorting does not panic");
        if let new_records @ [_, ..] = &records.in_write_order[sorted.write_count..] {
            *sorted = Arc::new(sorted.merge(&self.segment, new_records));
        }
        sorted.clone().iter_from(&self.segment, start)
    }
}

/// The other tables are only scanned, so their writes skip the hash index.
fn is_hashed(key: &[u8]) -> bool {
    ([
        Table::Outcomes,
        Table::Segments,
        Table::Metadata,
        Table::Results,
    ]
    .map(get_prefix))
    .contains(&key[0])
}

fn is_entry_for_key(segment: &[u8], entry: (u64, usize), hash: u64, key: &[u8]) -> bool {
    entry.0 == hash && read_record(segment, entry.1).0 == key
}

fn read_record(segment: &[u8], offset: usize) -> Record<'_> {
    decode_record(&mut &segment[offset..]).expect("only complete records are indexed")
}
