use std::io::Write;

use anyhow::Result;
use nearfield_testkit::local::harness::{
    LocalCluster, OCR_FUNCTION, build_ocr_params, compute_params_sha256, send_get, wait_until,
};
use nearfield_wire::limits::{MAX_PARAMS_BYTES, MAX_REFERENCE_COUNT};
use serde_json::{Value, json};

use crate::support::*;

const ACCEPT_EVENTS: &str = "Accept: text/event-stream";

#[test]
fn every_spelling_gets_the_result_of_one_execution_with_its_identity() -> Result<()> {
    let cluster = start_cluster(&[])?;
    // The sizes cover inline parameters, a reference, and canonicalization on another thread.
    for padding_bytes in [0, 10_000, 1_000_000] {
        let mut params = build_ocr_params(1, 1);
        params["padding"] = "x".repeat(padding_bytes).into();
        let compact = params.to_string();
        let params_sha256 = compute_params_sha256(&compact)?;
        let cbor = nearfield_wire::canonical::canonicalize(compact.as_bytes())?;
        for body in [
            compact.as_bytes(),
            format!("\u{feff}{params:#}").as_bytes(),
            &cbor,
        ] {
            let reply = read_reply(send_call(&cluster, OCR_FUNCTION, &[], body)?)?;
            assert_eq!(reply.clone().into_result()?["params_sha256"], params_sha256);
            assert_eq!(reply.get_header("Nearfield-Function"), Some(OCR_FUNCTION));
            assert_eq!(reply.get_header("Nearfield-Version"), Some("1"));
            assert_eq!(
                reply.get_header("Nearfield-Params-Sha256"),
                Some(&*params_sha256)
            );
        }
        assert_eq!(cluster.find_executions(&compact)?.len(), 1);
    }
    Ok(())
}

#[test]
fn each_bad_request_gets_its_status_and_is_counted_once() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let large_invalid = format!(r#"{{"a":"{}","a":1}}"#, "x".repeat(100_000));
    let oversized = " ".repeat(MAX_PARAMS_BYTES + 1);
    let cases = [
        ("/test/fault", "", 400, "invalid-params", ""),
        ("/test/fault", "[1]", 400, "invalid-params", ""),
        (
            "/test/fault",
            r#"{"crop":1,"crop":2}"#,
            400,
            "invalid-params",
            "crop",
        ),
        (
            "/test/fault",
            &large_invalid,
            400,
            "invalid-params",
            "duplicate",
        ),
        (
            "/test/fault?deadline_ms=2s",
            "{}",
            400,
            "invalid-params",
            "deadline_ms",
        ),
        (
            "/test/fault?deadline=2000",
            "{}",
            400,
            "invalid-params",
            "deadline_ms",
        ),
        (
            "/test/absent",
            "{}",
            404,
            "unknown-function",
            "/test/absent",
        ),
        ("/", "{}", 404, "unknown-function", ""),
        ("/test/fault", &oversized, 413, "too-large", "16777216"),
        (
            "/test/fault",
            r#"{"then":"error"}"#,
            422,
            "function-error",
            r#""retryable":false"#,
        ),
        (
            "/test/fault?deadline_ms=100",
            r#"{"run_ms":20000}"#,
            504,
            "deadline-exceeded",
            r#""retryable":true"#,
        ),
    ];
    for (target, body, status, code, message_part) in cases {
        assert_failure(
            &read_reply(send_call(&cluster, target, &[], body)?)?,
            status,
            code,
            message_part,
        );
    }
    assert_eq!(
        cluster.get_metric(EDGE, "nearfield_requests_total")?,
        cases.len() as f64
    );
    assert_eq!(
        cluster.get_metric(EDGE, "nearfield_failures_total")?,
        cases.len() as f64
    );
    assert_eq!(
        send_get(&cluster.get_node(EDGE)?.http_address, "/v1/call/test/fault")?.status,
        405
    );

    let awaiting_continue =
        send_head(&cluster, FAULT_FUNCTION, &["Expect: 100-continue"], 1 << 40)?;
    assert_failure(
        &read_reply(awaiting_continue)?,
        413,
        "too-large",
        "1099511627776",
    );
    let stalled = send_head(&cluster, "/test/fault?deadline_ms=100", &[], 2)?;
    assert_failure(
        &read_reply(stalled)?,
        504,
        "deadline-exceeded",
        "request body",
    );

    let mut chunked = connect_to_edge(&cluster)?;
    let head = "POST /v1/call/test/fault HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n";
    write!(chunked, "{head}{:x}\r\n{oversized}\r\n", oversized.len())?;
    assert_failure(&read_reply(chunked)?, 413, "too-large", "request body");
    Ok(())
}

#[test]
fn http_1_1_request_without_host_is_refused() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let mut stream = connect_to_edge(&cluster)?;
    let headers = "Connection: close\r\nContent-Length: 2\r\n";
    write!(
        stream,
        "POST /v1/call{FAULT_FUNCTION} HTTP/1.1\r\n{headers}\r\n{{}}"
    )?;
    assert_failure(
        &read_reply(stream)?,
        400,
        "invalid-params",
        "0 Host headers",
    );
    Ok(())
}

fn read_events(cluster: &LocalCluster, params: &Value) -> Result<Vec<(String, Value)>> {
    let reply = read_reply(send_call(
        cluster,
        FAULT_FUNCTION,
        &[ACCEPT_EVENTS],
        params.to_string(),
    )?)?;
    assert_eq!(reply.get_header("Content-Type"), Some("text/event-stream"));
    let parse_event = |event: &str| {
        let (name, data) = event
            .strip_prefix("event: ")
            .unwrap()
            .split_once("\ndata: ")
            .unwrap();
        Ok((name.into(), serde_json::from_str(data)?))
    };
    reply
        .get_text()
        .split_terminator("\n\n")
        .map(parse_event)
        .collect()
}

