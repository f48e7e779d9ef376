//! Controllers that have all lost their disks, or have only old ones.

use std::process::Command;

use anyhow::Result;
use nearfield_daemon::monitor::status::RoleStatus;
use nearfield_daemon::node::REFUSED_EXIT_CODE;
use nearfield_testkit::local::FaultAction::{Kill, Restart, RestartEmpty};
use nearfield_testkit::local::harness::{LocalCluster, build_ocr_params, wait_until};

use crate::load::{call_ocr, run_under_load};
use crate::support::*;

const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];

fn wait_for_recovery_advice(cluster: &LocalCluster) -> Result<()> {
    wait_until("status advises a recovery", TIMEOUT, || {
        Ok(cluster
            .run_command(&["status"])?
            .contains("bootstrap --recover"))
    })
}

#[test]
fn no_request_notices_the_loss_and_recovery_of_every_controller_disk() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let lost_map = read_map(&cluster)?;
    let history = run_under_load(&cluster, || {
        apply_faults(&cluster, Kill, &CONTROLLERS)?;
        apply_faults(&cluster, RestartEmpty, &CONTROLLERS)?;
        wait_for_recovery_advice(&cluster)?;
        assert_command_fails(&cluster, &["bootstrap"], "bootstrap --recover");
        cluster.run_command(&["bootstrap", "--recover"])?;
        cluster.run_command(&["status", "--wait", "30s"]).map(drop)
    })?;
    let map = read_map(&cluster)?;
    assert!(map.has_ancestor(lost_map.get_position()));
    assert!(
        lost_map
            .iter_records()
            .all(|record| map.is_live(record.incarnation))
    );
    history.check_no_failures(&cluster)
}

#[test]
fn results_survive_a_restart_on_a_map_that_is_older_than_the_nodes_disks() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    cluster.apply_fault(Kill, CONTROLLERS[2])?;
    let mut compute_nodes = Vec::from_iter((0..3).map(|index| format!("compute-{index}")));
    for _ in 0..3 {
        let node = cluster.add_node(nearfield_testkit::local::AddedRole::Compute, None)?;
        cluster.wait_until_ready(&node.name)?;
        compute_nodes.push(node.name);
    }
    wait_until_replicated(&cluster)?;
    let params =
        Vec::from_iter((0..100).map(|seed| build_ocr_params(1 << 40 | seed, 1).to_string()));
    let call_all =
        || Result::<Vec<_>>::from_iter(params.iter().map(|params| call_ocr(&cluster, params)));
    let expected = call_all()?;

    let others = Vec::from_iter(compute_nodes.iter().map(String::as_str).chain(["edge-0"]));
    apply_faults(&cluster, Kill, &CONTROLLERS[..2])?;
    apply_faults(&cluster, Kill, &others)?;
    apply_faults(&cluster, RestartEmpty, &CONTROLLERS[..2])?;
    cluster.apply_fault(Restart, CONTROLLERS[2])?;
    apply_faults(&cluster, Restart, &others)?;
    wait_for_recovery_advice(&cluster)?;
    cluster.run_command(&["bootstrap", "--recover"])?;
    cluster.run_command(&["status", "--wait", "30s"])?;
    assert_eq!(call_all()?, expected);
    assert_eq!(cluster.read_executions()?.len(), params.len());
    Ok(())
}

#[test]
fn up_resumes_a_cluster_whose_controllers_have_lost_their_disks() -> Result<()> {
    let mut cluster = start_cluster(&["--compute-nodes", "3"])?;
    let params = build_ocr_params(1, 1).to_string();
    let expected = call_ocr(&cluster, &params)?;
    let config = cluster.load_config()?;
    cluster.stop()?;
    for name in CONTROLLERS {
        std::fs::remove_dir_all(config.get_node_directory(name))?;
    }
    cluster.resume(&[])?;
    assert_eq!(call_ocr(&cluster, &params)?, expected);
    Ok(())
}

#[test]
fn a_node_with_a_fork_exits_and_rejoins_with_an_empty_disk() -> Result<()> {
    const OTHER_NODES: [&str; 5] = [
        "compute-1",
        "compute-2",
        "compute-3",
        "compute-4",
        "compute-5",
    ];
    let cluster = start_cluster(&[])?;
    let params = Vec::from_iter((0..50).map(|seed| build_ocr_params(seed, 1).to_string()));
    let call_all =
        || Result::<Vec<_>>::from_iter(params.iter().map(|params| call_ocr(&cluster, params)));
    let expected = call_all()?;

    // Only compute-0 stores the version with its registration.
    apply_faults(&cluster, Kill, &OTHER_NODES)?;
    cluster.apply_fault(Kill, "compute-0")?;
    cluster.apply_fault(Restart, "compute-0")?;
    wait_until("compute-0 has a later map", TIMEOUT, || {
        let detail = cluster.get_status("compute-0").map(|status| status.detail);
        Ok(matches!(detail, Ok(RoleStatus::Compute(status)) if status.redundancy.is_some()))
    })?;
    // The node has requested that sync, but no status reports its end.
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.apply_fault(Kill, "compute-0")?;
    apply_faults(&cluster, Kill, &CONTROLLERS)?;
    apply_faults(&cluster, RestartEmpty, &CONTROLLERS)?;

    apply_faults(&cluster, Restart, &OTHER_NODES[..4])?;
    let recover = ["bootstrap", "--recover", "--offline=compute-0"];
    let arguments = [&recover[..], &["--offline=compute-5"]].concat();
    assert_command_fails(&cluster, &arguments, "pass --force");
    cluster.apply_fault(Restart, "compute-5")?;
    cluster.run_command(&recover)?;

    let output = Command::new("timeout")
        .args([
            "60",
            env!("CARGO_BIN_EXE_nearfield"),
            "compute",
            "--node=compute-0",
            "--config",
        ])
        .arg(cluster.get_directory().join("cluster.toml"))
        .output()?;
    let log = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(
        output.status.code(),
        Some(REFUSED_EXIT_CODE.into()),
        "{log}"
    );
    for text in [log, cluster.run_command(&["status"])?] {
        assert!(text.contains("compute-0 has a fork"), "{text}");
    }
    cluster.apply_fault(RestartEmpty, "compute-0")?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    assert_eq!(call_all()?, expected);
    assert_eq!(cluster.read_executions()?.len(), params.len());
    Ok(())
}
