//! Deployments, controllers, and what an operator learns about a failure.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nearfield_daemon::monitor::status::RoleStatus;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::{send_get, wait_for_value, wait_until};
use nearfield_wire::Role;
use serde_json::Value;

use super::deploy_worker;
use crate::http_support::send_call;
use crate::support::*;

fn read_overview(project: &Project) -> Result<Value> {
    let output = project
        .cluster
        .build_command(&["status", "--json"])
        .output()?;
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// Returns whether the overview lists a failing version within `timeout`.
fn has_failing_version(project: &Project, timeout: Duration) -> Result<bool> {
    let is_listed = || {
        let overview = read_overview(project)?;
        Ok(!overview["failing_versions"]
            .as_array()
            .context("no such list")?
            .is_empty())
    };
    Ok(wait_until("a version is failing", timeout, is_listed).is_ok() || is_listed()?)
}

/// Cuts the leading controller's links to the compute nodes, and returns whether one can then restart.
fn can_restart_without_link_to_leader() -> Result<bool> {
    let project = Project::start(&[])?;
    let cluster = &project.cluster;
    ensure!(cluster.list_nodes(Role::Controller)?.len() == 3);
    let leader = wait_for_value("a controller leads", TIMEOUT, || {
        Ok(read_overview(&project)?["leader"]
            .as_str()
            .map(String::from))
    })?;
    cluster.cut_incoming_links(&leader, Role::Compute)?;
    cluster.apply_fault(FaultAction::Restart, "compute-0")?;
    let address = cluster.get_node("compute-0")?.http_address;
    let is_ready = || Ok(send_get(&address, "/readyz")?.status == 200);
    Ok(wait_until("compute-0 is ready", Duration::from_secs(15), is_ready).is_ok())
}

/// The leader still reaches the other controllers. It suspects its own links and evicts nobody, but
/// only `resign_at_witness` ever resigns. No node can register, and `status` reports an outage.
#[test]
#[should_panic(expected = "the restarted node cannot register")]
fn leader_that_reaches_no_compute_node_resigns() {
    // An election that has another cause lets a round pass.
    for _ in 0..5 {
        let has_restarted = can_restart_without_link_to_leader().unwrap();
        assert!(has_restarted, "the restarted node cannot register");
    }
}

/// Returns the node's log after a worker has printed many lines and then a traceback, `count` times.
fn read_log_of_verbose_failures(count: usize) -> Result<String> {
    let project = Project::start(&[])?;
    let line_count = 2000;
    let handler = format!(
        r#"case $request in *last*) sleep 1.1; echo "the last request" >&2;; *)
            {{ seq {line_count}; echo 'Traceback (most recent call last):'; echo '  File "f.py"'
            echo "KeyError: 'weight_kg'"; }} >&2;; esac"#
    );
    deploy_worker(&project, "", &handler)?;
    for index in 0..count {
        wait_for_value("the request has a result", TIMEOUT, || {
            project
                .get_result("call/worker", &format!(r#"{{"index":{index}}}"#))
                .map(Some)
        })?;
    }
    let mut indexes = 0..;
    wait_for_value("the node has read the output", TIMEOUT, || {
        let index = indexes.next().context("no index")?;
        project.get_result("call/worker", &format!(r#"{{"last":{index}}}"#))?;
        let log = project.cluster.read_log("compute-0");
        Ok(log.contains("the last request").then_some(log))
    })
}

/// `MAX_LOGGED_LINES_PER_WINDOW` also applies to tracebacks.
#[test]
#[should_panic(expected = "the log lacks a traceback")]
fn log_has_the_traceback_after_many_other_lines() {
    const REQUEST_COUNT: usize = 10;
    let log = read_log_of_verbose_failures(REQUEST_COUNT).unwrap();
    let traceback_count = log.matches("weight_kg").count();
    assert!(
        traceback_count >= REQUEST_COUNT,
        "the log lacks a traceback"
    );
}

fn is_hung_version_reported() -> Result<bool> {
    let project = Project::start(&[])?;
    project.deploy_program("/hung", "1", "concurrency = 8", "sleep 3600")?;
    let connections = (0..12).map(|index| {
        let params = format!(r#"{{"index":{index}}}"#);
        send_call(&project.cluster, "/hung", &[], params)
    });
    let connections = connections.collect::<Result<Vec<_>>>()?;
    // The callers have their own timeout, and send no deadline.
    std::thread::sleep(Duration::from_secs(5));
    drop(connections);
    has_failing_version(&project, Duration::from_secs(5))
}

/// `TrafficRecorder` counts replies, and a call whose caller has left gets none.
#[test]
#[should_panic(expected = "the hung version counts as healthy")]
fn version_fails_if_all_its_callers_time_out() {
    // A stall of the host causes progress timeouts, and lets a round pass.
    for _ in 0..5 {
        let is_reported = is_hung_version_reported().unwrap();
        assert!(is_reported, "the hung version counts as healthy");
    }
}

fn is_retried_job_reported() -> Result<bool> {
    let project = Project::start(&[])?;
    let script = r#"[ "$params" = {} ] || { echo >> $SHARED/runs; exit 75; }"#;
    project.deploy_serial_program("/plan", script)?;
    super::wait_for_outcome(&project, "call/plan", TIMEOUT)?;
    project.run_command(r#"submit /plan --params {"job":1}"#)?;
    wait_until("the job reruns", TIMEOUT, || {
        Ok(project.count_lines("runs") > 3)
    })?;
    has_failing_version(&project, Duration::from_secs(20))
}

/// `FAILED_RUN_COUNT` counts the transient errors of one job as the failures of three requests.
#[test]
#[should_panic(expected = "the version counts as failing")]
fn retries_of_one_job_do_not_make_its_version_fail() {
    let is_reported = is_retried_job_reported().unwrap();
    assert!(!is_reported, "the version counts as failing");
}

fn count_listed_slow_requests() -> Result<usize> {
    let project = Project::start(&[])?;
    project.deploy_program("/slow", "1", "", "sleep 0.4")?;
    for index in 0..8 {
        let params = format!(r#"{{"index":{index}}}"#);
        wait_for_value("the request has a result", TIMEOUT, || {
            project.get_result("call/slow", &params).map(Some)
        })?;
    }
    wait_for_value("the edge router answers", TIMEOUT, || {
        let status = project.cluster.get_status("edge-0")?;
        match status.detail {
            RoleStatus::Router(router) => Ok(Some(router.slow_requests.len())),
            _ => bail!("edge-0 is no router"),
        }
    })
}

/// An edge router keeps only `SLOW_REQUEST_COUNT` requests of a version for each of two periods, so
/// faster requests of other versions fill the list.
#[test]
#[should_panic(expected = "slow requests are missing")]
fn slow_requests_of_one_version_fill_the_list_of_its_function() {
    let count = count_listed_slow_requests().unwrap();
    assert!(count >= 5, "slow requests are missing: {count} of 8");
}
