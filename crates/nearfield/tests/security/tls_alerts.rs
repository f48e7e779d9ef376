//! The alerts that RFC 8446 requires in sections 5 and 5.4.

use std::io::{Read, Write};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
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
fn tls_record_of_an_unknown_type_gets_unexpected_message() {
    let alert = exchange_record(99, ContentType::ApplicationData.into()).unwrap();
    assert_eq!(
        alert,
        AlertDescription::UnexpectedMessage,
        "wrong TLS alert"
    );
}

#[test]
fn tls_record_of_only_zeros_gets_unexpected_message() {
    let alert = exchange_record(ContentType::ApplicationData.into(), 0).unwrap();
    assert_eq!(
        alert,
        AlertDescription::UnexpectedMessage,
        "wrong TLS alert"
    );
}
