//! Gives each node cores of its own, as it would have on a machine of its own.

use std::fs;

use anyhow::{Result, ensure};
use nearfield_local::harness::LocalCluster;
use nearfield_wire::Role;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// Dropping it returns every core to this process.
pub struct CorePartition {
    all_cores: Vec<usize>,
}

impl CorePartition {
    /// Divides this process's cores evenly between itself, the routers and the compute nodes.
    pub fn apply(cluster: &LocalCluster) -> Result<Self> {
        let affinity = sched_getaffinity(Pid::this())?;
        let all_cores =
            Vec::from_iter((0..CpuSet::count()).filter(|&core| affinity.is_set(core) == Ok(true)));
        let mut pids = vec![std::process::id()];
        for role in [Role::Edge, Role::ZoneRouter, Role::Compute] {
            pids.extend(cluster.list_nodes(role)?.iter().map(|node| node.pid));
        }
        let cores_per_node = all_cores.len() / pids.len();
        ensure!(cores_per_node > 0, "--pin-nodes needs {} cores", pids.len());
        for (pid, cores) in pids.into_iter().zip(all_cores.chunks(cores_per_node)) {
            pin_process_tree(pid, cores);
        }
        Ok(Self { all_cores })
    }
}

impl Drop for CorePartition {
    fn drop(&mut self) {
        pin_process_tree(std::process::id(), &self.all_cores);
    }
}

/// Skips the threads and processes that exit meanwhile.
fn pin_process_tree(pid: u32, cores: &[usize]) {
    let mut affinity = CpuSet::new();
    for &core in cores {
        affinity.set(core).expect("the core came from a CpuSet");
    }
    for thread in fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten()
        .flatten()
    {
        if let Ok(thread_id) = thread.file_name().to_string_lossy().parse() {
            let _ = sched_setaffinity(Pid::from_raw(thread_id), &affinity);
        }
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        for child_pid in children.split_whitespace().flat_map(str::parse) {
            pin_process_tree(child_pid, cores);
        }
    }
}
