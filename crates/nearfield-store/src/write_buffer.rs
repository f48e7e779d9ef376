//! The writes of one log segment, held in memory until they are flushed into the tree.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::{EitherOrBoth, Itertools};
use lsm_tree::Slice;
use nearfield_claims::Table;

use crate::error::Result;
use crate::log::Checkpoint;

/// Maps each key to its newest value, or to `None` for a deletion.
#[derive(Default)]
pub(crate) struct WriteBuffer {
    /// Indexed by the first byte of the key, so that a busy table does not deepen another's tree.
    tables: [BTreeMap<SortKey, Option<Slice>>; TABLE_COUNT],
}

const TABLE_COUNT: usize = 6;

/// The eight bytes after the table's, then the whole key. Few comparisons need the second field,
/// which is on the heap.
type SortKey = (u64, Slice);

fn create_sort_key(key: Slice) -> SortKey {
    let prefix = std::array::from_fn(|index| key.get(1 + index).copied().unwrap_or(0));
    (u64::from_be_bytes(prefix), key)
}

impl WriteBuffer {
    pub const fn new() -> Self {
        Self {
            tables: [const { BTreeMap::new() }; TABLE_COUNT],
        }
    }

    pub fn insert(&mut self, key: Slice, value: Option<Slice>) {
        self.tables[usize::from(key[0])].insert(create_sort_key(key), value);
    }

    pub fn get(&self, key: &Slice) -> Option<&Option<Slice>> {
        self.tables[usize::from(key[0])].get(&create_sort_key(key.clone()))
    }

    /// Iterates in key order.
    pub fn iter(&self) -> impl Iterator<Item = (&Slice, &Option<Slice>)> {
        self.tables
            .iter()
            .flatten()
            .map(|((_, key), value)| (key, value))
    }

    /// `range` must lie within one table.
    fn iter_range(&self, range: Range<Slice>) -> impl Iterator<Item = (&Slice, &Option<Slice>)> {
        self.tables[usize::from(range.start[0])]
            .range(create_sort_key(range.start)..create_sort_key(range.end))
            .map(|((_, key), value)| (key, value))
    }
}

/// The writes of a finished log segment.
pub(crate) struct SealedBuffer {
    pub entries: WriteBuffer,
    pub checkpoint: Checkpoint,
    pub segment_length: u64,
}

/// All tables share one tree, so that a flush is atomic across them.
pub(crate) fn encode_key(table: Table, key: &[u8]) -> Slice {
    // These numbers are part of the disk format.
    let prefix = match table {
        Table::Outcomes => 0,
        Table::Segments => 1,
        Table::Changes => 2,
        Table::Claims => 3,
        Table::Metadata => 4,
        Table::Expiry => 5,
    };
    Slice::from([&[prefix], key].concat())
}

/// Returns `older_entries`, which ascend within `range`, as modified by the writes in `buffer`.
pub(crate) fn apply_buffer(
    buffer: &WriteBuffer,
    range: Range<Slice>,
    older_entries: impl Iterator<Item = Result<(Slice, Slice)>>,
) -> impl Iterator<Item = Result<(Slice, Slice)>> {
    older_entries
        .merge_join_by(buffer.iter_range(range), |older, (key, _)| match older {
            Ok((older_key, _)) => older_key.cmp(key),
            Err(_) => std::cmp::Ordering::Less,
        })
        .filter_map(|pair| match pair {
            EitherOrBoth::Left(older) => Some(older),
            EitherOrBoth::Right((key, value)) | EitherOrBoth::Both(_, (key, value)) => {
                Some(Ok((key.clone(), value.clone()?)))
            }
        })
}
