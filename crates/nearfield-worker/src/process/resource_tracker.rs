//! Kills a function's processes at once, but lets Python's resource tracker remove their shared memory.
//!
//! The tracker runs none of the function's code, and exits once every other process has closed its pipe.
//! See `journal/worker-cleanup.md`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getpid};
use procfs::process::Process;

use super::reaper::{CLEANUP_TIMEOUT, read_children};

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Kills this process's descendants except `helper_pids` and resource trackers, and waits up to
/// [`CLEANUP_TIMEOUT`] for the trackers to exit. It does nothing where [`read_children`] fails.
pub(super) fn kill_all_but_trackers(helper_pids: &[Pid]) {
    let deadline = Instant::now() + CLEANUP_TIMEOUT;
    let mut tracker_pids = Vec::new();
    loop {
        // A fork can complete during a pass, so each pass lists the processes again.
        for pid in stop_descendants(&[helper_pids, &tracker_pids].concat()) {
            if is_resource_tracker(pid) {
                tracker_pids.push(pid);
                let _ = kill(pid, Signal::SIGCONT);
            } else {
                let _ = kill(pid, Signal::SIGKILL);
            }
        }
        tracker_pids.retain(|&pid| is_resource_tracker(pid));
        if tracker_pids.is_empty() || Instant::now() >= deadline {
            return;
        }
        sleep(POLL_INTERVAL);
    }
}

/// Stops and returns the descendants except `excluded_pids`, so that none can react to another's death.
fn stop_descendants(excluded_pids: &[Pid]) -> Vec<Pid> {
    let (mut parent_pids, mut stopped_pids) = (vec![getpid()], Vec::new());
    while let Some(parent_pid) = parent_pids.pop() {
        for pid in read_children(parent_pid).unwrap_or_default() {
            if !excluded_pids.contains(&pid) && kill(pid, Signal::SIGSTOP).is_ok() {
                parent_pids.push(pid);
                stopped_pids.push(pid);
            }
        }
    }
    stopped_pids
}

/// Matches `python -c "from MODULE.resource_tracker import main..."`, as `multiprocessing` and joblib
/// start it. A process that has exited has no arguments.
fn is_resource_tracker(pid: Pid) -> bool {
    let arguments = Process::new(pid.as_raw()).and_then(|process| process.cmdline());
    let is_tracker_code = |argument: &String| {
        let module = argument
            .strip_prefix("from ")
            .and_then(|code| code.split_once(" import main;"));
        module.is_some_and(|(module, _)| module.ends_with(".resource_tracker"))
    };
    arguments.is_ok_and(|arguments| arguments.iter().any(is_tracker_code))
}
