//! One node falls silent, and the requests that it has not claimed move elsewhere.

use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::wait_for_value;
use nearfield_wire::Role;
use serde_json::Value;

use crate::cluster::{RECOVERY_TIMEOUT, Request, start_cluster, wait_until_idle};
use crate::load::{Load, OCR_RUNTIME};
use crate::measurement::{read_unix_us, record_time, select_scale};

#[test]
fn silent_node_of_any_role_fails_no_unclaimed_request() -> Result<()> {
    let cluster = start_cluster(&["--edge-routers", "6"])?;
    let load = Load::start_port(&cluster, 9)?;
    let mut silences = Vec::new();
    for node in ["zone-router-0", "edge-2", "compute-4"] {
        cluster.apply_fault(FaultAction::Pause, node)?;
        let start_us = read_unix_us();
        // Longer than the deadline of an OCR request, so only a failover can answer it.
        sleep(Duration::from_millis(2500));
        silences.push((node, start_us, read_unix_us()));
        cluster.apply_fault(FaultAction::Resume, node)?;
        sleep(Duration::from_millis(300));
    }

    let requests = load.check_promises()?;
    for (node, start_us, end_us) in silences {
        let unclaimed = match node.starts_with("compute") {
            true => requests.select_unclaimed(start_us),
            false => requests.select_requests(|request| {
                request
                    .reply
                    .is_some_and(|reply| reply.received_us > start_us)
            }),
        };
        let affected = unclaimed.select_requests(|request| request.sent_us < end_us);
        affected.expect_only_results();
        record_time(
            &format!("worst delay while {node} is paused"),
            affected.compute_latency(1.0) - OCR_RUNTIME,
            300,
        );
    }
    wait_until_idle(&cluster)
}

#[test]
fn plan_survives_the_loss_of_every_router_on_its_path() -> Result<()> {
    let runtime_s = select_scale(9, 90);
    let cluster = start_cluster(&["--edge-routers", "6"])?;
    let plan = Request::new_plan(1, runtime_s * 1000);
    let params_path = cluster.get_directory().join("plan.json");
    std::fs::write(&params_path, &plan.params)?;
    let caller = cluster
        .build_command(&[
            "call",
            plan.function,
            "--params",
            &format!("@{}", params_path.display()),
        ])
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    let execution = plan.wait_for_execution(&cluster, 0)?;

    // The plan is the only request so far, so the routers with an entry are its path.
    let mut path = Vec::new();
    for role in [Role::ZoneRouter, Role::Edge] {
        path.push(wait_for_value(
            "a router has the entry",
            RECOVERY_TIMEOUT,
            || {
                let has_entry = |name: &str| {
                    cluster
                        .get_metric(name, "nearfield_pit_entries")
                        .is_ok_and(|count| count > 0.0)
                };
                Ok(cluster
                    .list_nodes(role)?
                    .into_iter()
                    .find(|router| has_entry(&router.name)))
            },
        )?);
    }
    let load = Load::start_port(&cluster, runtime_s - 2)?;
    for router in &path {
        cluster.apply_fault(FaultAction::Pause, &router.name)?;
        sleep(Duration::from_millis(3500));
        cluster.apply_fault(FaultAction::Kill, &router.name)?;
        // The entry has moved to a sibling, which now fails too.
        cluster.apply_fault(FaultAction::Restart, &router.name)?;
        cluster.wait_until_ready(&router.name)?;
        for sibling in cluster.list_nodes(router.role)? {
            if sibling.zone == router.zone && sibling.name != router.name {
                cluster.apply_fault(FaultAction::Kill, &sibling.name)?;
            }
        }
    }

    let output = caller.wait_with_output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    assert_eq!(
        serde_json::from_slice::<Value>(&output.stdout)?["execution_id"],
        execution.execution_id
    );
    assert_eq!(plan.count_executions(&cluster)?, 1);
    load.check_promises()?.expect_only_results();
    wait_until_idle(&cluster)
}
