//! Children keep their parent pending, and end with it.

use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::harness::wait_until;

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
