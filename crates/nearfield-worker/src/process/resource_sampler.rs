//! Reads from `/proc` what the processes below each reaper use. It blocks, so it needs a thread.

use std::time::Duration;

use procfs::process::{Stat, StatFlags};

use super::priority::{limit_total_weight, set_autogroup_priority};
use super::process_table::{ProcessTable, read_stat};
use super::tree_memory::{get_resident_bytes, measure_tree_memory};

/// What a reaper's descendants use.
#[derive(Default)]
pub(super) struct Sample {
    /// It includes the descendants that have exited.
    pub cpu_time: Duration,
    /// The sum of their resident sets, which counts a shared page once for each process.
    pub resident_bytes: u64,
    /// Their memory as `memory_bytes` counts it, if that exceeds the limit.
    pub excess_memory_bytes: Option<u64>,
}

pub(super) struct SampleTarget {
    pub reaper_pid: i32,
    /// The function's `memory_bytes`.
    pub max_bytes: Option<u64>,
    pub is_long: bool,
}

pub(super) fn sample_trees(table: &mut ProcessTable, targets: &[SampleTarget]) -> Vec<Sample> {
    let pids_by_root = table.list_trees();
    let sample_target =
        |target: &SampleTarget| sample_tree(target, pids_by_root.get(&target.reaper_pid)?);
    Vec::from_iter((targets.iter()).map(|target| sample_target(target).unwrap_or_default()))
}

fn sample_tree(target: &SampleTarget, pids: &[i32]) -> Option<Sample> {
    let mut stats = Vec::from_iter(pids.iter().filter_map(|pid| read_stat(*pid)));
    let count_ticks = |stat: &Stat| stat.utime + stat.stime + (stat.cutime + stat.cstime) as u64;
    let tick_count: u64 = stats.iter().map(count_ticks).sum();
    let reaper = stats.swap_remove(
        stats
            .iter()
            .position(|stat| stat.pid == target.reaper_pid)?,
    );
    // The reaper's helper processes are forks of it.
    stats.retain(|stat| {
        stat.comm != reaper.comm || stat.flags & StatFlags::PF_FORKNOEXEC.bits() == 0
    });
    if target.is_long {
        limit_total_weight(&stats);
    }
    stats.iter().for_each(set_autogroup_priority);
    let resident_bytes = stats.iter().map(get_resident_bytes).sum();
    // The exact figure needs a walk of the page tables, and is never the higher one.
    let excess_memory_bytes = (target.max_bytes)
        .filter(|max_bytes| resident_bytes > *max_bytes)
        .and_then(|max_bytes| Some(measure_tree_memory(&stats)).filter(|bytes| *bytes > max_bytes));
    Some(Sample {
        cpu_time: Duration::from_millis(tick_count * 1000 / procfs::ticks_per_second()),
        resident_bytes,
        excess_memory_bytes,
    })
}
