//! Lasting losses of several hosts, after which the rest must keep serving without an operator.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use nearfield_membership::LEASE_DURATION;
use nearfield_testkit::local::FaultAction::{Isolate, Kill, Pause, Resume};
use nearfield_testkit::local::harness::{
    LocalCluster, OCR_FUNCTION, build_ocr_params, wait_for_value, wait_until,
};
use nearfield_wire::Role;
use tempfile::TempDir;

use crate::support::*;

const FUNCTION: &str = "/test/worker";
/// For a request that has the key `wait`, the worker logs its node and its process ID in `runs`,
/// and replies once the file `released` exists. It also logs whether an earlier run's process is alive.
const WORKER: &str = r#"
    echo '{"type":"ready","protocol":1}' >&0
    while read -r request; do
        id=$((id + 1))
        case $request in *wait*)
            for pid in $(cut -d' ' -f2 runs); do
                grep -qs '^State:.[^Z]' /proc/$pid/status && echo $pid >> overlaps
            done
            echo "$NEARFIELD_NODE $$" >> runs
            until [ -e released ]; do sleep 0.05; done
        esac
        printf '{"type":"result","id":%d,"length":4}\ndone' $id >&0
    done
"#;

struct Run {
    node: String,
    pid: u32,
}

/// A cluster with one compute node in each of three zones, and routers that cache nothing.
struct WorkerCluster {
    cluster: LocalCluster,
    directory: TempDir,
}

impl WorkerCluster {
    fn start() -> Result<Self> {
        let directory = TempDir::new()?;
        let script = format!("cd {:?}\n{WORKER}", directory.path());
        fs::write(directory.path().join("worker.sh"), script)?;
        fs::write(directory.path().join("runs"), "")?;
        let path = directory.path().join("functions.toml");
        let keys =
            "kind = 'worker'\ncommand = ['sh', 'worker.sh']\nclass = 'long'\nmax_runtime = '5m'";
        fs::write(&path, format!("[[function]]\nname = '{FUNCTION}'\n{keys}"))?;
        let cluster = start_cluster(&[
            "--compute-nodes=3",
            "--set=router.limits.content_store_bytes=0",
            &format!("--functions={}", path.display()),
        ])?;
        Ok(Self { cluster, directory })
    }

