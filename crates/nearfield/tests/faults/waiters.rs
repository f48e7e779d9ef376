//! An execution outlives its waiters.

use std::io::Write;
use std::net::TcpStream;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use crate::cluster::{Request, start_cluster, wait_until_idle};
use crate::load::Load;
use crate::measurement::{compute_interval, record_time};

#[test]
fn hung_function_fails_its_waiters_while_its_node_runs_other_work() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let load = Load::start_port(&cluster, 3)?;
    let request = Request::new_fault(&json!({"stall_ms": 4000}));
    let caller = request.spawn_caller(&cluster, "edge-0")?;
    let execution = request.wait_for_execution(&cluster, 0)?;

    let replies = caller.wait_for_replies()?;
    replies.expect_result_of(&execution)?;
    let notice_us = replies.get_failure_notice_us()?;
    load.check_promises()?.expect_only_results();
    let mut others = cluster.read_executions()?;
    others.retain(|other| {
        other.pid == execution.pid && (execution.unix_us + 1..notice_us).contains(&other.unix_us)
    });
    assert!(
        !others.is_empty(),
        "{} ran nothing else during the stall",
        execution.node
    );
    assert_eq!(request.count_executions(&cluster)?, 1);
    record_time(
        "stall to failure notice",
        compute_interval(execution.unix_us, notice_us),
        3200,
    );
    wait_until_idle(&cluster)
}

#[test]
fn waiters_that_disconnect_one_by_one_cause_no_second_run() -> Result<()> {
    let cluster = start_cluster(&["--compute-nodes", "3"])?;
    let request = Request::new_fault(&json!({"run_ms": 1500}));
    let Request { function, params } = &request;
    let mut streams = Vec::new();
    for edge in ["edge-0", "edge-1"] {
        let address = cluster.get_node(edge)?.http_address;
        let mut stream = TcpStream::connect(&address)?;
        let headers = format!(
            "Host: {address}\r\nContent-Type: application/json\r\nContent-Length: {}",
            params.len()
        );
        write!(
            stream,
            "POST /v1/call{function} HTTP/1.1\r\n{headers}\r\n\r\n{params}"
        )?;
        streams.push(stream);
    }
    let execution = request.wait_for_execution(&cluster, 0)?;
    for stream in streams {
        drop(stream);
        sleep(Duration::from_millis(300));
    }

    let replies = request
        .spawn_caller(&cluster, "edge-2")?
        .wait_for_replies()?;
    replies.expect_no_retry()?.expect_result_of(&execution)?;
    assert_eq!(request.count_executions(&cluster)?, 1);
    wait_until_idle(&cluster)
}
