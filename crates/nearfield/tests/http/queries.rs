//! Lookups and cancellations, over HTTP and from the command line.

use anyhow::Result;
use nearfield_testkit::local::harness::{HttpReply, LocalCluster, wait_until};

use crate::support::*;

fn send_query(cluster: &LocalCluster, method: &str, params: &str) -> Result<HttpReply> {
    let mut stream = connect_to_edge(cluster)?;
    let request = format!(
        "POST /v1/{method}{FAULT_FUNCTION} HTTP/1.0\r\nContent-Length: {}\r\n\r\n{params}",
        params.len()
    );
    std::io::Write::write_all(&mut stream, request.as_bytes())?;
    read_reply(stream)
}

fn run_query_command(
    cluster: &LocalCluster,
    method: &str,
    params: &str,
) -> Result<(Option<i32>, String)> {
    let output = cluster
        .build_command(&[method, FAULT_FUNCTION, "--params", params])
        .output()?;
    Ok((
        output.status.code(),
        String::from_utf8([output.stdout, output.stderr].concat())?,
    ))
}

#[test]
fn lookup_reports_each_state_and_starts_nothing() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for (params, status) in [("{}", 200), (r#"{"then":"error"}"#, 422)] {
        assert_failure(
            &send_query(&cluster, "lookup", params)?,
            404,
            "not-found",
            "",
        );
        assert_failure(
            &send_query(&cluster, "cancel", params)?,
            404,
            "not-found",
            "",
        );
        assert!(cluster.find_executions(params)?.is_empty());
        let called = send_query(&cluster, "call", params)?;
        let found = send_query(&cluster, "lookup", params)?;
        assert_eq!((called.status, found.status), (status, status));
        assert_eq!(found.get_error_code(), called.get_error_code());
    }
    let expected = (
        Some(0),
        send_query(&cluster, "call", "{}")?.get_text().to_string(),
    );
    assert_eq!(run_query_command(&cluster, "lookup", "{}")?, expected);
    Ok(())
}

#[test]
fn cancellation_ends_running_work_and_tells_its_waiter() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let params = r#"{"run_ms":100000}"#;
    let waiter = send_call(
        &cluster,
        &format!("{FAULT_FUNCTION}?priority=high&detach=true&version=1"),
        &[],
        params,
    )?;
    wait_until("the lookup finds running work", TIMEOUT, || {
        let reply = send_query(&cluster, "lookup", params)?;
        Ok(reply.status == 202 && reply.get_text().contains(r#""state":"running""#))
    })?;
    let (status, text) = run_query_command(&cluster, "lookup", params)?;
    assert!(status == Some(75) && text.starts_with("running"), "{text}");
    assert_eq!(
        run_query_command(&cluster, "cancel", params)?,
        (Some(0), "cancelled (version 1)\n".into())
    );
    assert_failure(
        &read_reply(waiter)?,
        409,
        "cancelled",
        r#""retryable":false"#,
    );
    assert_failure(
        &send_query(&cluster, "lookup", params)?,
        404,
        "not-found",
        "",
    );
    Ok(())
}

#[test]
fn invalid_options_are_refused_by_name() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for (query, status, code, message_part) in [
        (
            "priority=urgent",
            400,
            "invalid-params",
            "high, normal or low",
        ),
        ("detach=yes", 400, "invalid-params", "detach"),
        ("version=7", 404, "unknown-function", "version 7"),
    ] {
        let reply = read_reply(send_call(
            &cluster,
            &format!("{FAULT_FUNCTION}?{query}"),
            &[],
            "{}",
        )?)?;
        assert_failure(&reply, status, code, message_part);
    }
    Ok(())
}
