//! A function's HTTP calls leave an edge router that drains.

use std::{fs, thread};

use anyhow::Result;
use nearfield_testkit::local::harness::{send_post, wait_until};

use crate::support::*;

#[test]
fn http_calls_move_from_draining_edge_routers() -> Result<()> {
    let project = &Project::start(&["--edge-routers", "3", "--slots", "8"])?;
    let script = "echo >> $SHARED/runs; wait_for_file released";
    project.deploy_program("/blocker", "1", "", script)?;
    project.deploy_program("/child", "1", "", "printf done")?;
    // The padding makes the last body large enough for a reservation.
    let script = r#"
        call_http /child '{"a":1}' && call_events /child '{"a":2}' &&
        printf '{"a":3%1000000s}' | call_http /child @-
    "#;
    let keys = "calls = ['/child']\nnodes = ['compute-2']";
    project.deploy_program("/parent", "1", keys, script)?;

    let mut blocked_calls = Vec::new();
    let edges = ["edge-1", "edge-2"];
    for edge in edges {
        let address = project.cluster.get_node(edge)?.http_address;
        let (path, params) = (
            "/v1/call/blocker?deadline_ms=60000",
            format!(r#"{{"{edge}":0}}"#),
        );
        blocked_calls.push(thread::spawn(move || {
            send_post(&address, path, params.as_bytes())
        }));
    }
    wait_until("two runs", TIMEOUT, || Ok(project.count_lines("runs") == 2))?;
    for edge in edges {
        project.cluster.terminate_node(edge)?;
    }
    for edge in edges {
        let address = project.cluster.get_node(edge)?.http_address;
        wait_until("a refusal", TIMEOUT, || {
            Ok(send_post(&address, "/v1/call/child", b"{}")?
                .get_text()
                .contains("shutting down"))
        })?;
    }

    assert_eq!(project.get_result("call/parent", "{}")?.1, "donedonedone");
    fs::write(project.get_shared_path("released"), "")?;
    for call in blocked_calls {
        assert_eq!(call.join().unwrap()?.status, 200);
    }
    Ok(())
}
