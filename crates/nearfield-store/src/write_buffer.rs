//! The writes of one log segment, held in memory until they are flushed into the tree.

use std::collections::BTreeMap;
use std::ops::Range;

use itertools::{EitherOrBoth, Itertools};
use lsm_tree::Slice;
use nearfield_claims::Table;

use crate::error::Result;
use crate::log::Checkpoint;

/// Maps each key to its newest value, or to `None` for a deletion.
pub(crate) type WriteBuffer = BTreeMap<Slice, Option<Slice>>;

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
        .merge_join_by(buffer.range(range), |older, (key, _)| match older {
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
