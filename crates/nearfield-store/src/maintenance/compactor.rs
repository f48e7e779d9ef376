//! The thread that compacts the tree, builds the filter of outcomes and reclaims space.

use std::ops::RangeInclusive;

use nearfield_replication::StorageError;

use super::Maintenance;
use super::reclamation::Reclamation;
use crate::error::{JobResult, Result};
use crate::space::Job;
use crate::tree::{FilterBuild, Tree, TreeStatistics};

/// The number of flushes between compactions of level 0. Each process draws its own, so that
/// replicas do not compact together.
const LEVEL_0_RUN_COUNTS: RangeInclusive<u8> = 12..=20;
/// Levels 0 and 1, or one table and those that it overlaps in the next level, with slack.
const MAX_COMPACTION_BYTES: u64 = 384 << 20;

struct Compactor<'a> {
    maintenance: &'a Maintenance,
    level_0_run_count: u8,
    /// The entry count and the level-0 run count when the tree last needed no compaction.
    compacted_shape: Option<(u64, usize)>,
    filter_build: Option<FilterBuild>,
    reclamation: Reclamation,
}

pub(super) fn run_compactions(maintenance: &Maintenance) -> Result<()> {
    let mut compactor = Compactor {
        maintenance,
        level_0_run_count: rand::random_range(LEVEL_0_RUN_COUNTS),
        compacted_shape: None,
        filter_build: None,
        reclamation: Reclamation::new(),
    };
    let result = maintenance.run_steps(Job::Compaction, || compactor.run_step());
    result.map_err(|error| find_unreadable_table(&maintenance.tree).unwrap_or(error))
}

pub(super) fn has_compaction_space(statistics: &TreeStatistics, available_bytes: u64) -> bool {
    available_bytes > statistics.table_bytes.min(MAX_COMPACTION_BYTES)
}

/// A compaction's error does not tell a bad sector from a failed write, which a restart may cure.
fn find_unreadable_table(tree: &Tree) -> Option<StorageError> {
    let error = tree
        .visit_keys(&[0], &[u8::MAX; 2], usize::MAX, |_| {})
        .err();
    error.filter(|error| matches!(error, StorageError::Corrupt(_)))
}

impl Compactor<'_> {
    fn run_step(&mut self) -> JobResult<bool> {
        let Maintenance { tree, space, .. } = self.maintenance;
        let statistics = tree.get_statistics()?;
        let available_bytes = space.get_available_bytes();
        if self.filter_build.is_none() {
            self.filter_build = FilterBuild::start_if_due(tree)?;
        }
        if let Some(build) = self.filter_build.take() {
            self.filter_build = build.run_step(tree)?;
        }
        let shape = (statistics.entry_count, statistics.level_0_run_count);
        let has_worked = if self.compacted_shape != Some(shape)
            && has_compaction_space(&statistics, available_bytes)
            && tree.run_compaction(self.level_0_run_count)?
        {
            true
        } else {
            self.compacted_shape =
                has_compaction_space(&statistics, available_bytes).then_some(shape);
            self.reclamation
                .run_step(self.maintenance, self.level_0_run_count)?
        };
        if has_worked {
            // A flush may be waiting for fewer runs, or for space.
            self.maintenance.update_state(|_| {});
        }
        Ok(has_worked || self.filter_build.is_some())
    }
}