    /// Calls the request that waits, until its run with that `index` has begun.
    fn start_run(&self, edge: &str, index: usize) -> Result<Run> {
        wait_for_value("the run begins", TIMEOUT, || {
            let deadline = Duration::from_secs(1);
            (self.cluster).call_with_deadline(edge, FUNCTION, r#"{"wait":1}"#, deadline)?;
            let runs = fs::read_to_string(self.directory.path().join("runs"))?;
            let fields = runs
                .lines()
                .nth(index)
                .and_then(|line| line.split_once(' '));
            fields
                .map(|(node, pid)| {
                    Ok(Run {
                        node: node.into(),
                        pid: pid.parse()?,
                    })
                })
                .transpose()
        })
    }

    fn release_runs(&self) -> Result<()> {
        Ok(fs::write(self.directory.path().join("released"), "")?)
    }

    /// Returns an edge router in the zone of `node`, or in another.
    fn find_edge(&self, node: &str, is_same_zone: bool) -> Result<String> {
        let zone = self.cluster.get_node(node)?.zone;
        let mut edges = self.cluster.list_nodes(Role::Edge)?.into_iter();
        Ok(edges
            .find(|edge| (edge.zone == zone) == is_same_zone)
            .unwrap()
            .name)
    }

    /// Checks that the request gets a result from its second run, which has overlapped no other.
    fn check_rerun(&self, first: &Run) -> Result<()> {
        let edge = self.find_edge(&first.node, false)?;
        self.start_run(&edge, 1)?;
        self.release_runs()?;
        wait_until("the request has a result", TIMEOUT, || {
            Ok(self.cluster.call(&edge, FUNCTION, r#"{"wait":1}"#)?.status == 200)
        })?;
        assert!(!self.directory.path().join("overlaps").exists());
        let runs = fs::read_to_string(self.directory.path().join("runs"))?;
        assert_eq!(runs.lines().count(), 2);
        Ok(())
    }
}

#[test]
fn a_cut_off_zone_kills_its_workers_and_keeps_serving_saved_results() -> Result<()> {
    let workers = WorkerCluster::start()?;
    let cluster = &workers.cluster;
    let saved_params = Vec::from_iter((0..20).map(|index| format!(r#"{{"index":{index}}}"#)));
    for params in &saved_params {
        assert_eq!(cluster.call("edge-0", FUNCTION, params)?.get_text(), "done");
    }
    let run = workers.start_run("edge-0", 0)?;
    let zone = cluster.get_node(&run.node)?.zone;
    let nodes = cluster.load_inventory()?.nodes;
    let other_nodes = nodes.iter().filter(|node| node.zone != zone);
    let other_nodes = Vec::from_iter(other_nodes.map(|node| &*node.name));
    apply_faults(cluster, Pause, &other_nodes)?;
    sleep(2 * LEASE_DURATION);
    assert!(!fs::exists(format!("/proc/{}", run.pid))?);
    let edge = workers.find_edge(&run.node, true)?;
    for params in &saved_params {
        assert_eq!(cluster.call(&edge, FUNCTION, params)?.get_text(), "done");
    }
    apply_faults(cluster, Resume, &other_nodes)?;
    workers.check_rerun(&run)
}

#[test]
fn a_cut_off_node_outlives_its_worker_whose_unsaved_result_is_computed_again() -> Result<()> {
    let workers = WorkerCluster::start()?;
    let run = workers.start_run("edge-0", 0)?;
    workers.cluster.apply_fault(Isolate, &run.node)?;
    workers.release_runs()?;
    workers.check_rerun(&run)?;
    assert!(
        !workers
            .cluster
            .read_log(&run.node)
            .contains("restarting the node")
    );
    Ok(())
}

/// Only the node's own process stops, so its worker runs until the kill timer fires.
#[test]
fn the_worker_of_a_stuck_node_is_dead_before_the_rerun() -> Result<()> {
    let workers = WorkerCluster::start()?;
    let run = workers.start_run("edge-0", 0)?;
    let read_parent = |pid: i32| -> Result<i32> {
        let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
        let mut values = status.lines().filter_map(|line| line.strip_prefix("PPid:"));
        Ok(values.next().unwrap().trim().parse()?)
    };
    let node_pid = read_parent(read_parent(run.pid.cast_signed())?)?;
    // Its supervisor would otherwise prove it dead, without the lease.
    for pid in [read_parent(node_pid)?, node_pid] {
        nix::sys::signal::kill(nix::unistd::Pid::from_raw(pid), nix::sys::signal::SIGSTOP)?;
    }
    workers.check_rerun(&run)?;
    workers.cluster.apply_fault(Kill, &run.node)
}

#[test]
fn loss_of_a_zone_a_host_and_the_controllers_expires_no_other_lease() -> Result<()> {
    // Nodes `compute-{3z}` to `compute-{3z + 2}` are in zone `z`.
    let cluster = start_cluster(&["--compute-nodes=9"])?;
    let nodes = Vec::from_iter((0..9).map(|index| format!("compute-{index}")));
    apply_faults(&cluster, Kill, &["controller-0", "controller-1"])?;
    for node in &nodes[..4] {
        cluster.apply_fault(Kill, node)?;
    }
    sleep(3 * LEASE_DURATION);
    for node in &nodes[4..] {
        cluster.wait_until_ready(node)?;
    }
    let mut seed = 0;
    wait_until("a shard with two replicas runs a request", TIMEOUT, || {
        seed += 1;
        let params = build_ocr_params(seed, 1).to_string();
        Ok(cluster.call("edge-2", OCR_FUNCTION, &params)?.status == 200)
    })
}
