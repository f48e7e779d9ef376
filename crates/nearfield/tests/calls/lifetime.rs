//! Children keep their parent pending, and end with it.

use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::harness::{send_post, wait_until};

use crate::support::*;

#[test]
fn a_parent_is_pending_only_while_its_child_progresses() -> Result<()> {
    let project = &Project::start(&["--slots", "8"])?;
    let script = "case $params in *stalled*) wait_for_file released;; esac
        for step in 1 2 3 4 5 6 7 8 9; do echo nearfield-progress 0.$step >&2; sleep 0.5; done; printf done";
    project.deploy_program("/child", "1", "progress = 'reported'", script)?;
    let keys = "progress = 'reported'\ncalls = ['/child']";
    project.deploy_program("/parent", "1", keys, CALL_CHILD)?;
    thread::scope(|scope| {
        for transport in TRANSPORTS {
            let call_parent = move |state| {
                let params = format!(r#"{{"{transport}":"{state}"}}"#);
                project.send_request("call/parent", &params).unwrap()
            };
            scope.spawn(move || assert_eq!(call_parent("advancing").get_text(), "done"));
            scope.spawn(move || {
                assert_failure(&call_parent("stalled"), "unavailable", "progress-timeout")
            });
        }
    });
    Ok(fs::write(project.get_shared_path("released"), "")?)
}

#[test]
fn a_workers_queued_children_are_abandoned_when_its_run_ends() -> Result<()> {
    let project = &Project::start(&[])?;
    let script = "echo >> $SHARED/runs; wait_for_file released";
    project.deploy_program(
        "/child",
        "1",
        "concurrency = 1\nnodes = ['compute-0']",
        script,
    )?;
    let script = r#"
        echo '{"type":"ready","protocol":1}' >&0
        while read -r line; do
            id=${line%%,*}
            for call in call_ndn call_http call_events; do $call /child "{\"$call\":0}" & done
            wait_for_file queued
            echo "$id"',"type":"result","length":0}' >&0
        done
    "#;
    project.deploy_script(
        "/parent",
        "1",
        "kind = 'worker'\ncalls = ['/child']",
        script,
    )?;
    let wait_for_queue_length = |expected| {
        wait_until(&format!("{expected} children are queued"), TIMEOUT, || {
            Ok(
                (project.cluster).get_metric("compute-0", "nearfield_short_queue_length")?
                    == expected,
            )
        })
    };
    thread::scope(|scope| {
        scope.spawn(|| project.get_result("call/child", "{}").unwrap());
        project.wait_for_file("runs")?;
        scope.spawn(|| project.get_result("call/parent", "{}").unwrap());
        wait_for_queue_length(3.0)?;
        fs::write(project.get_shared_path("queued"), "")?;
        wait_for_queue_length(0.0)?;
        anyhow::Ok(fs::write(project.get_shared_path("released"), "")?)
    })?;
    assert_eq!(project.count_lines("runs"), 1);
    assert_eq!(
        project
            .cluster
            .get_metric("compute-0", "nearfield_abandoned_total")?,
        3.0
    );
    Ok(())
}

#[test]
fn a_cancellation_stops_the_descendants_that_nobody_else_awaits() -> Result<()> {
    let project = &Project::start(&["--slots", "8"])?;
    let script = "echo >> $SHARED/runs; wait_for_file released";
    project.deploy_program("/child", "1", "max_runtime = '5m'", script)?;
    project.deploy_program("/middle", "1", "calls = ['/child']", CALL_CHILD)?;
    let script = r#"
        call_ndn /child '{"shared":0}' &
        call_events /middle '{"ndn":0}' &
        call_ndn /middle '{"http":0}'
    "#;
    project.deploy_program("/parent", "1", "calls = ['/child', '/middle']", script)?;
    let other_edge = project.cluster.get_node("edge-1")?.http_address;
    thread::scope(|scope| {
        let shared = scope.spawn(|| send_post(&other_edge, "/v1/call/child", br#"{"shared":0}"#));
        project.wait_for_file("runs")?;
        let parent = scope.spawn(|| project.send_request("call/parent", "{}"));
        wait_until("three children run", TIMEOUT, || {
            Ok(project.count_lines("runs") == 3)
        })?;
        project.run_command("cancel /parent --params {}")?;
        let stopped = [r#"{"ndn":0}"#, r#"{"http":0}"#]
            .iter()
            .try_for_each(|params| {
                wait_until("the grandchild has stopped", TIMEOUT, || {
                    Ok(project.send_request("lookup/child", params)?.status == 404)
                })
            });
        fs::write(project.get_shared_path("released"), "")?;
        assert_failure(&parent.join().unwrap()?, "cancelled", "");
        assert_eq!(shared.join().unwrap()?.status, 200);
        stopped
    })?;
    assert_eq!(project.count_lines("runs"), 3);
    Ok(())
}
