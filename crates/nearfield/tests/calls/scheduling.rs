//! A bound parent keeps its binding when it is handed off, and is cancelled by its binding.

use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::harness::wait_until;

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
