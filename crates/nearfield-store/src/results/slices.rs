//! A result file's table of slices, in the order of their records.
//!
//! It consists of blocks and a list of them, so that a few shards cost a few short reads.

use std::ops::Range;

use nearfield_replication::{SliceSummary, Window};
use nearfield_wire::Shard;
use serde::{Deserialize, Serialize};

use super::directory::{FileWriter, StoredFile};
use crate::error::{JobResult, Result};

const SLICES_PER_BLOCK: usize = 128;

#[derive(Serialize, Deserialize)]
struct StoredSlice {
    window: Window,
    shard: Shard,
    result_count: u64,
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

/// Appends the table, and returns the range of its list of blocks.
pub(super) fn write_slices(
    writer: &mut FileWriter,
    slices: &[SliceSummary],
) -> JobResult<Range<u64>> {
    let (mut handles, mut record_offset) = (Vec::new(), 0);
    for block in slices.chunks(SLICES_PER_BLOCK) {
        let stored_slices = block.iter().map(|slice| StoredSlice {
            window: slice.window,
            shard: slice.shard,
            result_count: slice.result_count,
            byte_count: slice.byte_count,
            digest: slice.digest.to_le_bytes(),
        });
        let [first_slice, last_slice] =
            [0, block.len() - 1].map(|index| (block[index].window, block[index].shard));
        handles.push(BlockHandle {
            first_slice,
            last_slice,
            record_offset,
            range: writer.append_block(&Vec::from_iter(stored_slices))?,
        });
        record_offset += block.iter().map(|slice| slice.byte_count).sum::<u64>();
    }
    writer.append_block(&handles)
}

/// Returns the slices of `shards` in `windows`, each with the offset of its records.
pub(super) fn read_slices(
    file: &StoredFile,
    handle_range: Range<u64>,
    shards: &Range<Shard>,
    windows: &Range<Window>,
) -> Result<Vec<(SliceSummary, u64)>> {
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
    let mut slices = Vec::new();
    for handle in handles {
        let mut offset = handle.record_offset;
        for stored in file.read_block::<Vec<StoredSlice>>(handle.range)? {
            let slice = SliceSummary {
                window: stored.window,
                shard: stored.shard,
                result_count: stored.result_count,
                byte_count: stored.byte_count,
                digest: u64::from_le_bytes(stored.digest),
            };
            if shards.contains(&slice.shard) && windows.contains(&slice.window) {
                slices.push((slice, offset));
            }
            offset += slice.byte_count;
        }
    }
    Ok(slices)
}
