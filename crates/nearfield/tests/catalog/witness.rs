//! Functions in two rooms with a witness, which takes no part in them.

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Kill, Pause};
use nearfield_testkit::local::harness::{LocalCluster, wait_until};

use crate::support::*;

fn start_two_rooms() -> Result<LocalCluster> {
    let arguments = ["--witness", "--compute-nodes=4", "--edge-routers=3"];
    LocalCluster::start(env!("CARGO_BIN_EXE_nearfield"), &arguments)
}

#[test]
fn the_witness_stores_no_package_and_no_command_waits_for_it() -> Result<()> {
    let (project, cluster) = (Project::new(WORKER_KEYS)?, start_two_rooms()?);
    project.deploy_model(&cluster, "1", "first")?;
    cluster.run_command(&["status", "--wait", "60s"])?;
    assert_answers(&cluster, 0..6, "1", "first");
    let status = serde_json::to_value(cluster.get_status("witness-0")?)?;
    assert!(
        !status.to_string().contains("\"stored_packages\":[\""),
        "{status}"
    );

    cluster.apply_fault(Pause, "witness-0")?;
    project.deploy_model(&cluster, "2", "second")?;
    cluster.run_command(&["function", "activate", FUNCTION, "2"])?;
    assert_answers(&cluster, 0..6, "2", "second");
    cluster.run_command(&["delete", FUNCTION, "--function-version", "1", "--yes"])?;
    cluster.run_command(&["reset", FUNCTION, "--all"])?;
    cluster.run_command(&["function", "retire", FUNCTION, "1"])?;
    let backup = project.get_path("backup").to_string_lossy().into_owned();
    cluster.run_command(&["backup", &backup])?;

    let restored = start_two_rooms()?;
    restored.run_command(&["restore", &backup])?;
    assert_answers(&restored, 0..6, "2", "second");
    Ok(())
}

/// The age counter advances only while half of the members sync it, which takes the witness here.
#[test]
fn results_expire_while_one_room_is_down() -> Result<()> {
    let project = Project::new(&format!("retention = '2s'\n{WORKER_KEYS}"))?;
    let cluster = start_two_rooms()?;
    project.deploy(&cluster)?;
    for node in ["compute-2", "compute-3"] {
        cluster.apply_fault(Kill, node)?;
    }
    wait_for_answer(&cluster, 0)?;
    wait_until("the result has expired", TIMEOUT, || {
        let address = cluster.get_node("edge-0")?.http_address;
        let path = format!("/v1/lookup{FUNCTION}");
        Ok(
            nearfield_testkit::local::harness::send_post(&address, &path, b"{\"n\": 0}")?.status
                == 404,
        )
    })
}
