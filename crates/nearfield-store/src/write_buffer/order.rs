//! Sorts the records of one table in a write buffer.

use std::cmp::{Ordering, Reverse};
use std::sync::Arc;

use super::read_record;
use crate::record::Record;

/// Key order is random in the segment, so records are loaded in batches whose cache misses overlap.
const PREFETCH_RECORD_COUNT: usize = 32;
/// The processor prefetches the rest of a longer record.
const MAX_PREFETCH_LINES: usize = 16;
const CACHE_LINE_BYTES: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct RecordHandle {
    /// The eight key bytes after the table's, which decide most comparisons without a cache miss.
    key_prefix: u64,
    pub offset: usize,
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
        let new_handles = sort_newest(segment, new_records);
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

/// Iterates over the newest record of each key, in key order.
pub(super) fn iter_newest<'a>(
    segment: &'a [u8],
    records: &[RecordHandle],
) -> impl Iterator<Item = Record<'a>> + use<'a> {
    let handles = sort_newest(segment, records);
    (0..handles.len()).map(move |index| {
        if index.is_multiple_of(PREFETCH_RECORD_COUNT) {
            let batch = handles[index..].iter().take(PREFETCH_RECORD_COUNT);
            prefetch_bytes(batch.clone().map(|handle| &segment[handle.offset]));
            for value in batch.filter_map(|handle| read_record(segment, handle.offset).1) {
                prefetch_bytes(
                    value
                        .iter()
                        .step_by(CACHE_LINE_BYTES)
                        .take(MAX_PREFETCH_LINES),
                );
            }
        }
        read_record(segment, handles[index].offset)
    })
}

fn sort_newest(segment: &[u8], records: &[RecordHandle]) -> Vec<RecordHandle> {
    let mut handles = records.to_vec();
    handles.sort_unstable_by_key(|handle| handle.key_prefix);
    let mut newest = Vec::with_capacity(handles.len());
    let mut groups = handles.chunk_by_mut(|left, right| left.key_prefix == right.key_prefix);
    loop {
        let batch: Vec<_> = groups.by_ref().take(PREFETCH_RECORD_COUNT).collect();
        if batch.is_empty() {
            return newest;
        }
        let tied_groups = batch.iter().filter(|group| group.len() > 1);
        prefetch_bytes(
            tied_groups.flat_map(|group| group.iter().map(|handle| &segment[handle.offset])),
        );
        for group in batch {
            group.sort_unstable_by_key(|handle| (handle.read_key(segment), Reverse(handle.offset)));
            let keys = group.chunk_by(|left, right| left.compare_keys(right, segment).is_eq());
            newest.extend(keys.map(|writes| writes[0]));
        }
    }
}

fn prefetch_bytes<'a>(bytes: impl Iterator<Item = &'a u8>) {
    std::hint::black_box(bytes.fold(0, |bits, byte| bits | byte));
}
