//! Gives functions their shares of the CPU, without a cgroup or a privilege.
//!
//! A host that forbids these calls can still run the function. See `journal/function-resources.md` and
//! `journal/long-function-starved.md`.

use std::fs;

use nix::libc;
use nix::unistd::getsid;
use procfs::process::{Process, Stat};
use rustix::process::{Pid, getpriority_process, nice, setpriority_process};

/// Added to the node's nice value. On a shared core, a thread of the node then gets twice the time.
const SHORT_NICE_INCREMENT: i32 = 3;
/// A thread of a short function gets twice the time of a long one's.
const LONG_NICE_INCREMENT: i32 = 6;
const MAX_NICE_VALUE: i32 = 19;
/// The scheduler's weights of two adjacent nice values have this ratio.
const WEIGHT_RATIO: f64 = 1.25;

/// Lowers the priority of this process, which is about to execute a function's command.
pub(super) fn lower_priority(is_long: bool) {
    let _ = nice(match is_long {
        true => LONG_NICE_INCREMENT,
        false => SHORT_NICE_INCREMENT,
    });
}

/// Lowers the priorities of a long function's runnable threads, so that all but the oldest together have
/// the weight of one. Only a privileged process could raise them again, so the oldest keeps its own.
pub(super) fn limit_total_weight(processes: &[Stat]) {
    let mut threads = Vec::from_iter(processes.iter().flat_map(list_threads));
    threads.retain(|thread| thread.state == 'R');
    threads.sort_by_key(|thread| (thread.starttime, thread.pid));
    let threads = threads.get(1..).unwrap_or_default();
    let increment = LONG_NICE_INCREMENT + (threads.len() as f64).log(WEIGHT_RATIO).max(0.0) as i32;
    let nice_value = MAX_NICE_VALUE.min(getpriority_process(None).unwrap_or(0) + increment);
    for thread in threads {
        if thread.nice < nice_value.into() {
            let _ = setpriority_process(Pid::from_raw(thread.pid), nice_value);
        }
        if increment > MAX_NICE_VALUE {
            // Unlike any nice value, this policy makes the core count as idle for a thread that wakes.
            // SAFETY: an all-zero `sched_param` is valid, and the call only reads it.
            unsafe { libc::sched_setscheduler(thread.pid, libc::SCHED_IDLE, &std::mem::zeroed()) };
        }
    }
}

fn list_threads(process: &Stat) -> Vec<Stat> {
    if process.num_threads == 1 {
        return vec![process.clone()];
    }
    let threads = Process::new(process.pid).and_then(|process| process.tasks());
    let threads = threads.into_iter().flatten().flatten();
    threads.filter_map(|thread| thread.stat().ok()).collect()
}

/// With `sched_autogroup_enabled`, each session gets an equal share of the CPU, whatever the nice values
/// of its processes. So a session that a function starts gets the highest of those values.
pub(super) fn set_autogroup_priority(process: &Stat) {
    if getsid(None).is_ok_and(|node_session| process.session != node_session.as_raw()) {
        let path = format!("/proc/{}/autogroup", process.pid);
        let text = fs::read_to_string(&path).unwrap_or_default();
        let nice_value = (text.split_whitespace().last()).and_then(|text| text.parse::<i64>().ok());
        if nice_value.is_some_and(|nice_value| nice_value < process.nice) {
            // The kernel allows one change in 100 ms, so this may succeed only in a later sample.
            let _ = fs::write(path, process.nice.to_string());
        }
    }
}
