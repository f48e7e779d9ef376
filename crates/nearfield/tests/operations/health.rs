//! What `status`, its `--wait` and the metrics say about nodes that cannot do their share.

use std::fs;

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Kill, Restart};
use nearfield_testkit::local::harness::{LocalCluster, wait_until};

use crate::{BINARY, TIMEOUT};

/// Only the first worker of each node starts, until the file `repaired` exists.
const WORKER: &str = r#"
mkdir "started-$NEARFIELD_NODE" 2>/dev/null || [ -e repaired ] || { echo "no GPU left" >&2; exit 1; }
echo '{"type": "ready", "protocol": 1}' >&0
exec cat >/dev/null
"#;
const FUNCTIONS: &str = r#"
[[function]]
name = "/test/model"
version = "1"
kind = "worker"
concurrency = 2
command = ["sh", "worker.sh"]
"#;

fn wait_for_status_text(cluster: &LocalCluster, expected: &str) -> Result<()> {
    wait_until(&format!("status says {expected:?}"), TIMEOUT, || {
        Ok(cluster.run_command(&["status"])?.contains(expected))
    })
}

fn is_healthy(cluster: &LocalCluster, timeout: &str) -> bool {
    cluster.run_command(&["status", "--wait", timeout]).is_ok()
}

#[test]
fn dead_workers_fail_the_wait_until_they_start() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let functions = directory.path().join("functions.toml");
    let script = format!("cd {:?}\n{WORKER}", directory.path());
    fs::write(directory.path().join("worker.sh"), script)?;
    fs::write(&functions, FUNCTIONS)?;
    let option = format!("--functions={}", functions.display());
    let cluster = LocalCluster::start(BINARY, &["--compute-nodes=3", &option])?;
    wait_for_status_text(
        &cluster,
        "1 of 2 workers of version 1 of /test/model are dead",
    )?;
    assert!(!is_healthy(&cluster, "1s"));
    wait_until("the metric shows the dead worker", TIMEOUT, || {
        Ok(cluster.get_metric("compute-0", "nearfield_workers_dead")? == 1.0)
    })?;

    fs::write(directory.path().join("repaired"), "")?;
    assert!(is_healthy(&cluster, "60s"));
    Ok(())
}

#[test]
fn a_full_disk_fails_the_wait() -> Result<()> {
    let setting = "--set=store.free_space_floor_bytes=1000000000000000";
    let cluster = LocalCluster::start(BINARY, &["--compute-nodes=3", setting])?;
    wait_for_status_text(&cluster, "its disk is full")?;
    assert!(!is_healthy(&cluster, "1s"));
    assert_eq!(cluster.get_metric("compute-0", "nearfield_disk_full")?, 1.0);
    Ok(())
}

#[test]
fn a_removed_node_does_not_count_and_a_growing_store_has_a_forecast() -> Result<()> {
    let functions = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/functions.toml");
    let cluster = LocalCluster::start(BINARY, &["--compute-nodes=4", "--functions", functions])?;
    cluster.run_command(&["node", "remove", "compute-3"])?;
    assert!(is_healthy(&cluster, "60s"));
    let mut seeds = 0..;
    wait_until("status shows the days of disk left", TIMEOUT, || {
        for seed in seeds.by_ref().take(20) {
            // The store's size changes only when it has filled a log segment.
            let params = format!(r#"{{"seed":{seed},"result_bytes":100000}}"#);
            cluster.call("edge-0", "/test/fault", &params)?;
        }
        Ok(cluster
            .run_command(&["status"])?
            .contains("the first to fill"))
    })
}

#[test]
fn a_lost_controller_quorum_and_lost_edges_are_outages() -> Result<()> {
    let cluster = LocalCluster::start(
        BINARY,
        &["--zones=1", "--edge-routers=1", "--compute-nodes=3"],
    )?;
    cluster.call("edge-0", "/port/absent", "{}")?;
    wait_until("the failure is in the log", TIMEOUT, || {
        Ok(cluster.run_command(&["failures"])?.contains("/port/absent"))
    })?;
    for node in ["controller-1", "controller-2", "edge-0"] {
        cluster.apply_fault(Kill, node)?;
    }
    wait_for_status_text(
        &cluster,
        "OUTAGE: the controllers have no leader (1 of 3 answer)",
    )?;
    wait_for_status_text(&cluster, "OUTAGE: no edge router is ready")?;

    cluster.apply_fault(Restart, "edge-0")?;
    cluster.wait_until_ready("edge-0")?;
    assert!(
        cluster
            .run_command(&["status", "--json"])?
            .contains("/port/absent")
    );
    Ok(())
}
