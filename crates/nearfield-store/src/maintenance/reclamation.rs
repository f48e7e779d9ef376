//! Decides when to compact the whole tree, which returns the space of deleted entries.
//!
//! Ordinary compactions do that only as new writes push the tombstones down, so never on an idle node.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use nix::sys::resource::{Resource, getrlimit};

use super::Maintenance;
use crate::error::JobResult;
use crate::space::Job;
use crate::tree::TreeStatistics;

const MIN_GARBAGE_BYTES: u64 = 1 << 20;
const SEGMENT_BYTES: u64 = 64 << 10;
/// Each reclamation adds this many times its duration, and at least `MIN_PAUSE`, to a debt that
/// passing time repays. A full disk, or garbage of half the size of the tables, ignores the debt.
const PAUSE_FACTOR: u32 = 50;
const MIN_PAUSE: Duration = Duration::from_secs(20);
/// The debt of this many reclamations delays nothing, so the end of a long deletion does not wait.
const UNDELAYED_COUNT: u32 = 3;
/// A compaction keeps every value file that it rewrites open, with a buffer of 32 KiB.
const MAX_REWRITTEN_FILE_COUNT: u64 = 4096;
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 4;
/// A file is rewritten once a quarter of it is stale, and files differ in size.
const REWRITTEN_BYTES_PER_STALE_BYTE: u64 = 6;

pub(super) struct Reclamation {
    /// The start of the reclamation in progress, which is a series of major compactions.
    start_time: Option<Instant>,
    repayment_time: Instant,
    next_start_time: Instant,
    /// Stale bytes that the last reclamation left, because their files are mostly live.
    residual_bytes: u64,
}

impl Reclamation {
    pub fn new() -> Self {
        Self {
            start_time: None,
            repayment_time: Instant::now(),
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
            results,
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
        limit_rewritten_files(maintenance, &before, available_bytes - before.table_bytes)?;
        tree.run_major_compaction(level_0_run_count)?;
        deleted_segment_count.fetch_sub(segment_count, Ordering::Relaxed);
        let after = tree.get_statistics()?;
        space.measure_usage(&after, results)?;
        let [old_bytes, new_bytes] = [before, after].map(|tree| tree.stale_value_bytes);
        if self.record_compaction(old_bytes, new_bytes, is_first_compaction) {
            self.finish_reclamation(start_time.elapsed());
        }
        Ok(true)
    }

    /// Takes the stale bytes before and after a compaction, and returns whether it was the last.
    /// The first one turns deletions into stale bytes, and the following ones free those.
    fn record_compaction(&mut self, old_bytes: u64, new_bytes: u64, is_first: bool) -> bool {
        let has_changed = new_bytes.abs_diff(old_bytes) > old_bytes / 100;
        // Deletions that arrive during a reclamation leave stale bytes that the next one can free.
        self.residual_bytes = if has_changed { 0 } else { new_bytes };
        new_bytes == 0 || !(is_first || has_changed && new_bytes < old_bytes)
    }

    fn finish_reclamation(&mut self, duration: Duration) {
        let (now, pause) = (Instant::now(), MIN_PAUSE.max(PAUSE_FACTOR * duration));
        self.start_time = None;
        self.repayment_time = self.repayment_time.max(now) + pause;
        self.next_start_time =
            now + (self.repayment_time - now).saturating_sub(UNDELAYED_COUNT * pause);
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
    maintenance: &Maintenance,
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
    let current_share = maintenance.tree.get_rewritten_share()?;
    if statistics.stale_value_bytes > 0 && !(share / 4.0..=share).contains(&current_share) {
        let share = if share < 1.0 { share / 2.0 } else { share };
        maintenance.reopen_engine(Job::Compaction, Some(share))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEBIBYTE: u64 = 1 << 20;

    fn is_due_with_stale_bytes(reclamation: &Reclamation, stale_value_bytes: u64) -> bool {
        let statistics = TreeStatistics {
            used_bytes: 4000 * MEBIBYTE,
            table_bytes: 600 * MEBIBYTE,
            stale_value_bytes,
            value_file_count: 200,
            entry_count: 14_000_000,
            tombstone_count: 0,
            level_0_run_count: 0,
        };
        reclamation.is_due(&statistics, 0, false)
    }

    #[test]
    fn deletions_during_a_reclamation_start_another_and_unfreeable_bytes_do_not() {
        let mut reclamation = Reclamation::new();
        assert!(!reclamation.record_compaction(0, 50 * MEBIBYTE, true));
        assert!(reclamation.record_compaction(50 * MEBIBYTE, 200 * MEBIBYTE, false));
        reclamation.finish_reclamation(Duration::from_secs(40));
        assert!(is_due_with_stale_bytes(&reclamation, 200 * MEBIBYTE));

        assert!(!reclamation.record_compaction(200 * MEBIBYTE, 9 * MEBIBYTE, true));
        assert!(reclamation.record_compaction(9 * MEBIBYTE, 9 * MEBIBYTE, false));
        reclamation.finish_reclamation(Duration::from_secs(40));
        assert!(!is_due_with_stale_bytes(&reclamation, 9 * MEBIBYTE));
    }

    #[test]
    fn continuous_deletions_wait_for_their_budget_or_for_much_garbage() {
        let mut reclamation = Reclamation::new();
        (0..=UNDELAYED_COUNT).for_each(|_| reclamation.finish_reclamation(Duration::from_secs(40)));
        assert!(!is_due_with_stale_bytes(&reclamation, 200 * MEBIBYTE));
        assert!(is_due_with_stale_bytes(&reclamation, 300 * MEBIBYTE));
    }
}
