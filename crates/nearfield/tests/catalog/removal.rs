//! A deployed package outlives the nodes that stored it, and a removed function does not.

use std::fs;

use anyhow::{Context, Result};
use nearfield_testkit::local::FaultAction::{Pause, Resume};
use nearfield_testkit::local::harness::{LocalCluster, wait_for_value, wait_until};

use crate::support::*;

#[test]
fn node_with_the_only_copy_of_a_package_hands_it_over_before_its_removal() -> Result<()> {
    let (project, mut cluster) = (Project::new("")?, start_cluster(&[])?);
    let nodes_directory = cluster.get_directory().join("nodes");
    project.deploy_model(&cluster, "1", "old")?;
    let package = fs::read_dir(nodes_directory.join("compute-0/packages"))?
        .flatten()
        .find(|entry| entry.path().join("files/model.txt").exists())
        .context("compute-0 has no package")?;
    project.deploy_model(&cluster, "2", "new")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;

    // A file in place of the package's directory fails every download.
    cluster.stop()?;
    let paths = ["compute-1", "compute-2"].map(|node| {
        nodes_directory
            .join(node)
            .join("packages")
            .join(package.file_name())
    });
    for path in &paths {
        fs::remove_dir_all(path)?;
        fs::write(path, "")?;
        fs::remove_dir_all(path.with_file_name("objects"))?;
    }
    cluster.resume(&[])?;
    let expected = "package of version 1 of /test/model has 1 of";
    wait_for_status_text(&cluster, expected)?;
    assert_fails_with(cluster.run_command(&["status", "--wait", "1s"]), expected);

    let mut command = cluster.build_command(&["node", "remove", "compute-0"]);
    let log_path = project.get_path("removal.log");
    let mut removal = command.stderr(fs::File::create(&log_path)?).spawn()?;
    wait_until("the removal names the package", TIMEOUT, || {
        Ok(fs::read_to_string(&log_path)?.contains("package of version 1"))
    })?;
    paths.iter().try_for_each(fs::remove_file)?;
    assert!(wait_for_value("the removal ends", TIMEOUT, || Ok(removal.try_wait()?))?.success());
    cluster.run_command(&["status", "--wait", "60s"])?;
    wait_for_value("the rollback succeeds", TIMEOUT, || {
        cluster
            .run_command(&["function", "activate", FUNCTION, "1"])
            .map(Some)
    })?;
    assert_answers(&cluster, 1..3, "1", "old");
    Ok(())
}

fn check_retirement_during_pause(node: &str) -> Result<()> {
    let project = Project::new("")?;
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &[])?;
    project.deploy_model(&cluster, "1", "old")?;
    cluster.apply_fault(Pause, node)?;
    cluster.run_command(&["function", "retire", FUNCTION, "1", "--force"])?;
    let reply = cluster.call("edge-0", FUNCTION, "{}")?;
    assert_eq!(reply.get_error_code().as_deref(), Some("unknown-function"));
    cluster.apply_fault(Resume, node)?;
    cluster.run_command(&["status", "--wait", "60s"]).map(drop)
}

#[test]
fn function_is_removed_while_a_zone_router_is_paused() -> Result<()> {
    check_retirement_during_pause("zone-router-0")
}

#[test]
fn function_is_removed_while_a_compute_node_is_paused() -> Result<()> {
    check_retirement_during_pause("compute-0")
}

#[test]
fn restore_removes_a_function_while_a_compute_node_is_paused() -> Result<()> {
    let project = Project::new("")?;
    let mut cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &[])?;
    let (disks, backup) = (project.get_path("disks"), project.get_path("backup"));
    project.deploy_model(&cluster, "1", "old")?;
    cluster.copy_disks_to(&disks)?;
    cluster.run_command(&["function", "retire", FUNCTION, "1", "--force"])?;
    cluster.run_command(&["backup", &backup.to_string_lossy()])?;
    cluster.roll_back_disks(&disks)?;
    cluster.apply_fault(Pause, "compute-0")?;
    cluster.run_command(&["restore", &backup.to_string_lossy()])?;
    assert_eq!(cluster.call("edge-0", FUNCTION, "{}")?.status, 404);
    cluster.apply_fault(Resume, "compute-0")
}

/// A node announces its routes with the map version at which it has started.
#[test]
fn restore_succeeds_while_the_node_with_the_highest_route_epoch_is_paused() -> Result<()> {
    let project = Project::new("")?;
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &[])?;
    let backup = project.get_path("backup");
    project.deploy_model(&cluster, "1", "old")?;
    cluster.run_command(&["backup", &backup.to_string_lossy()])?;
    cluster.apply_fault(nearfield_testkit::local::FaultAction::Restart, "compute-0")?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    cluster.apply_fault(Pause, "compute-0")?;
    cluster.run_command(&["restore", &backup.to_string_lossy()])?;
    assert_eq!(wait_for_answer(&cluster, 0)?, "old");
    cluster.apply_fault(Resume, "compute-0")
}
