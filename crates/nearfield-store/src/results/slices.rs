//! A result file's table of slices, in the order of their records.
//!
//! It consists of blocks and a list of them, so that a few shards cost a few short reads.

use std::ops::Range;

use nearfield_replication::{SliceSummary, Window};
use nearfield_wire::Shard;
use serde::{Deserialize, Serialize};

use smallvec::SmallVec;

use super::directory::{FileWriter, StoredFile};
use crate::error::{JobResult, Result};

const SLICES_PER_BLOCK: usize = 128;

pub(super) struct Slice {
    pub summary: SliceSummary,
    /// The offset of its records.
    pub offset: u64,
    pub group_counts: GroupCounts,
}

impl Slice {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.summary.byte_count
    }
}

pub(super) type GroupCounts = SmallVec<[GroupCount; 1]>;

/// The results of one version in a slice, without the repeated ones.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct GroupCount {
    /// An index in the footer's groups.
    pub group_index: u32,
    pub result_count: u64,
    pub content_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct StoredSlice {
    window: Window,
    shard: Shard,
    group_counts: GroupCounts,
    byte_count: u64,
    digest: [u8; 8],
}

#[derive(Serialize, Deserialize)]
struct BlockHandle {
    first_slice: (Window, Shard),
    last_slice: (Window, Shard),
    /// The offset of the first slice's records.
    record_offset: u64,
    range: Range<u64>,
}

/// Adds the file's next record, which `summary` and `count` describe, to `slices`.
pub(super) fn append_record(slices: &mut Vec<Slice>, summary: SliceSummary, count: GroupCount) {
    match slices.last_mut() {
        Some(last)
            if (last.summary.window, last.summary.shard) == (summary.window, summary.shard) =>
        {
            last.summary.add_slice(&summary);
            match (last.group_counts.iter_mut()).find(|sum| sum.group_index == count.group_index) {
                Some(sum) => {
                    sum.result_count += count.result_count;
                    sum.content_bytes += count.content_bytes;
                }
                None => last.group_counts.push(count),
            }
        }
        last => {
            let (offset, group_counts) =
                (last.map_or(0, |last| last.get_range().end), [count].into());
            slices.push(Slice {
                summary,
                offset,
                group_counts,
            });
        }
    }
}

/// Appends the table, and returns the range of its list of blocks.
pub(super) fn write_slices(writer: &mut FileWriter, slices: &[Slice]) -> JobResult<Range<u64>> {
    let mut handles = Vec::new();
    for block in slices.chunks(SLICES_PER_BLOCK) {
        let stored_slices = block.iter().map(|slice| StoredSlice {
            window: slice.summary.window,
            shard: slice.summary.shard,
            group_counts: slice.group_counts.clone(),
            byte_count: slice.summary.byte_count,
            digest: slice.summary.digest.to_le_bytes(),
        });
        let get_position = |slice: &Slice| (slice.summary.window, slice.summary.shard);
        handles.push(BlockHandle {
            first_slice: get_position(&block[0]),
            last_slice: get_position(&block[block.len() - 1]),
            record_offset: block[0].offset,
            range: writer.append_block(&Vec::from_iter(stored_slices))?,
        });
    }
    writer.append_block(&handles)
}

/// Returns the slices of `shards` in `windows`.
pub(super) fn read_slices(
    file: &StoredFile,
    handle_range: Range<u64>,
    shards: &Range<Shard>,
    windows: &Range<Window>,
) -> Result<Vec<Slice>> {
    let mut handles: Vec<BlockHandle> = file.read_block(handle_range)?;
    handles.retain(|handle| {
        let (start, end) = (
            (windows.start, shards.start),
            (windows.end.saturating_sub(1), shards.end),
        );
        let has_one_window = handle.first_slice.0 == handle.last_slice.0;
        start <= handle.last_slice
            && handle.first_slice < end
            && (!has_one_window
                || shards.start <= handle.last_slice.1 && handle.first_slice.1 < shards.end)
    });
    let mut blocks = Vec::new();
    for adjacent in handles.chunk_by(|left, right| left.range.end == right.range.start) {
        let start = adjacent[0].range.start;
        let bytes = file.read_bytes(start..adjacent[adjacent.len() - 1].range.end)?;
        for BlockHandle { range, .. } in adjacent {
            let block = &bytes[(range.start - start) as usize..(range.end - start) as usize];
            blocks.push(file.decode_block::<Vec<StoredSlice>>(range.start, block)?);
        }
    }
    let mut slices = Vec::new();
    for (handle, block) in handles.iter().zip(blocks) {
        let mut offset = handle.record_offset;
        for stored in block {
            let summary = SliceSummary {
                window: stored.window,
                shard: stored.shard,
                result_count: stored
                    .group_counts
                    .iter()
                    .map(|count| count.result_count)
                    .sum(),
                byte_count: stored.byte_count,
                digest: u64::from_le_bytes(stored.digest),
            };
            if shards.contains(&summary.shard) && windows.contains(&summary.window) {
                let group_counts = stored.group_counts;
                slices.push(Slice {
                    summary,
                    offset,
                    group_counts,
                });
            }
            offset += summary.byte_count;
        }
    }
    Ok(slices)
}
