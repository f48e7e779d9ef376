//! Allocates the blocks of a log file before a write needs them, so that no log write finds the disk full.

use std::time::{Duration, Instant};

use super::LogFiles;
use crate::error::Result;

/// This fraction of a segment stays unused on a full disk. Before a restarted node serves, it must
/// sync its incarnation, the outcomes that it missed and the deletion of partly stored results.
const RESTART_RESERVE_DIVISOR: u64 = 32;
const MIN_RESTART_RESERVE_BYTES: u64 = 16 << 10;
/// A file grows by this fraction of a segment more than it must, to save system calls.
const GROWTH_DIVISOR: u64 = 32;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The allocated length of the file of one segment.
pub(super) struct Allocation {
    segment: u64,
    file_length: u64,
    restart_reserve_bytes: u64,
    next_attempt_time: Instant,
}

impl Allocation {
    pub fn new(files: &LogFiles, segment: u64, written_length: u64) -> Result<Self> {
        let file_length = files.read_file_length(segment)?;
        // Each restart on a full disk may use half of what the previous process left.
        let unused_bytes = file_length.saturating_sub(written_length);
        Ok(Self {
            segment,
            file_length,
            restart_reserve_bytes: get_restart_reserve_bytes(files).min(unused_bytes / 2),
            next_attempt_time: Instant::now(),
        })
    }

    /// Returns whether the segment may reach `segment_length`, and extends its file if necessary.
    pub fn ensure_length(&mut self, files: &LogFiles, segment_length: u64) -> Result<bool> {
        let required_length = segment_length + self.restart_reserve_bytes;
        if required_length > self.file_length && Instant::now() >= self.next_attempt_time {
            let new_length = segment_length
                + get_restart_reserve_bytes(files)
                + files.segment_bytes / GROWTH_DIVISOR;
            if files.allocate_range(self.segment, self.file_length..new_length)? {
                self.file_length = new_length;
                self.restart_reserve_bytes = get_restart_reserve_bytes(files);
            } else {
                self.next_attempt_time = Instant::now() + RETRY_INTERVAL;
            }
        }
        Ok(required_length <= self.file_length)
    }
}

fn get_restart_reserve_bytes(files: &LogFiles) -> u64 {
    MIN_RESTART_RESERVE_BYTES.max(files.segment_bytes / RESTART_RESERVE_DIVISOR)
}
