//! A bound parent keeps its binding when it is handed off, and is cancelled by its binding. A recursive
//! call waits for a slot only if one can become free.

use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::harness::{wait_for_value, wait_until};

use crate::support::*;

const OLD_BINDING: &str = "1,/child@1";
const NEW_BINDING: &str = "1,/child@2";

/// Deploys two versions of `/child`, and a `/parent` that runs once at a time on each node. The
/// parent calls its child once the file `released-NODE` exists, and appends its node to the result.
fn start_with_blocked_parent() -> Result<Project> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "1", "", "printf one")?;
    project.deploy_program("/child", "2", "", "printf two")?;
    let script = r#"
        echo >> $SHARED/runs
        wait_for_file released-$NEARFIELD_NODE
        call_ndn /child "$params" && printf ' %s' $NEARFIELD_NODE
    "#;
    let keys = "calls = ['/child']\nconcurrency = 1";
    project.deploy_program("/parent", "1", keys, script)?;
    Ok(project)
}

fn release_node(project: &Project, index: usize) -> Result<()> {
    let path = project.get_shared_path(&format!("released-compute-{index}"));
    Ok(fs::write(path, "")?)
}

fn wait_for_run_count(project: &Project, expected: usize) -> Result<()> {
    wait_until(&format!("{expected} runs have started"), TIMEOUT, || {
        Ok(project.count_lines("runs") == expected)
    })
}

fn list_queue_lengths(project: &Project) -> Result<Vec<f64>> {
    let names = (0..3).map(|index| format!("compute-{index}"));
    names
        .map(|name| (project.cluster).get_metric(&name, "nearfield_short_queue_length"))
        .collect()
}

#[test]
fn a_handed_off_parent_keeps_its_binding_across_a_callees_activation() -> Result<()> {
    let project = &start_with_blocked_parent()?;
    let call = |index: usize| project.get_result("call/parent", &format!(r#"{{"index":{index}}}"#));
    thread::scope(|scope| {
        for count in 1..=3 {
            scope.spawn(move || call(count));
            wait_for_run_count(project, count)?;
        }
        let queued = scope.spawn(|| call(4));
        wait_until("the fourth request is queued", TIMEOUT, || {
            Ok(list_queue_lengths(project)?.contains(&1.0))
        })?;
        project.run_command("function activate /child 2")?;
        let has_queue = list_queue_lengths(project)?[2] > 0.0;
        let idle_index = if has_queue { 1 } else { 2 };
        release_node(project, idle_index)?;
        let result = queued.join().unwrap();
        (0..3).try_for_each(|index| release_node(project, index))?;
        let expected_content = format!("one compute-{idle_index}");
        assert_eq!(result?, (OLD_BINDING.into(), expected_content));
        anyhow::Ok(())
    })?;
    assert_eq!(project.count_lines("runs"), 4);
    Ok(())
}

#[test]
fn a_cancel_ends_only_the_binding_that_it_names_and_saves_nothing() -> Result<()> {
    let project = &start_with_blocked_parent()?;
    let old_call_path = format!("call/parent?version={OLD_BINDING}");
    thread::scope(|scope| {
        let old_call = scope.spawn(|| project.send_request("call/parent", "{}"));
        wait_for_run_count(project, 1)?;
        project.run_command("function activate /child 2")?;
        let new_call = scope.spawn(|| project.get_result("call/parent", "{}"));
        wait_for_run_count(project, 2)?;
        let cancel = project.send_request(&format!("cancel/parent?version={OLD_BINDING}"), "{}");
        (0..3).try_for_each(|index| release_node(project, index))?;
        let cancel = cancel?;
        assert_eq!(cancel.status, 200, "{}", cancel.get_text());
        assert_failure(&old_call.join().unwrap()?, "cancelled", "");
        let (version, content) = new_call.join().unwrap()?;
        assert_eq!(version, NEW_BINDING);
        assert!(content.starts_with("two "), "{content}");
        anyhow::Ok(())
    })?;
    let (version, content) = project.get_result(&old_call_path, "{}")?;
    assert_eq!(version, OLD_BINDING);
    assert!(content.starts_with("one "), "{content}");
    assert_eq!(project.count_lines("runs"), 3);
    Ok(())
}

/// Deploys a function that calls itself `depth` times. The last call waits for the file `released`.
fn deploy_recursive_program(project: &Project, keys: &str) -> Result<()> {
    let script = r#"
        depth=$(echo "$params" | tr -dc 0-9)
        [ $depth = 0 ] && { touch $SHARED/started; wait_for_file released; exit; }
        call_http /recursive '{"depth":'$((depth - 1))'}' || { touch $SHARED/failed; exit 1; }
    "#;
    let keys = format!("calls = ['/recursive']\nconcurrency = 1\n{keys}");
    project.deploy_program("/recursive", "1", &keys, script)
}

#[test]
fn recursive_call_that_cannot_start_fails_without_saving_an_error() -> Result<()> {
    for (keys, depth) in [("nodes = ['compute-0']", 1), ("", 3)] {
        let project = Project::start(&[])?;
        deploy_recursive_program(&project, keys)?;
        fs::write(project.get_shared_path("released"), "")?;
        let params = format!(r#"{{"depth":{depth}}}"#);
        let reply = project.send_request("call/recursive?deadline_ms=50000", &params)?;
        assert_failure(&reply, "unavailable", "the recursive call cannot start");

        // A saved result needs no slot.
        project.get_result("call/recursive", r#"{"depth":0}"#)?;
        wait_for_value("the request has a result", TIMEOUT, || {
            Ok(project.get_result("call/recursive", &params).ok())
        })?;
    }
    Ok(())
}

#[test]
fn recursive_call_waits_while_another_node_has_a_run_that_can_end() -> Result<()> {
    let project = Project::start(&[])?;
    deploy_recursive_program(&project, "nodes = ['compute-0', 'compute-1']")?;
    // This is another identity than the child's, which therefore queues.
    project.run_command(r#"submit /recursive --params {"other":0}"#)?;
    project.wait_for_file("started")?;
    project.run_command(r#"submit /recursive --params {"depth":1}"#)?;
    thread::sleep(Duration::from_secs(5));
    fs::write(project.get_shared_path("released"), "")?;
    project.get_result("call/recursive", r#"{"depth":1}"#)?;
    assert!(!project.get_shared_path("failed").exists());
    Ok(())
}
