//! Extends a log file ahead of its writes, and keeps a part of it unused for the next start.

use super::{LogFiles, LogPosition};
use crate::error::Result;

/// This fraction of a segment stays unused on a full disk. Before a restarted node serves, it must
/// sync its incarnation, the outcomes that it missed and the deletion of partly stored results.
const RESTART_RESERVE_DIVISOR: u64 = 32;
const MIN_RESTART_RESERVE_BYTES: u64 = 16 << 10;
/// A file grows by this fraction of a segment more than it must, to save system calls.
const GROWTH_DIVISOR: u64 = 32;

/// The allocated length of the file of the segment that is being written.
pub(super) struct Allocation {
    segment: u64,
    pub file_length: u64,
    restart_reserve_bytes: u64,
}

impl Allocation {
    pub fn new(files: &LogFiles, log_end: LogPosition) -> Result<Self> {
        let file_length = files.read_file_length(log_end.segment)?;
        // Each restart on a full disk may use half of what the previous process left.
        let unused_bytes = file_length.saturating_sub(log_end.offset);
        Ok(Self {
            segment: log_end.segment,
            file_length,
            restart_reserve_bytes: get_restart_reserve_bytes(files.segment_bytes)
                .min(unused_bytes / 2),
        })
    }

    /// Returns whether `length` bytes fit at `position`, and extends the file if necessary.
    pub fn reserve_range(
        &mut self,
        files: &LogFiles,
        position: LogPosition,
        length: u64,
    ) -> Result<bool> {
        if position.segment != self.segment {
            files.trim_segment(position.segment)?;
            *self = Self::new(files, position)?;
        }
        let end = position.offset + length;
        if end + self.restart_reserve_bytes <= self.file_length {
            return Ok(true);
        }
        let reserve_bytes = get_restart_reserve_bytes(files.segment_bytes);
        let new_length = end + reserve_bytes + files.segment_bytes / GROWTH_DIVISOR;
        let has_space = files.allocate_range(self.segment, self.file_length..new_length)?;
        if has_space {
            (self.file_length, self.restart_reserve_bytes) = (new_length, reserve_bytes);
        }
        Ok(has_space)
    }
}

pub(super) fn get_restart_reserve_bytes(segment_bytes: u64) -> u64 {
    MIN_RESTART_RESERVE_BYTES.max(segment_bytes / RESTART_RESERVE_DIVISOR)
}
