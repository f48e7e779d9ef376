//! Reads from `/proc` what the processes below each reaper use. It blocks, so it needs a thread.

use std::fs;
use std::time::Duration;

use nix::unistd::getsid;
use procfs::process::{Stat, StatFlags};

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
}

pub(super) fn sample_trees(table: &mut ProcessTable, targets: &[SampleTarget]) -> Vec<Sample> {
    let pids_by_root = table.list_trees();
    let sample_target = |target: &SampleTarget| {
        sample_tree(
            target.reaper_pid,
            pids_by_root.get(&target.reaper_pid)?,
            target.max_bytes,
        )
    };
    Vec::from_iter((targets.iter()).map(|target| sample_target(target).unwrap_or_default()))
}

fn sample_tree(reaper_pid: i32, pids: &[i32], max_bytes: Option<u64>) -> Option<Sample> {
    let mut stats = Vec::from_iter(pids.iter().filter_map(|pid| read_stat(*pid)));
    let count_ticks = |stat: &Stat| stat.utime + stat.stime + (stat.cutime + stat.cstime) as u64;
    let tick_count: u64 = stats.iter().map(count_ticks).sum();
    let reaper = stats.swap_remove(stats.iter().position(|stat| stat.pid == reaper_pid)?);
    // The reaper's helper processes are forks of it.
    stats.retain(|stat| {
        stat.comm != reaper.comm || stat.flags & StatFlags::PF_FORKNOEXEC.bits() == 0
    });
    stats.iter().for_each(set_autogroup_priority);
    let resident_bytes = stats.iter().map(get_resident_bytes).sum();
    // The exact figure needs a walk of the page tables, and is never the higher one.
    let excess_memory_bytes = max_bytes
        .filter(|max_bytes| resident_bytes > *max_bytes)
        .and_then(|max_bytes| Some(measure_tree_memory(&stats)).filter(|bytes| *bytes > max_bytes));
    Some(Sample {
        cpu_time: Duration::from_millis(tick_count * 1000 / procfs::ticks_per_second()),
        resident_bytes,
        excess_memory_bytes,
    })
}

/// With `sched_autogroup_enabled`, each session gets an equal share of the CPU, whatever the nice values
/// of its processes. So a session that a function starts gets the function's value too.
fn set_autogroup_priority(stat: &Stat) {
    if getsid(None).is_ok_and(|node_session| stat.session != node_session.as_raw()) {
        let (path, nice) = (
            format!("/proc/{}/autogroup", stat.pid),
            stat.nice.to_string(),
        );
        if fs::read_to_string(&path).is_ok_and(|text| text.ends_with(" nice 0\n")) {
            // The kernel allows one change in 100 ms, so this may succeed only in a later sample.
            let _ = fs::write(path, nice);
        }
    }
}
