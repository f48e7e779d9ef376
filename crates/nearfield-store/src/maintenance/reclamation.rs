//! Decides when to compact the whole tree, which returns the space of deleted entries.
//!
//! Ordinary compactions do that only as new writes push the tombstones down, so never on an idle node.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use nix::sys::resource::{Resource, getrlimit};

use super::Maintenance;
use crate::error::JobResult;
use crate::tree::{Tree, TreeStatistics};

const MIN_GARBAGE_BYTES: u64 = 1 << 20;
const SEGMENT_BYTES: u64 = 64 << 10;
/// After a reclamation, the next one waits this many times as long as it took, and at least
/// `MIN_PAUSE`. It does not wait on a full disk, or for garbage of half the size of the tables.
const PAUSE_FACTOR: u32 = 50;
const MIN_PAUSE: Duration = Duration::from_secs(20);
/// A compaction keeps every value file that it rewrites open, with a buffer of 32 KiB.
const MAX_REWRITTEN_FILE_COUNT: u64 = 4096;
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 4;
/// A file is rewritten once a quarter of it is stale, and files differ in size.
const REWRITTEN_BYTES_PER_STALE_BYTE: u64 = 6;

pub(super) struct Reclamation {
    /// The start of the reclamation in progress, which is a series of major compactions.
    start_time: Option<Instant>,
    next_start_time: Instant,
    /// Stale bytes that the last reclamation left, because their files are mostly live.
    residual_bytes: u64,
}

impl Reclamation {
    pub fn new() -> Self {
        Self {
            start_time: None,
            next_start_time: Instant::now(),
            residual_bytes: 0,
        }
    }

    /// Runs one major compaction if any is due, and returns whether it did.
    pub fn run_step(
        &mut self,
        maintenance: &Maintenance,
        level_0_run_count: u8,
    ) -> JobResult<bool> {
        let Maintenance {
            tree,
            space,
            deleted_segment_count,
            ..
        } = maintenance;
        let before = tree.get_statistics()?;
        let segment_count = deleted_segment_count.load(Ordering::Relaxed);
        let is_full = space.get_usage().free_bytes == 0;
        let available_bytes = space.get_available_bytes();
        let is_due = self.start_time.is_some() || self.is_due(&before, segment_count, is_full);
        if !is_due || available_bytes <= before.table_bytes {
            return Ok(false);
        }
        let is_first_compaction = self.start_time.is_none();
        let start_time = *self.start_time.get_or_insert_with(Instant::now);
        limit_rewritten_files(tree, &before, available_bytes - before.table_bytes)?;
        tree.run_major_compaction(level_0_run_count)?;
        deleted_segment_count.fetch_sub(segment_count, Ordering::Relaxed);
        let after = tree.get_statistics()?;
        space.measure_usage(&after)?;
        // The first compaction turns deletions into stale bytes, and the following ones free those.
        let has_progressed = after.stale_value_bytes < before.stale_value_bytes / 100 * 99;
        if after.stale_value_bytes == 0 || !(is_first_compaction || has_progressed) {
            self.start_time = None;
            self.next_start_time =
                Instant::now() + MIN_PAUSE.max(PAUSE_FACTOR * start_time.elapsed());
            self.residual_bytes = after.stale_value_bytes;
        }
        Ok(true)
    }

    fn is_due(
        &self,
        statistics: &TreeStatistics,
        deleted_segment_count: u64,
        is_full: bool,
    ) -> bool {
        let average_entry_bytes = statistics.used_bytes / statistics.entry_count.max(1);
        let garbage_bytes = statistics
            .stale_value_bytes
            .saturating_sub(self.residual_bytes)
            + statistics.tombstone_count * average_entry_bytes
            + deleted_segment_count * SEGMENT_BYTES;
        let min_garbage_bytes = if is_full {
            1
        } else if Instant::now() >= self.next_start_time {
            MIN_GARBAGE_BYTES
        } else {
            MIN_GARBAGE_BYTES.max(statistics.table_bytes / 2)
        };
        garbage_bytes >= min_garbage_bytes
    }
}

/// Lets the next compaction rewrite as many value files as descriptors and `available_bytes` allow.
fn limit_rewritten_files(
    tree: &Tree,
    statistics: &TreeStatistics,
    available_bytes: u64,
) -> JobResult<()> {
    let descriptor_limit =
        getrlimit(Resource::RLIMIT_NOFILE).map_or(0, |(soft_limit, _)| soft_limit);
    let file_count = MAX_REWRITTEN_FILE_COUNT.min(descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR);
    let rewritten_bytes = REWRITTEN_BYTES_PER_STALE_BYTE * statistics.stale_value_bytes;
    let share = (file_count as f32 / statistics.value_file_count as f32)
        .min(available_bytes as f32 / rewritten_bytes as f32)
        .min(1.0);
    // The engine reads this setting only when it opens, which delays reads.
    let current_share = tree.get_rewritten_share()?;
    if statistics.stale_value_bytes > 0 && !(share / 4.0..=share).contains(&current_share) {
        tree.reopen_engine(Some(if share < 1.0 { share / 2.0 } else { share }))?;
    }
    Ok(())
}
