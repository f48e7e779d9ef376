//! Asks the kernel whether a function's processes are running, waiting or stopped.

use std::fs;

use nix::unistd::Pid;
use procfs::process::Process;
use tokio::task::spawn_blocking;

/// The mount point of each kind of freezer, its file, and that file's line while it is frozen.
const FREEZERS: [(&str, &str, &str); 3] = [
    ("/sys/fs/cgroup", "cgroup.events", "frozen 1"),
    ("/sys/fs/cgroup/unified", "cgroup.events", "frozen 1"),
    ("/sys/fs/cgroup/freezer", "freezer.state", "FROZEN"),
];

/// Returns whether a signal, a debugger or a cgroup freezer has stopped the reaper or a descendant.
pub(crate) async fn is_stopped(reaper_pid: Pid) -> bool {
    matches_any_process(reaper_pid, |process| {
        is_frozen(process) || (process.stat()).is_ok_and(|stat| matches!(stat.state, 'T' | 't'))
    })
    .await
}

/// Returns whether any thread below the reaper is runnable or waits for a disk.
pub(crate) async fn is_busy(reaper_pid: Pid) -> bool {
    matches_any_process(reaper_pid, |process| {
        let mut threads = process.tasks().into_iter().flatten().flatten();
        threads.any(|thread| (thread.stat()).is_ok_and(|stat| matches!(stat.state, 'R' | 'D')))
    })
    .await
}

async fn matches_any_process(root_pid: Pid, predicate: fn(&Process) -> bool) -> bool {
    let search = spawn_blocking(move || {
        let mut pids = vec![root_pid.as_raw()];
        while let Some(pid) = pids.pop() {
            let Ok(process) = Process::new(pid) else {
                continue;
            };
            if predicate(&process) {
                return true;
            }
            let threads = process.tasks().into_iter().flatten().flatten();
            let children = threads.flat_map(|thread| thread.children()).flatten();
            pids.extend(children.map(u32::cast_signed));
        }
        false
    });
    search.await.unwrap_or(false)
}

fn is_frozen(process: &Process) -> bool {
    let cgroups = process.cgroups().into_iter().flatten();
    cgroups.into_iter().any(|cgroup| {
        let freezers = match cgroup.controllers.as_slice() {
            [] => &FREEZERS[..2],
            [controller] if controller == "freezer" => &FREEZERS[2..],
            _ => &[],
        };
        freezers.iter().any(|(mount_point, file, frozen_line)| {
            fs::read_to_string(format!("{mount_point}{}/{file}", cgroup.pathname))
                .is_ok_and(|text| text.lines().any(|line| line == *frozen_line))
        })
    })
}
