//! Sorts the records of one table in a write buffer.

use std::cmp::Ordering;
use std::sync::Arc;

use super::read_record;
use crate::log::Record;

#[derive(Clone, Copy)]
pub(super) struct RecordHandle {
    /// The eight key bytes after the table's, which decide most comparisons without a cache miss.
    key_prefix: u64,
    offset: usize,
}

impl RecordHandle {
    pub fn new(key: &[u8], offset: usize) -> Self {
        let prefix = std::array::from_fn(|index| key.get(1 + index).copied().unwrap_or(0));
        Self {
            key_prefix: u64::from_be_bytes(prefix),
            offset,
        }
    }

    fn read_key(self, segment: &[u8]) -> &[u8] {
        read_record(segment, self.offset).0
    }

    fn compare_keys(&self, other: &Self, segment: &[u8]) -> Ordering {
        (self.key_prefix.cmp(&other.key_prefix))
            .then_with(|| self.read_key(segment).cmp(other.read_key(segment)))
    }
}

/// The newest record of each key among a table's first `write_count` writes, in key order.
#[derive(Default)]
pub(super) struct SortedRecords {
    handles: Vec<RecordHandle>,
    pub write_count: usize,
}

impl SortedRecords {
    /// Returns these records together with `new_records`, which are the next writes.
    pub fn merge(&self, segment: &[u8], new_records: &[RecordHandle]) -> Self {
        let mut new_handles = new_records.to_vec();
        new_handles.sort_unstable_by_key(|handle| handle.key_prefix);
        for group in new_handles.chunk_by_mut(|left, right| left.key_prefix == right.key_prefix) {
            group.sort_unstable_by(|left, right| {
                (left.compare_keys(right, segment)).then(right.offset.cmp(&left.offset))
            });
        }
        new_handles.dedup_by(|older, newer| older.compare_keys(newer, segment).is_eq());

        let mut handles = Vec::with_capacity(self.handles.len() + new_handles.len());
        let mut old_handles = &self.handles[..];
        for handle in new_handles {
            let search = old_handles.binary_search_by(|old| old.compare_keys(&handle, segment));
            let (Ok(index) | Err(index)) = search;
            handles.extend_from_slice(&old_handles[..index]);
            handles.push(handle);
            old_handles = &old_handles[index + usize::from(search.is_ok())..];
        }
        handles.extend_from_slice(old_handles);
        Self {
            handles,
            write_count: self.write_count + new_records.len(),
        }
    }

    pub fn iter_from<'a>(
        self: Arc<Self>,
        segment: &'a [u8],
        start: &[u8],
    ) -> impl Iterator<Item = Record<'a>> + use<'a> {
        let first_index = (self.handles).partition_point(|handle| handle.read_key(segment) < start);
        (first_index..self.handles.len())
            .map(move |index| read_record(segment, self.handles[index].offset))
    }
}
