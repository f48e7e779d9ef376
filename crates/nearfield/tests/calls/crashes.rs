//! How often a job runs when workers and nodes crash.

use std::fs;
use std::time::Duration;

use anyhow::Result;
use nearfield_testkit::local::FaultAction;
use nearfield_testkit::local::harness::wait_until;

use crate::known_issues::wait_for_outcome;
use crate::support::*;

/// A hundred times the delay after which reruns that callers wait for share a node.
const OVERLAP_TIMEOUT: Duration = Duration::from_secs(30);

#[test]
fn healthy_request_survives_a_neighbour_that_crashes_the_node_slowly() -> Result<()> {
    let project = Project::start(&[])?;
    let names = ["healthy", "faulty"];
    for name in names {
        let script = format!("echo >> $SHARED/{name}; wait_for_file released-{name}");
        project.deploy_serial_program(&format!("/{name}"), &script)?;
        project.run_command(&format!("submit /{name} --params {{}}"))?;
        project.wait_for_file(name)?;
    }
    let crash_node = || (project.cluster).apply_fault(FaultAction::Restart, "compute-0");
    let release_healthy = || fs::write(project.get_shared_path("released-healthy"), "");
    let has_rerun = |name| project.count_lines(name) > 1;
    crash_node()?;
    wait_until("a job reruns", TIMEOUT, || {
        Ok(names.into_iter().any(has_rerun))
    })?;
    // The second run of `/faulty` ends the node, once `/healthy` has had time to start beside it.
    _ = wait_until("both jobs rerun", OVERLAP_TIMEOUT, || {
        Ok(names.into_iter().all(has_rerun))
    });
    if !has_rerun("faulty") {
        release_healthy()?;
        project.get_result("call/healthy", "{}")?;
        wait_until("/faulty reruns", TIMEOUT, || Ok(has_rerun("faulty")))?;
    }
    crash_node()?;
    let reply = wait_for_outcome(&project, "call/faulty", TIMEOUT)?;
    assert_failure(&reply, "attempts-exhausted", "");
    release_healthy()?;
    let reply = wait_for_outcome(&project, "call/healthy", TIMEOUT)?;
    assert_eq!(reply.status, 200, "{}", reply.get_text());
    Ok(())
}

/// Each rerun waits for a new worker, which loads for longer than the attempts are retained.
#[test]
fn pending_request_crashes_twice_although_its_attempts_expire() -> Result<()> {
    let project = Project::start(&[])?;
    let script = r#"
        sleep 4
        echo '{"type":"ready","protocol":1}' >&0
        read -r request && echo >> $SHARED/runs
    "#;
    let keys = "kind = 'worker'\nnodes = ['compute-0']\nconcurrency = 1\nmin_workers = 0\nretention = '1s'";
    project.deploy_script("/worker", "1", keys, script)?;
    let reply = project.send_request("call/worker", r#"{"call":1}"#)?;
    assert_failure(&reply, "attempts-exhausted", "");
    assert_eq!(project.count_lines("runs"), 2);

    project.send_request("submit/worker", "{}")?;
    wait_until("the job has ended", TIMEOUT, || {
        Ok(project.count_lines("runs") >= 4
            && project.send_request("lookup/worker", "{}")?.status != 202)
    })?;
    assert_eq!(project.count_lines("runs"), 4);
    Ok(())
}

/// Declares `/worker`, whose workers load for longer than its attempts are retained.
fn deploy_slowly_loading_worker(project: &Project, keys: &str, run_script: &str) -> Result<()> {
    let script = format!(
        r#"
        sleep 4
        echo '{{"type":"ready","protocol":1}}' >&0
        read -r request && echo >> $SHARED/runs && {run_script}
    "#
    );
    let keys = format!("kind = 'worker'\nconcurrency = 1\nerror_retention = '1s'\n{keys}");
    project.deploy_script("/worker", "1", &keys, &script)?;
    Ok(())
}

#[test]
fn waiting_call_crashes_two_nodes_although_it_outlasts_the_retention() -> Result<()> {
    let project = Project::start(&[])?;
    deploy_slowly_loading_worker(&project, "nodes = ['compute-0']", "wait_for_file never")?;
    std::thread::scope(|scope| {
        let call = scope.spawn(|| project.send_request("call/worker", "{}"));
        for run_count in 1..=2 {
            wait_until("a run starts", TIMEOUT, || {
                Ok(project.count_lines("runs") >= run_count)
            })?;
            (project.cluster).apply_fault(FaultAction::Restart, "compute-0")?;
        }
        assert_failure(&call.join().unwrap()?, "attempts-exhausted", "");
        assert_eq!(project.count_lines("runs"), 2);
        Ok(())
    })
}

/// A node with several last attempts of the class `long` hands some of them off.
#[test]
fn moved_reruns_count_worker_crashes_that_outlast_the_retention() -> Result<()> {
    let project = Project::start(&[])?;
    deploy_slowly_loading_worker(&project, "class = 'long'", "exit 1")?;
    std::thread::scope(|scope| {
        let project = &project;
        let calls = [0, 1, 2, 3].map(|number| {
            scope
                .spawn(move || project.send_request("call/worker", &format!(r#"{{"n":{number}}}"#)))
        });
        for call in calls {
            assert_failure(&call.join().unwrap()?, "attempts-exhausted", "");
        }
        assert_eq!(project.count_lines("runs"), 8);
        Ok(())
    })
}
