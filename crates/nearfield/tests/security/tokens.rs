//! What each kind of token permits.

use anyhow::Result;
use nearfield_wire::ErrorCode;

use crate::support::*;

const READS: [&str; 2] = ["GET /metrics", "GET /v1/status"];
const ADMINISTRATION: [&str; 9] = [
    "GET /v1/admin/map",
    "GET /v1/admin/revocations",
    "POST /v1/admin/bootstrap",
    "POST /v1/admin/content",
    "POST /v1/admin/inspect",
    "POST /v1/admin/operations",
    "POST /v1/admin/packages",
    "POST /v1/admin/reset",
    "POST /v1/admin/revocations",
];

#[test]
fn every_node_limits_each_kind_of_token() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let foreign = cluster.issue_foreign_token()?;
    let device = cluster.issue_token("crane-1", "--prefix=/")?;
    let monitor = cluster.issue_token("prometheus", "--monitor")?;
    let admin = cluster.issue_token("operator", "--admin")?;
    for node in cluster.local.load_inventory()?.nodes {
        let get_status = |request, token: &str| {
            cluster
                .send_request(&node.name, request, token)
                .unwrap()
                .status
        };
        for request in ["GET /healthz", "GET /readyz"] {
            assert_eq!(get_status(request, ""), 200, "{request} on {}", node.name);
        }
        let get_statuses =
            |request| ["", &foreign, &device, &monitor].map(|token| get_status(request, token));
        for request in READS {
            assert_eq!(
                get_statuses(request),
                [401, 401, 403, 200],
                "{request} on {}",
                node.name
            );
        }
        for request in ADMINISTRATION {
            assert_eq!(
                get_statuses(request),
                [401, 401, 403, 403],
                "{request} on {}",
                node.name
            );
            assert!(
                !matches!(get_status(request, &admin), 401 | 403),
                "{request}"
            );
        }
        let dashboard = cluster.send_request(&node.name, "GET /", "")?;
        assert_eq!(
            dashboard.get_header("WWW-Authenticate"),
            Some("Basic realm=\"Nearfield\"")
        );
    }
    Ok(())
}

#[test]
fn calls_without_an_authentic_token_are_refused_counted_and_logged() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let admin = cluster.credentials.read_admin_token()?;
    cluster.send_request(EDGE, CALL, &admin)?.into_result()?;
    let device = cluster.issue_token("crane-1", "--prefix=/port")?;
    let (admin_claims, device_signature) = (
        admin.rsplit_once('.').unwrap().0,
        device.rsplit_once('.').unwrap().1,
    );
    let invalid_tokens = [
        String::new(),
        "malformed".into(),
        cluster.issue_foreign_token()?,
        format!("{admin_claims}."),
        format!("{admin_claims}.{device_signature}"),
        cluster
            .credentials
            .load_token_issuer()?
            .issue_revocation("crane-2")?,
    ];
    for token in &invalid_tokens {
        assert_failure(
            &cluster.send_request(EDGE, CALL, token)?,
            401,
            "unauthenticated",
            "",
        );
        assert_eq!(
            cluster.connect_device(EDGE, token)?.err(),
            Some(ErrorCode::Unauthenticated)
        );
    }
    let refusal_count = 2 * invalid_tokens.len();
    cluster.wait_for_logged_failures("127.0.0.1", "unauthenticated", refusal_count)?;
    let metrics = cluster
        .send_request(EDGE, "GET /metrics", &admin)?
        .get_text();
    let counter = metrics
        .lines()
        .find(|line| line.contains("code=\"unauthenticated\""));
    assert!(
        counter.unwrap().ends_with(&format!(" {refusal_count}")),
        "{counter:?}"
    );
    Ok(())
}

#[test]
fn prefixes_match_whole_components_and_apply_to_cache_hits() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    // The first call caches the result.
    for (access, is_permitted) in [
        ("--admin", true),
        ("--prefix=/test", true),
        ("--prefix=/port", false),
        ("--prefix=/te", false),
        ("--prefix=/test/faul", false),
        ("--prefix=/test/fault/more", false),
        ("--monitor", false),
        ("--prefix=/test/fault", true),
    ] {
        let token = cluster.issue_token("crane-1", access)?;
        let status = cluster.send_request(EDGE, CALL, &token)?.status;
        let mut stream = cluster.connect_device(EDGE, &token)?.unwrap();
        let expected = if is_permitted {
            (200, None)
        } else {
            (403, Some(ErrorCode::Forbidden))
        };
        assert_eq!(
            (
                status,
                exchange_interest(&mut stream, FAULT_FUNCTION, "{}")?
            ),
            expected,
            "{access}"
        );
    }
    let admin = cluster.credentials.read_admin_token()?;
    let status = cluster
        .send_request(EDGE, "GET /v1/status", &admin)?
        .get_text();
    assert!(status.contains("\"cache_hits\":5,"), "{status}");
    cluster.wait_for_logged_failures("crane-1", "forbidden", 10)
}

#[test]
fn tokens_issued_after_concurrent_revocations_are_valid() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let names = Vec::from_iter((0..32).map(|index| format!("monitor-{index}")));
    let processes = names.iter().map(|name| {
        let mut command =
            (cluster.local).build_command(&["credentials", "revoke", "--force", name]);
        command.stdout(std::process::Stdio::null()).spawn()
    });
    for mut process in processes.collect::<Result<Vec<_>, _>>()? {
        assert!(process.wait()?.success());
    }
    for name in &names {
        let token = cluster.issue_token(name, "--monitor")?;
        let reply = cluster.send_request("edge-0", READS[0], &token)?;
        assert_eq!(reply.status, 200, "{name}");
    }
    Ok(())
}

#[test]
fn client_that_half_closes_its_tls_connection_gets_its_reply() -> Result<()> {
    use std::io::Write;

    let cluster = SecureCluster::start(&[])?;
    let header = format_bearer(&cluster.issue_token("crane-17", "--prefix=/test")?);
    for (sends_close_notify, params) in [(true, r#"{"run_ms":500}"#), (false, r#"{"run_ms":501}"#)]
    {
        let mut stream = cluster.connect_http(EDGE)?;
        let length = params.len();
        write!(
            stream,
            "{CALL} HTTP/1.1\r\nHost: localhost\r\n{header}Content-Length: {length}\r\n\r\n{params}"
        )?;
        if sends_close_notify {
            stream.conn.send_close_notify();
        }
        stream.flush()?;
        stream.sock.shutdown(std::net::Shutdown::Write)?;
        let mut status_line = [0; 15];
        std::io::Read::read_exact(&mut stream, &mut status_line)?;
        assert_eq!(&status_line, b"HTTP/1.1 200 OK");
    }
    Ok(())
}
