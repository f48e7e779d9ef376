//! Observes this host through `/proc`: steal time, CPU time by role, and which processes are alive.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::bench::clock::get_unix_us;
use crate::bench::topology::read_process_groups;

/// The unit of CPU times in `/proc`, which Linux fixes at 100 Hz.
const TICKS_PER_SECOND: f64 = 100.0;
const LOAD_ROLE: &str = "load";

/// Mean CPU use, in cores, while requests were being sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostUsage {
    pub core_count: usize,
    /// Includes interrupts and unrelated processes.
    pub busy_cores: f64,
    /// Time that the hypervisor withheld from runnable virtual CPUs.
    pub steal_cores: f64,
    /// Node roles appear only for a local cluster. `load` is the load generator.
    pub cores_by_role: BTreeMap<String, f64>,
}

pub struct HostMonitor {
    data_directory: Option<PathBuf>,
    /// Keeps the groups of killed nodes, whose processes can outlive their entry in `cluster.json`.
    roles_by_group: HashMap<u32, &'static str>,
    processes: HashMap<u32, ProcessUsage>,
    first_sample: Option<HostSample>,
}

struct ProcessUsage {
    role: &'static str,
    initial_ticks: u64,
    ticks: u64,
    start_ticks: u64,
    last_alive_us: u64,
}

#[derive(Clone, Copy)]
struct HostSample {
    unix_us: u64,
    core_count: usize,
    busy_ticks: u64,
    steal_ticks: u64,
}

#[derive(Debug, PartialEq)]
struct ProcessStat {
    parent: u32,
    group: u32,
    ticks: u64,
    /// The start time since boot, which tells a process from a later one with its ID.
    start_ticks: u64,
}

impl HostMonitor {
    /// `data_directory` is that of a local cluster. Usage counts from the first sample.
    pub fn new(data_directory: Option<PathBuf>) -> Self {
        Self {
            data_directory,
            roles_by_group: HashMap::new(),
            processes: HashMap::new(),
            first_sample: None,
        }
    }

    /// Samples every process and returns the mean usage since the first sample.
    pub fn sample_usage(&mut self) -> Result<HostUsage> {
        let sample = read_host_sample()?;
        // `cluster.json` is absent while a cluster is stopped, which a run may be there to observe.
        if let Some(Ok(groups)) = self.data_directory.as_deref().map(read_process_groups) {
            self.roles_by_group.extend(groups);
        }
        let own_pid = std::process::id();
        for entry in fs::read_dir("/proc")? {
            let Ok(pid) = entry?.file_name().to_string_lossy().parse() else {
                continue;
            };
            let Some(stat) = read_process_stat(pid) else {
                continue;
            };
            let role = match self.roles_by_group.get(&stat.group) {
                Some(role) => role,
                None if pid == own_pid || stat.parent == own_pid => LOAD_ROLE,
                None => continue,
            };
            let initial_ticks = if self.first_sample.is_none() {
                stat.ticks
            } else {
                0
            };
            let initial = ProcessUsage {
                role,
                initial_ticks,
                ticks: 0,
                start_ticks: 0,
                last_alive_us: 0,
            };
            let usage = self.processes.entry(pid).or_insert(initial);
            usage.ticks = stat.ticks;
            usage.start_ticks = stat.start_ticks;
            usage.last_alive_us = sample.unix_us;
        }

        let first = *self.first_sample.get_or_insert(sample);
        let seconds = sample.unix_us.saturating_sub(first.unix_us).max(1) as f64 / 1e6;
        let to_cores =
            |ticks: u64| (ticks as f64 / TICKS_PER_SECOND / seconds * 100.0).round() / 100.0;
        let mut ticks_by_role = BTreeMap::new();
        for usage in self.processes.values() {
            *ticks_by_role.entry(usage.role).or_default() +=
                usage.ticks.saturating_sub(usage.initial_ticks);
        }
        Ok(HostUsage {
            core_count: sample.core_count,
            busy_cores: to_cores(sample.busy_ticks.saturating_sub(first.busy_ticks)),
            steal_cores: to_cores(sample.steal_ticks.saturating_sub(first.steal_ticks)),
            cores_by_role: ticks_by_role
                .into_iter()
                .map(|(role, ticks)| (role.to_owned(), to_cores(ticks)))
                .collect(),
        })
    }

    /// Returns the last time at which `pid` was seen alive, or `None` if it still is. A process on
    /// another host cannot be seen, so it may have exited at any time.
    pub fn find_last_alive_time(&self, pid: u32) -> Option<u64> {
        if self.data_directory.is_none() {
            return Some(0);
        }
        let usage = self.processes.get(&pid);
        let is_alive = read_process_stat(pid)
            .is_some_and(|stat| usage.is_none_or(|usage| usage.start_ticks == stat.start_ticks));
        (!is_alive).then(|| usage.map_or(0, |usage| usage.last_alive_us))
    }
}

fn read_host_sample() -> Result<HostSample> {
    let text = fs::read_to_string("/proc/stat").context("cannot read /proc/stat")?;
    let ticks: Vec<u64> = text
        .split_whitespace()
        .skip(1)
        .map_while(|field| field.parse().ok())
        .collect();
    let [
        user,
        nice,
        system,
        _idle,
        _iowait,
        irq,
        softirq,
        steal_ticks,
    ] = *ticks
        .first_chunk()
        .context("/proc/stat has fewer than 8 CPU times")?;
    Ok(HostSample {
        unix_us: get_unix_us(),
        core_count: text
            .lines()
            .skip(1)
            .take_while(|line| line.starts_with("cpu"))
            .count(),
        busy_ticks: user + nice + system + irq + softirq,
        steal_ticks,
    })
}

/// Returns `None` for a process that has exited.
fn read_process_stat(pid: u32) -> Option<ProcessStat> {
    parse_process_stat(&fs::read_to_string(format!("/proc/{pid}/stat")).ok()?)
}

fn parse_process_stat(text: &str) -> Option<ProcessStat> {
    // The command name may contain spaces and parentheses.
    let fields: Vec<_> = text.rsplit_once(") ")?.1.split(' ').take(20).collect();
    let [state, parent, group, .., user_ticks, system_ticks] = *fields.first_chunk::<13>()?;
    if matches!(state, "Z" | "X") {
        return None;
    }
    Some(ProcessStat {
        parent: parent.parse().ok()?,
        group: group.parse().ok()?,
        ticks: user_ticks.parse::<u64>().ok()? + system_ticks.parse::<u64>().ok()?,
        start_ticks: fields.get(19)?.parse().ok()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_process_is_alive_and_a_zombie_is_not() {
        let parse = |state| {
            parse_process_stat(&format!(
                "7 (a) b) {state} 1 5 5 0 -1 0 9 0 0 0 30 12 0 0 20 0 1 0 77 0"
            ))
        };
        assert_eq!(
            parse("T"),
            Some(ProcessStat {
                parent: 1,
                group: 5,
                ticks: 42,
                start_ticks: 77,
            })
        );
        assert_eq!(parse("Z"), None);
    }

    #[test]
    fn a_process_has_exited_if_another_has_its_id() {
        let directory = tempfile::tempdir().unwrap();
        let mut monitor = HostMonitor::new(Some(directory.path().into()));
        monitor.sample_usage().unwrap();
        let pid = std::process::id();
        assert_eq!(monitor.find_last_alive_time(pid), None);

        let usage = monitor.processes.get_mut(&pid).unwrap();
        usage.start_ticks -= 1;
        let expected = Some(usage.last_alive_us);
        assert_eq!(monitor.find_last_alive_time(pid), expected);
    }
}
