//! The thread that flushes sealed segments and measures disk space.

use std::sync::atomic::Ordering;

use nearfield_replication::Table;

use super::Maintenance;
use super::compactor::has_compaction_space;
use crate::error::{JobResult, Result};
use crate::key::has_table;
use crate::log::SealedSegment;
use crate::space::Job;
use crate::tree::TreeWriter;

/// Compactions stop throttling their writes at this many runs.
const URGENT_LEVEL_0_RUN_COUNT: usize = 24;
/// Flushes wait at this many runs, since a read of the tree searches each.
const MAX_LEVEL_0_RUN_COUNT: usize = 48;

pub(super) fn run_flushes(maintenance: &Maintenance) -> Result<()> {
    let mut writer = TreeWriter::new(&maintenance.tree)?;
    maintenance.run_steps(Job::Flush, || flush_if_due(maintenance, &mut writer))
}

fn flush_if_due(maintenance: &Maintenance, writer: &mut TreeWriter) -> JobResult<bool> {
    let statistics = maintenance.tree.get_statistics()?;
    let available_bytes = maintenance.space.measure_usage(&statistics)?;
    let run_count = statistics.level_0_run_count;
    (maintenance.tree.control).set_urgent(run_count >= URGENT_LEVEL_0_RUN_COUNT);
    let Some(SealedSegment { buffer, checkpoint }) =
        maintenance.lock_state().sealed_segment.clone()
    else {
        return Ok(false);
    };
    let must_compact =
        run_count >= MAX_LEVEL_0_RUN_COUNT && has_compaction_space(&statistics, available_bytes);
    if must_compact || available_bytes <= 2 * buffer.segment.len() as u64 {
        return Ok(false);
    }
    let records: Vec<_> = buffer.sort_records().collect();
    let deleted_segment_count = (records.iter())
        .filter(|(key, value)| value.is_none() && has_table(key, Table::Segments))
        .count();
    writer.flush_records(records, checkpoint)?;
    (maintenance.deleted_segment_count).fetch_add(deleted_segment_count as u64, Ordering::Relaxed);
    // The event loop reuses the buffer as soon as the flush has ended.
    drop(buffer);
    maintenance.finish_flush();
    Ok(true)
}
