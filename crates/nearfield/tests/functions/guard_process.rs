//! Pauses the process that watches a function's protected paths, as a shortage of CPU time does.

use std::fs;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, getpgid, getpgrp};

use crate::fixture::TestRunner;

/// Returns the guard of the process `function`, once it has stopped.
pub fn stop_guard(runner: &mut TestRunner, function: Pid) -> Result<Pid> {
    let helpers = list_reaper_helpers(function)?;
    ensure!(helpers.len() == 1, "expected one helper: {helpers:?}");
    kill(helpers[0], Signal::SIGSTOP)?;
    runner.wait_until(|_| {
        read_status_field(helpers[0], "State:").is_ok_and(|state| state.starts_with('T'))
    });
    Ok(helpers[0])
}

fn read_status_field(pid: Pid, prefix: &str) -> Result<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let value = status.lines().find_map(|line| line.strip_prefix(prefix));
    Ok(value
        .with_context(|| format!("no field {prefix}"))?
        .trim()
        .into())
}

fn get_parent(pid: Pid) -> Result<Pid> {
    Ok(Pid::from_raw(read_status_field(pid, "PPid:")?.parse()?))
}

/// Returns the processes that watch the protected paths for the reaper of `function`. It omits
/// the sentinel in this process group, because a stopped sentinel also stops `function`.
fn list_reaper_helpers(function: Pid) -> Result<Vec<Pid>> {
    let reaper = get_parent(function)?;
    ensure!(
        get_parent(reaper)? == Pid::this(),
        "{reaper} is not a reaper of this test"
    );
    Ok(fs::read_dir("/proc")?
        .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
        .map(Pid::from_raw)
        .filter(|&pid| pid != function && get_parent(pid).ok() == Some(reaper))
        .filter(|&pid| getpgid(Some(pid)) != Ok(getpgrp()))
        .collect())
}