#[test]
fn an_event_stream_reports_progress_and_then_one_reply() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let params = json!({"run_ms": 2500, "result_bytes": 200_000});
    let abandoned = send_call(
        &cluster,
        FAULT_FUNCTION,
        &[ACCEPT_EVENTS],
        params.to_string(),
    )?;
    wait_until("the execution starts", TIMEOUT, || {
        Ok(cluster.read_executions()?.len() == 1)
    })?;
    drop(abandoned);

    let mut events = read_events(&cluster, &params)?;
    let (name, result) = events.pop().unwrap();
    assert_eq!(name, "result");
    assert_eq!(
        result["params_sha256"],
        compute_params_sha256(&params.to_string())?
    );
    assert_eq!(
        result["text"],
        cluster
            .call(EDGE, FAULT_FUNCTION, &params.to_string())?
            .get_text()
    );
    assert!(events.iter().all(|(name, _)| name == "progress"));
    let fractions = Vec::from_iter(
        events
            .iter()
            .filter_map(|(_, data)| data["fraction"].as_f64()),
    );
    assert!(
        fractions.is_sorted() && fractions.first() < fractions.last(),
        "{fractions:?}"
    );
    assert_eq!(read_events(&cluster, &params)?.pop(), Some((name, result)));
    assert_eq!(cluster.read_executions()?.len(), 1);

    let (name, error) = read_events(&cluster, &json!({"then": "error"}))?
        .pop()
        .unwrap();
    assert_eq!(
        (&*name, &error["error"]["code"]),
        ("error", &json!("function-error"))
    );
    wait_until("every call is released", TIMEOUT, || {
        Ok(cluster.get_metric(EDGE, "nearfield_device_connections")? == 0.0)
    })
}

#[test]
fn only_a_configured_origin_can_call() -> Result<()> {
    let cluster = start_cluster(&["--set", r#"cors_origins=["https://tablet.example"]"#])?;
    let refused = read_reply(send_call(
        &cluster,
        FAULT_FUNCTION,
        &["Origin: https://other.example"],
        "{}",
    )?)?;
    assert_failure(&refused, 403, "forbidden", "cors_origins");
    assert_eq!(cluster.read_executions()?.len(), 0);

    let allowed = read_reply(send_call(
        &cluster,
        FAULT_FUNCTION,
        &["Origin: https://tablet.example"],
        "{}",
    )?)?;
    assert_eq!(allowed.status, 200);
    assert_eq!(
        allowed.get_header("Access-Control-Allow-Origin"),
        Some("https://tablet.example")
    );
    Ok(())
}

#[test]
fn headers_name_the_executor_the_source_and_the_stages() -> Result<()> {
    let cluster = start_cluster(&[])?;
    for expected_prefix in [
        r#"source;desc="run", upload;dur="#,
        r#"source;desc="cached", total;dur="#,
    ] {
        let reply = read_reply(send_call(&cluster, FAULT_FUNCTION, &[], "{}")?)?;
        let timing = reply.get_header("Server-Timing").unwrap_or_default();
        assert!(timing.starts_with(expected_prefix), "{timing}");
        assert_eq!(
            reply.get_header("Nearfield-Node"),
            reply.clone().into_result()?["node"].as_str()
        );
    }
    Ok(())
}

#[test]
fn equivalent_spellings_of_a_request_work_and_other_encodings_are_named() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let call = |target, headers: &[&str], body: &[u8]| {
        read_reply(send_call(&cluster, target, headers, body)?)
    };
    for header in [
        "Host: [::1]",
        "Host: LOCALHOST",
        "Accept: text/event-stream;q=0, */*",
    ] {
        let reply = call("/test/f%61ult", &[header], b"{}")?;
        assert_eq!(
            reply.get_header("Nearfield-Function"),
            Some(FAULT_FUNCTION),
            "{header}"
        );
    }
    let reply = call(FAULT_FUNCTION, &["Accept: */*, Text/Event-Stream"], b"{}")?;
    assert!(reply.get_text().starts_with("event: result"));
    for (headers, body, cause) in [
        (
            &["Host: localhost", "Host: localhost"][..],
            &b"{}"[..],
            "2 Host headers",
        ),
        (&["Content-Encoding: gzip"], b"\x1f\x8b", "gzip"),
        (&[], b"\xff\xfe{\0}\0", "UTF-16"),
    ] {
        assert_failure(
            &call(FAULT_FUNCTION, headers, body)?,
            400,
            "invalid-params",
            cause,
        );
    }
    Ok(())
}

#[test]
fn each_reference_may_have_its_own_header_line() -> Result<()> {
    let cluster = start_cluster(&[])?;
    let target = format!("{FAULT_FUNCTION}?content=false");
    let reply = read_reply(send_call(&cluster, &target, &[], "{}")?)?;
    let get_header = |name| reply.get_header(name).unwrap();
    let header = format!("Nearfield-Input: {}", get_header("Nearfield-Reference"));
    let params = json!({"blobs": [get_header("Nearfield-Content-Sha256")]}).to_string();
    let headers = [&*header; MAX_REFERENCE_COUNT];
    let echo = read_reply(send_call(&cluster, "/test/echo-blobs", &headers, params)?)?;
    assert_eq!(echo.status, 200, "{}", echo.get_text());
    assert_eq!(echo.body, cluster.call(EDGE, FAULT_FUNCTION, "{}")?.body);
    Ok(())
}
