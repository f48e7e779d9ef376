//! Expected failures: revocation.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nearfield_testkit::local::FaultAction::Isolate;
use nearfield_testkit::local::harness::{wait_for_value, wait_until};
use nearfield_wire::Role;

use crate::support::*;

/// Returns the HTTP status of a revoked device's call to an edge that is cut off from the controllers.
fn call_cut_off_edge_after_revocation() -> Result<u16> {
    let cluster = SecureCluster::start(&[])?;
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    cluster.send_request(EDGE, CALL, &token)?.into_result()?;
    for node in cluster.local.list_nodes(Role::Controller)? {
        cluster.local.apply_fault(Isolate, &node.name)?;
    }

    // The command's cluster file has only the controllers, which puts it on their side of the partition.
    let directory = cluster.local.get_directory();
    let mut config: toml::Table = fs::read_to_string(directory.join("cluster.toml"))?.parse()?;
    let nodes = config["node"].as_array_mut().context("no [[node]] table")?;
    nodes.retain(|node| node["role"].as_str() == Some("controller"));
    let config_path = directory.join("reachable.toml");
    fs::write(&config_path, config.to_string())?;
    let output = Command::new(env!("CARGO_BIN_EXE_nearfield"))
        .args(["credentials", "revoke", "crane-17", "--config"])
        .arg(config_path)
        .output()?;
    ensure!(output.status.success(), "{output:?}");
    wait_for_value(
        "the edge router serves or refuses the device",
        TIMEOUT,
        || {
            let status = cluster.send_request(EDGE, CALL, &token)?.status;
            Ok([200, 401].contains(&status).then_some(status))
        },
    )
}

#[test]
#[should_panic(expected = "a revoked device got a result")]
fn cut_off_edge_serves_no_revoked_device() {
    let status = call_cut_off_edge_after_revocation().unwrap();
    assert_ne!(status, 200, "a revoked device got a result");
}

/// Returns the error of a `nearfield call` whose token is revoked during the run.
fn revoke_during_call() -> Result<String> {
    let cluster = SecureCluster::start(&[])?;
    let local = &cluster.local;
    let token_path = local.get_directory().join("crane-17.token");
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    fs::write(&token_path, token)?;
    let token_option = format!("--token-file={}", token_path.display());
    let params = r#"{"run_ms": 100000}"#;
    let arguments = ["call", FAULT_FUNCTION, "--params", params, &token_option];
    std::thread::scope(|scope| {
        let call = scope.spawn(|| local.run_command(&arguments));
        wait_until("the function runs", TIMEOUT, || {
            Ok(!local.find_executions(params)?.is_empty())
        })?;
        // The client would notice a revocation within 200 ms of its first call.
        std::thread::sleep(Duration::from_secs(2));
        local.run_command(&["credentials", "revoke", "crane-17"])?;
        let error = call.join().unwrap().err().context("the call succeeded")?;
        Ok(error.to_string())
    })
}

#[test]
#[should_panic(expected = "unavailable: no edge router is reachable")]
fn pending_call_of_a_revoked_device_fails_with_the_cause() {
    let message = revoke_during_call().unwrap();
    assert!(message.contains("unauthenticated"), "{message}");
}
