//! Expected failures: revocation, and the alerts that RFC 8446 requires in sections 5 and 5.4.

use std::fs;
use std::io::{Read, Write};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nearfield_testkit::local::FaultAction::Isolate;
use nearfield_testkit::local::harness::{wait_for_value, wait_until};
use nearfield_wire::Role;
use tokio_rustls::rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, Iv, OutboundChunks, OutboundPlainMessage,
};
use tokio_rustls::rustls::{
    AlertDescription, ConnectionTrafficSecrets, ContentType, ProtocolVersion,
};

use crate::support::*;

fn split_secrets(secrets: ConnectionTrafficSecrets) -> Result<(AeadKey, Iv)> {
    match secrets {
        ConnectionTrafficSecrets::Aes128Gcm { key, iv }
        | ConnectionTrafficSecrets::Aes256Gcm { key, iv }
        | ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => Ok((key, iv)),
        _ => bail!("unknown cipher"),
    }
}

/// Sends an empty record with the two content types, and returns the edge router's alert.
fn exchange_record(outer_type: u8, inner_type: u8) -> Result<AlertDescription> {
    let cluster = SecureCluster::start(&[])?;
    let mut config = (*cluster.device_tls).clone();
    config.enable_secret_extraction = true;
    let mut stream = connect_tls(
        &cluster.local.get_node(EDGE)?.ndn_address,
        &Arc::new(config),
    )?;
    let token = cluster.credentials.read_admin_token()?;
    exchange_hellos(&mut stream, Hello::Device { token })?;
    let (connection, mut socket) = stream.into_parts();
    let suite = connection
        .negotiated_cipher_suite()
        .and_then(|suite| suite.tls13());
    let algorithm = suite.context("expected TLS 1.3")?.aead_alg;
    let secrets = connection.dangerous_extract_secrets()?;

    let version = ProtocolVersion::TLSv1_2;
    let message = OutboundPlainMessage {
        typ: inner_type.into(),
        version,
        payload: OutboundChunks::new_empty(),
    };
    let (key, iv) = split_secrets(secrets.tx.1)?;
    let mut record = algorithm
        .encrypter(key, iv)
        .encrypt(message, secrets.tx.0)?
        .encode();
    record[0] = outer_type;
    socket.write_all(&record)?;

    let mut header = [0; 5];
    socket.read_exact(&mut header)?;
    let mut body = vec![0; u16::from_be_bytes([header[3], header[4]]).into()];
    socket.read_exact(&mut body)?;
    let (key, iv) = split_secrets(secrets.rx.1)?;
    let message = InboundOpaqueMessage::new(header[0].into(), version, &mut body);
    let reply = algorithm
        .decrypter(key, iv)
        .decrypt(message, secrets.rx.0)?;
    ensure!(
        reply.typ == ContentType::Alert,
        "expected an alert, got {:?}",
        reply.typ
    );
    Ok(reply.payload[1].into())
}

#[test]
#[should_panic(expected = "wrong TLS alert")]
fn tls_record_of_an_unknown_type_gets_unexpected_message() {
    let alert = exchange_record(99, ContentType::ApplicationData.into()).unwrap();
    assert_eq!(
        alert,
        AlertDescription::UnexpectedMessage,
        "wrong TLS alert"
    );
}

#[test]
#[should_panic(expected = "wrong TLS alert")]
fn tls_record_of_only_zeros_gets_unexpected_message() {
    let alert = exchange_record(ContentType::ApplicationData.into(), 0).unwrap();
    assert_eq!(
        alert,
        AlertDescription::UnexpectedMessage,
        "wrong TLS alert"
    );
}

/// Returns the HTTP status of a revoked device's call to an edge that is cut off from the controllers.
fn call_cut_off_edge_after_revocation() -> Result<u16> {
    let cluster = SecureCluster::start(&[])?;
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    cluster.send_request(EDGE, CALL, &token)?.into_result()?;
    for node in cluster.local.list_nodes(Role::Controller)? {
        cluster.local.apply_fault(Isolate, &node.name)?;
    }

    // The command's cluster file has only the controllers, which puts it on their side of the partition.
    let directory = cluster.local.get_directory();
    let mut config: toml::Table = fs::read_to_string(directory.join("cluster.toml"))?.parse()?;
    let nodes = config["node"].as_array_mut().context("no [[node]] table")?;
    nodes.retain(|node| node["role"].as_str() == Some("controller"));
    let config_path = directory.join("reachable.toml");
    fs::write(&config_path, config.to_string())?;
    let output = Command::new(env!("CARGO_BIN_EXE_nearfield"))
        .args(["credentials", "revoke", "crane-17", "--config"])
        .arg(config_path)
        .output()?;
    ensure!(output.status.success(), "{output:?}");
    wait_for_value(
        "the edge router serves or refuses the device",
        TIMEOUT,
        || {
            let status = cluster.send_request(EDGE, CALL, &token)?.status;
            Ok([200, 401].contains(&status).then_some(status))
        },
    )
}

#[test]
#[should_panic(expected = "a revoked device got a result")]
fn cut_off_edge_serves_no_revoked_device() {
    let status = call_cut_off_edge_after_revocation().unwrap();
    assert_ne!(status, 200, "a revoked device got a result");
}

/// Returns the error of a `nearfield call` whose token is revoked during the run.
fn revoke_during_call() -> Result<String> {
    let cluster = SecureCluster::start(&[])?;
    let local = &cluster.local;
    let token_path = local.get_directory().join("crane-17.token");
    let token = cluster.issue_token("crane-17", "--prefix=/test")?;
    fs::write(&token_path, token)?;
    let token_option = format!("--token-file={}", token_path.display());
    let params = r#"{"run_ms": 100000}"#;
    let arguments = ["call", FAULT_FUNCTION, "--params", params, &token_option];
    std::thread::scope(|scope| {
        let call = scope.spawn(|| local.run_command(&arguments));
        wait_until("the function runs", TIMEOUT, || {
            Ok(!local.find_executions(params)?.is_empty())
        })?;
        // The client would notice a revocation within 200 ms of its first call.
        std::thread::sleep(Duration::from_secs(2));
        local.run_command(&["credentials", "revoke", "crane-17"])?;
        let error = call.join().unwrap().err().context("the call succeeded")?;
        Ok(error.to_string())
    })
}

#[test]
#[should_panic(expected = "unavailable: no edge router is reachable")]
fn pending_call_of_a_revoked_device_fails_with_the_cause() {
    let message = revoke_during_call().unwrap();
    assert!(message.contains("unauthenticated"), "{message}");
}
