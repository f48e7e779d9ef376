//! A `traceparent` reaches the request log, the function and its calls.

use anyhow::Result;
use nearfield_testkit::local::harness::wait_until;

use crate::support::*;

fn build_traceparent(trace_id: usize) -> String {
    format!("00-{trace_id:032x}-00000000000000a1-01")
}

/// Returns the function and the code of each logged reply, sorted.
fn list_replies(project: &Project, trace_id: usize) -> Result<Vec<String>> {
    let output = project.run_command(&format!("requests --json --trace-id {trace_id:032x}"))?;
    let records: Vec<serde_json::Value> = serde_json::from_str(&output)?;
    let mut replies = Vec::from_iter(
        records
            .iter()
            .map(|record| format!("{} {}", record["function"], record["code"]).replace('"', "")),
    );
    replies.sort();
    Ok(replies)
}

#[test]
fn a_trace_covers_nested_calls_and_refusals() -> Result<()> {
    let project = Project::start(&[])?;
    project.deploy_program("/child", "1", "", "printf %s ${TRACEPARENT:-none}")?;
    let script = format!(
        r#"case $params in *own*) post /child "$params" 'traceparent: {}'; exit;; esac {CALL_CHILD}"#,
        build_traceparent(9)
    );
    project.deploy_program("/parent", "1", "calls = ['/child']", &script)?;
    let call_function = |name: &str, key: &str, trace_id| {
        let traceparent = build_traceparent(trace_id);
        project.run_command(&format!(
            r#"call {name} --params {{"{key}":0}} --traceparent {traceparent}"#
        ))
    };
    for (trace_id, transport) in (1..).zip(TRANSPORTS) {
        assert_eq!(
            call_function("/parent", transport, trace_id)?,
            build_traceparent(trace_id)
        );
        assert_eq!(
            list_replies(&project, trace_id)?,
            ["/child result", "/parent result"]
        );
    }
    // The trace is no part of the identity.
    assert_eq!(call_function("/parent", "ndn", 4)?, build_traceparent(1));
    assert!(call_function("/absent", "ndn", 4).is_err());
    assert_eq!(
        list_replies(&project, 4)?,
        ["/absent unknown-function", "/parent result"]
    );
    assert_eq!(call_function("/parent", "own", 5)?, build_traceparent(9));
    assert_eq!(project.get_result("call/parent", "{}")?.1, "none");
    Ok(())
}

#[test]
fn a_trace_covers_a_submitted_job_that_queues_and_reruns() -> Result<()> {
    let project = Project::start(&[])?;
    let script = "echo ${TRACEPARENT:-none} >> $SHARED/traces; wait_for_file released; exit 75";
    project.deploy_serial_program("/job", script)?;
    let traceparent = build_traceparent(1);
    for number in 0..2 {
        project.run_command(&format!(
            r#"submit /job --params {{"number":{number}}} --traceparent {traceparent}"#
        ))?;
    }
    std::fs::write(project.get_shared_path("released"), "")?;
    wait_until("the jobs rerun", TIMEOUT, || {
        Ok(project.count_lines("traces") >= 4)
    })?;
    let traces = std::fs::read_to_string(project.get_shared_path("traces"))?;
    assert!(
        traces.lines().take(4).all(|line| line == traceparent),
        "{traces}"
    );
    assert_eq!(list_replies(&project, 1)?, ["/job queued", "/job running"]);
    Ok(())
}
