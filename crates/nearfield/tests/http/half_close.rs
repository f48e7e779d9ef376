//! Clients that shut down their sending side before the reply, and clients that leave.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Pause, Resume};
use nearfield_testkit::local::harness::{LocalCluster, wait_until};

use crate::support::*;

fn format_request(method: &str, params: &str) -> String {
    let length = params.len();
    format!(
        "POST /v1/{method}{FAULT_FUNCTION} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {length}\r\n\r\n{params}"
    )
}

fn send_text(cluster: &LocalCluster, text: &str) -> Result<TcpStream> {
    let mut stream = connect_to_edge(cluster)?;
    stream.write_all(text.as_bytes())?;
    Ok(stream)
}

#[test]
fn client_that_half_closes_gets_its_reply() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for (params, headers, status_line) in [
        (r#"{"run_ms":2000}"#, &[][..], "HTTP/1.0 200 OK\r\n"),
        (r#"{"run_ms":0}"#, &[], "HTTP/1.0 200 OK\r\n"),
        (
            r#"{"run_ms":1000}"#,
            &["Accept: text/event-stream"],
            "HTTP/1.0 200 OK\r\n",
        ),
        ("{", &[], "HTTP/1.0 400 Bad Request\r\n"),
    ] {
        let mut stream = send_call(&cluster, FAULT_FUNCTION, headers, params)?;
        stream.shutdown(Shutdown::Write)?;
        let mut text = String::new();
        stream.read_to_string(&mut text)?;
        assert!(text.starts_with(status_line), "{params}: {text}");
        assert_eq!(
            text.contains("event: result"),
            !headers.is_empty(),
            "{text}"
        );
    }
    Ok(())
}

#[test]
fn client_that_half_closes_gets_each_pipelined_reply() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let requests =
        [300, 0, 400].map(|run_ms| format_request("call", &format!(r#"{{"run_ms":{run_ms}}}"#)));
    let mut stream = send_text(&cluster, &requests.concat())?;
    stream.shutdown(Shutdown::Write)?;
    let mut text = String::new();
    stream.read_to_string(&mut text)?;
    assert_eq!(text.matches("HTTP/1.1 200 OK\r\n").count(), 3, "{text}");
    assert_eq!(text.matches("HTTP").count(), 3, "{text}");
    Ok(())
}

#[test]
fn request_whose_client_has_left_before_it_is_read_starts_no_work() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let mut streams = Vec::new();
    for method in ["call", "submit"] {
        // The edge router reads a new connection before it learns of its FIN.
        let stream = send_text(&cluster, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")?;
        read_reply(&stream)?;
        streams.push((method, stream));
    }
    cluster.apply_fault(Pause, EDGE)?;
    for (run_ms, (method, mut stream)) in streams.into_iter().enumerate() {
        stream
            .write_all(format_request(method, &format!(r#"{{"run_ms":{run_ms}}}"#)).as_bytes())?;
    }
    cluster.apply_fault(Resume, EDGE)?;
    wait_until("a later call succeeds", TIMEOUT, || {
        Ok(cluster
            .call(EDGE, FAULT_FUNCTION, r#"{"run_ms":500}"#)?
            .status
            == 200)
    })?;
    assert_eq!(cluster.read_executions()?.len(), 1);
    Ok(())
}

#[test]
fn client_that_closes_during_its_call_is_noticed() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let stream = send_call(&cluster, FAULT_FUNCTION, &[], r#"{"run_ms":100000}"#)?;
    wait_until("the execution starts", TIMEOUT, || {
        Ok(cluster.read_executions()?.len() == 1)
    })?;
    let count_faces = || cluster.get_metric(EDGE, "nearfield_device_connections");
    assert_eq!(count_faces()?, 1.0);
    drop(stream);
    wait_until("the call's face is closed", TIMEOUT, || {
        Ok(count_faces()? == 0.0)
    })
}
