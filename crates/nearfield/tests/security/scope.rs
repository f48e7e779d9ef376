//! What each credential permits, for how long, and which ones a node gets to see.

use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;

use anyhow::Result;
use nearfield_testkit::local::FaultAction::{Kill, Pause};
use nearfield_transport::security::{Access, Rights, create_operator_config, get_role_name};
use nearfield_wire::Role;
use tokio_rustls::rustls::{ClientConnection, ServerConnection, StreamOwned};

use crate::support::*;

fn issue_credential(cluster: &SecureCluster, arguments: &[&str]) -> Result<String> {
    let output = cluster
        .local
        .run_command(&[&["credentials", "issue"], arguments].concat())?;
    Ok(output.rsplit(',').next().unwrap().trim().into())
}

/// Returns the status of `request` to the edge router from the holder of `pem`.
fn send_with_certificate(cluster: &SecureCluster, pem: &str, request: &str) -> Result<u16> {
    let config = create_operator_config(&cluster.credentials.read_authority()?, pem)?;
    let connection = ClientConnection::new(config, get_role_name("node"))?;
    let socket = TcpStream::connect(cluster.local.get_node(EDGE)?.http_address)?;
    Ok(exchange_http(&mut StreamOwned::new(connection, socket), request, "")?.status)
}

#[test]
fn commands_and_the_dashboard_send_a_node_no_token() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let local = &cluster.local;
    local.apply_fault(Kill, "compute-0")?;
    let listener = TcpListener::bind(local.get_node("compute-0")?.http_address)?;
    let server = cluster.credentials.load_node_tls("compute-0")?.http_server;
    // The dashboard may request a sample of results first.
    let check_requests_until_status = || loop {
        let mut stream =
            StreamOwned::new(ServerConnection::new(server.clone())?, listener.accept()?.0);
        let mut request = [0; 4096];
        let length = stream.read(&mut request)?;
        let request = String::from_utf8_lossy(&request[..length]).to_lowercase();
        assert!(
            request.starts_with("get /v1/") && !request.contains("authorization"),
            "{request}"
        );
        if request.starts_with("get /v1/status") {
            return anyhow::Ok(());
        }
    };
    let mut status = local
        .build_command(&["status"])
        .stdout(Stdio::null())
        .spawn()?;
    check_requests_until_status()?;
    status.wait()?;

    let token = cluster.credentials.read_admin_token()?;
    let overview = std::thread::scope(|scope| {
        let viewer =
            scope.spawn(|| cluster.send_request("controller-0", "GET /v1/overview", &token));
        check_requests_until_status()?;
        viewer.join().unwrap()?.into_result()
    })?;
    let nodes = overview["nodes"].as_array().unwrap();
    assert!(
        nodes
            .iter()
            .any(|node| node["name"] == EDGE && node["state"] == "ready")
    );
    Ok(())
}

#[test]
fn a_certificate_has_only_its_own_rights_until_it_is_revoked() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let monitor = issue_credential(&cluster, &["--monitor", "--certificate", "viewer"])?;
    let admin = issue_credential(&cluster, &["--admin", "--certificate", "alex"])?;
    let [controller, compute] = ["controller-0", "compute-0"].map(|name| {
        let path = format!("credentials/nodes/{name}.pem");
        std::fs::read_to_string(cluster.local.get_directory().join(path)).unwrap()
    });
    for (pem, expected) in [
        (&admin, [200, 200]),
        (&monitor, [200, 403]),
        (&controller, [200, 403]),
        (&compute, [401, 401]),
    ] {
        let statuses = ["GET /v1/status", CALL]
            .map(|request| send_with_certificate(&cluster, pem, request).unwrap());
        assert_eq!(statuses, expected);
    }
    let router = cluster.local.list_nodes(Role::ZoneRouter)?.remove(0);
    let admin_tls = create_operator_config(&cluster.credentials.read_authority()?, &admin)?;
    if let Ok(mut link) = connect_as_node(&router, &admin_tls, "alex", Role::Admin) {
        assert_closed(&mut link);
    }

    cluster
        .local
        .run_command(&["credentials", "revoke", "alex"])?;
    assert_eq!(send_with_certificate(&cluster, &admin, CALL)?, 401);
    let admin = issue_credential(&cluster, &["--admin", "--certificate", "alex"])?;
    assert_eq!(send_with_certificate(&cluster, &admin, CALL)?, 200);
    Ok(())
}

#[test]
fn a_workers_token_only_calls_and_ends_with_its_node() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let token = cluster.credentials.read_worker_token("compute-0").unwrap();
    cluster.send_request(EDGE, CALL, &token)?.into_result()?;
    for request in ["GET /v1/status", "POST /v1/admin/revocations"] {
        assert_eq!(cluster.send_request(EDGE, request, &token)?.status, 403);
    }
    cluster
        .local
        .run_command(&["credentials", "revoke-node", "compute-0"])?;
    assert_eq!(cluster.send_request(EDGE, CALL, &token)?.status, 401);
    Ok(())
}

#[test]
fn high_priority_needs_a_token_that_allows_it() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let plain = issue_credential(&cluster, &["--prefix=/test", "camera"])?;
    let allowed = issue_credential(&cluster, &["--prefix=/test", "--high-priority", "crane"])?;
    let request = format!("{CALL}?priority=high");
    assert_eq!(cluster.send_request(EDGE, &request, &plain)?.status, 403);
    assert_eq!(cluster.send_request(EDGE, &request, &allowed)?.status, 200);
    Ok(())
}

#[test]
fn an_expiry_closes_connections_and_refuses_new_ones() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let token = issue_credential(&cluster, &["--prefix=/test", "--expires-in=4s", "crane"])?;
    let mut device = cluster.connect_device(EDGE, &token)?.unwrap();
    assert_closed(&mut device);
    assert_failure(
        &cluster.send_request(EDGE, CALL, &token)?,
        401,
        "unauthenticated",
        "has expired",
    );
    Ok(())
}

#[test]
fn a_revocation_covers_a_token_from_a_clock_that_was_ahead() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    let issuer = cluster.credentials.load_token_issuer()?;
    let mut grant = issuer.create_grant("crane", Access::Admin, Rights::default(), None)?;
    grant.issued_unix_us += 3_600_000_000;
    let token = issuer.sign_grant(&grant)?;
    cluster.send_request(EDGE, CALL, &token)?.into_result()?;
    cluster
        .local
        .run_command(&["credentials", "revoke", "--force", "crane"])?;
    assert_eq!(cluster.send_request(EDGE, CALL, &token)?.status, 401);
    Ok(())
}

#[test]
fn a_revocation_fails_while_a_running_edge_has_not_confirmed_it() -> Result<()> {
    let cluster = SecureCluster::start(&[])?;
    cluster.local.apply_fault(Pause, EDGE)?;
    let error = cluster
        .local
        .run_command(&["credentials", "revoke", "--force", "crane"])
        .unwrap_err();
    assert!(
        error
            .to_string()
            .contains("1 node(s) may be running without"),
        "{error}"
    );
    Ok(())
}
