//! Most tests use the record layer of rustls as their peer.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use nearfield_config::NodeConfig;
use nearfield_security::{CredentialsDirectory, NodeTls, get_role_name};
use nearfield_wire::Role;
use rustls::{AlertDescription, ClientConnection, Error, InvalidMessage};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::handshake::MAX_HANDSHAKE_RECORDS;
use super::records::{
    Ciphertext, HEADER_BYTES, MAX_CONTROL_RECORDS_PER_SECOND, MAX_RECORD_BYTES, RECORDS_PER_KEY,
    TrafficKey,
};
use super::*;
use crate::Stream;

type RustlsClient = tokio_rustls::client::TlsStream<DuplexStream>;

const LARGE_PIPE_BYTES: usize = 1 << 20;
/// The length of a record with one byte of data.
const RECORD_BYTES: usize = 23;
const KEY_UPDATE_BYTES: usize = 27;
// These are `TLSInnerPlaintext` values: the content, and then its type.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0, 22];
const CLOSE_NOTIFY: &[u8] = &[1, 0, 21];
const USER_CANCELED: &[u8] = &[1, 90, 21];
const EMPTY_DATA: &[u8] = &[23];
const DATA: &[u8] = &[b'a', 23];

fn create_node_tls() -> Result<NodeTls> {
    let directory = tempfile::tempdir()?;
    let credentials = CredentialsDirectory::new(directory.path());
    let [name, zone, address] = ["edge-0", "quay", "127.0.0.1:1"].map(String::from);
    let node = NodeConfig::new(name, Role::Edge, zone, address.clone(), address);
    credentials.create(&[node], false)?;
    Ok(credentials.load_node_tls("edge-0")?)
}

async fn accept_rustls(pipe_bytes: usize) -> Result<(TlsStream<DuplexStream>, RustlsClient)> {
    let (tls, (client, server)) = (create_node_tls()?, duplex(pipe_bytes));
    let ((stream, _), peer) = tokio::try_join!(
        accept_tls(tls.node_server, server),
        TlsConnector::from(tls.node_client).connect(get_role_name("node"), client),
    )?;
    Ok((stream, peer))
}

async fn connect_to_rustls(pipe_bytes: usize) -> Result<(TlsStream<DuplexStream>, impl Stream)> {
    let (tls, (client, server)) = (create_node_tls()?, duplex(pipe_bytes));
    // Like a node of release 0.2, this server sends session tickets.
    let ((stream, _), peer) = tokio::try_join!(
        connect_tls(tls.node_client, get_role_name("node"), client),
        TlsAcceptor::from(tls.http_server).accept(server),
    )?;
    Ok((stream, peer))
}

/// Returns the record that `peer` would send for `data`.
fn encrypt_record(peer: &mut RustlsClient, data: &[u8]) -> Result<Vec<u8>> {
    let (connection, mut record) = (peer.get_mut().1, Vec::new());
    std::io::Write::write_all(&mut connection.writer(), data)?;
    connection.write_tls(&mut record)?;
    Ok(record)
}

/// Returns a server whose peer has sent each `TLSInnerPlaintext` in `plaintexts` under one key.
async fn receive_plaintexts(plaintexts: &[&[u8]]) -> Result<TlsStream<DuplexStream>> {
    let (stream, peer) = accept_rustls(LARGE_PIPE_BYTES).await?;
    let (mut socket, connection) = peer.into_inner();
    let mut key = TrafficKey::new(connection.dangerous_extract_secrets()?.tx)?;
    let mut records = Ciphertext::new();
    for plaintext in plaintexts {
        let (last_byte, prefix) = plaintext.split_last().unwrap();
        key.encrypt_record(*last_byte, prefix, &mut records);
    }
    socket.write_all(&records).await?;
    Ok(stream)
}

async fn check_handshake_is_too_large(input: &[u8]) -> Result<()> {
    let (mut client, server) = duplex(LARGE_PIPE_BYTES);
    client.write_all(input).await?;
    client.shutdown().await?;
    let outcome = accept_tls(create_node_tls()?.device_server, server).await;
    let error: Error = outcome.err().unwrap().downcast()?;
    assert_eq!(error, InvalidMessage::HandshakePayloadTooLarge.into());
    Ok(())
}

async fn read_tls_error(stream: &mut impl Stream) -> Result<Error> {
    Ok(stream.read_u8().await.unwrap_err().downcast()?)
}

async fn check_transfer(
    writer: &mut impl Stream,
    reader: &mut impl Stream,
    (write_bytes, read_bytes): (usize, usize),
) -> Result<()> {
    let content = Vec::from_iter((0..300_000).map(|index| (index % 251) as u8));
    let write = async {
        for chunk in content.chunks(write_bytes) {
            writer.write_all(chunk).await?;
        }
        writer.shutdown().await
    };
    let (mut received, mut buffer) = (Vec::new(), vec![0; read_bytes]);
    let read = async {
        while let count @ 1.. = reader.read(&mut buffer).await? {
            received.extend_from_slice(&buffer[..count]);
        }
        Ok(())
    };
    tokio::try_join!(write, read)?;
    assert!(received == content);
    Ok(())
}

#[tokio::test]
async fn data_survives_any_pipe_write_and_read_size() -> Result<()> {
    for sizes in [
        (252, 1 << 17),
        (1 << 14, MAX_RECORD_BYTES),
        (16_385, 7),
        (300_000, 20_000),
    ] {
        for pipe_bytes in [13, 4096, LARGE_PIPE_BYTES] {
            let (mut server, mut peer) = accept_rustls(pipe_bytes).await?;
            check_transfer(&mut peer, &mut server, sizes).await?;
            check_transfer(&mut server, &mut peer, sizes).await?;
        }
        for pipe_bytes in [4096, LARGE_PIPE_BYTES] {
            let (mut client, mut peer) = connect_to_rustls(pipe_bytes).await?;
            check_transfer(&mut client, &mut peer, sizes).await?;
            check_transfer(&mut peer, &mut client, sizes).await?;
        }
    }
    Ok(())
}

#[tokio::test]
async fn peer_may_update_keys_at_any_time() -> Result<()> {
    let (mut stream, mut peer) = accept_rustls(LARGE_PIPE_BYTES).await?;
    for byte in 0..3 {
        peer.get_mut().1.refresh_traffic_keys()?;
        peer.write_u8(byte).await?;
        assert_eq!(stream.read_u8().await?, byte);
        stream.write_u8(byte).await?;
        assert_eq!(peer.read_u8().await?, byte);
    }
    Ok(())
}

#[tokio::test]
async fn sending_key_changes_on_request_and_at_its_record_limit() -> Result<()> {
    let (mut stream, mut peer) = accept_rustls(LARGE_PIPE_BYTES).await?;
    peer.get_mut().1.refresh_traffic_keys()?;
    peer.write_u8(1).await?;
    stream.read_u8().await?;
    for index in 0..=2 * RECORDS_PER_KEY {
        stream.write_u8(1).await?;
        stream.flush().await?;
        let update_count = usize::from(index % RECORDS_PER_KEY == 0);
        let length = peer.get_mut().0.read(&mut [0; 100]).await?;
        assert_eq!(length, RECORD_BYTES + update_count * KEY_UPDATE_BYTES);
    }
    Ok(())
}

#[tokio::test]
async fn changed_record_ends_both_directions_with_an_alert() -> Result<()> {
    // A longer length only makes the reader wait, so the length's high byte is left out.
    for index in (0..RECORD_BYTES).filter(|&index| index != 3) {
        let (mut stream, mut peer) = accept_rustls(LARGE_PIPE_BYTES).await?;
        let mut record = encrypt_record(&mut peer, b"a")?;
        record[index] ^= 2;
        peer.get_mut().0.write_all(&record).await?;
        assert_eq!(read_tls_error(&mut stream).await?, Error::DecryptError);
        peer.write_u8(1).await?;
        assert!(stream.read_u8().await.is_err() && stream.write_u8(1).await.is_err());
        let expected = Error::AlertReceived(AlertDescription::BadRecordMac);
        assert_eq!(read_tls_error(&mut peer).await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn replayed_unencrypted_empty_and_oversized_records_are_refused() -> Result<()> {
    for (injected, expected) in [
        (None, Error::DecryptError),
        (Some(vec![21, 3, 3, 0, 2, 1, 0]), Error::DecryptError),
        (Some(vec![23, 3, 3, 0, 0]), Error::DecryptError),
        (Some(vec![23, 3, 3, 65, 1]), Error::PeerSentOversizedRecord),
    ] {
        let (mut stream, mut peer) = accept_rustls(LARGE_PIPE_BYTES).await?;
        let record = encrypt_record(&mut peer, b"a")?;
        let socket = peer.get_mut().0;
        socket.write_all(&record).await?;
        assert_eq!(stream.read_u8().await?, b'a');
        socket.write_all(&injected.unwrap_or(record)).await?;
        assert_eq!(read_tls_error(&mut stream).await?, expected);
    }
    Ok(())
}

#[tokio::test]
async fn input_that_ends_without_close_notify_is_an_error() -> Result<()> {
    for length in [0, HEADER_BYTES, RECORD_BYTES - 1] {
        let (mut stream, mut peer) = accept_rustls(LARGE_PIPE_BYTES).await?;
        let record = encrypt_record(&mut peer, b"a")?;
        peer.into_inner().0.write_all(&record[..length]).await?;
        let error = stream.read_u8().await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::UnexpectedEof);
    }
    Ok(())
}

#[tokio::test]
async fn refused_certificate_is_reported_to_its_owner() -> Result<()> {
    let (client, server) = duplex(LARGE_PIPE_BYTES);
    let (accepted, connected) = tokio::join!(
        accept_tls(create_node_tls()?.node_server, server),
        connect_tls(
            create_node_tls()?.node_client,
            get_role_name("node"),
            client
        ),
    );
    let [server_error, client_error] =
        [accepted, connected].map(|outcome| outcome.err().unwrap().downcast::<Error>());
    assert!(matches!(client_error?, Error::InvalidCertificate(_)));
    assert!(matches!(server_error?, Error::AlertReceived(_)));
    Ok(())
}

#[tokio::test]
async fn peer_without_tls_is_refused_after_five_bytes() -> Result<()> {
    let (mut client, server) = duplex(LARGE_PIPE_BYTES);
    client.write_all(b"GET /").await?;
    let outcome = accept_tls(create_node_tls()?.device_server, server).await;
    assert_eq!(outcome.err().unwrap().kind(), ErrorKind::InvalidData);
    Ok(())
}

#[tokio::test]
async fn handshake_message_in_endless_fragments_is_refused() -> Result<()> {
    let large_fragment = [&[22, 3, 3, 3, 0][..], &[0; 768]].concat();
    for fragments in [
        [22, 3, 3, 0, 1, 0].repeat(20_000),
        large_fragment.repeat(85),
    ] {
        let first_fragment = vec![22, 3, 3, 0, 4, 1, 0, 255, 255];
        check_handshake_is_too_large(&[first_fragment, fragments].concat()).await?;
    }
    Ok(())
}

#[tokio::test]
async fn early_data_in_too_many_records_is_refused() -> Result<()> {
    let mut input = Vec::new();
    ClientConnection::new(create_node_tls()?.node_client, get_role_name("node"))?
        .write_tls(&mut input)?;
    let early_data_extension = [0, 42, 0, 0];
    // The lengths of the record, the ClientHello and its extensions, which follow the cipher suites.
    for index in [3, 7, 80 + usize::from(input[77])] {
        let length = (input.len() + early_data_extension.len() - index - 2) as u16;
        input[index..index + 2].copy_from_slice(&length.to_be_bytes());
    }
    input.extend(early_data_extension);
    input.extend([23, 3, 3, 0, 0].repeat(MAX_HANDSHAKE_RECORDS));
    check_handshake_is_too_large(&input).await
}

#[tokio::test]
async fn node_listener_refuses_a_certificate_of_another_authority() -> Result<()> {
    let (tls, (client, server)) = (create_node_tls()?, duplex(LARGE_PIPE_BYTES));
    let mut config = Arc::unwrap_or_clone(tls.node_client);
    let other_config = create_node_tls()?.node_client;
    config.client_auth_cert_resolver = other_config.client_auth_cert_resolver.clone();
    let (accepted, connected) = tokio::join!(
        accept_tls(tls.node_server, server),
        connect_tls(config.into(), get_role_name("node"), client),
    );
    let server_error = accepted.err().unwrap().downcast()?;
    assert!(matches!(server_error, Error::InvalidCertificate(_)));
    let client_error = read_tls_error(&mut connected?.0).await?;
    assert!(matches!(client_error, Error::AlertReceived(_)));
    Ok(())
}

#[tokio::test]
async fn key_updates_are_limited_in_each_second() -> Result<()> {
    let (mut stream, mut peer) = accept_rustls(LARGE_PIPE_BYTES).await?;
    for multiple in [1, 1, 3] {
        let update_count = MAX_CONTROL_RECORDS_PER_SECOND as usize * multiple;
        for _ in 0..update_count {
            peer.get_mut().1.refresh_traffic_keys()?;
            peer.write_u8(1).await?;
        }
        peer.flush().await?;
        let outcome = stream.read_exact(&mut vec![0; update_count]).await;
        assert_eq!(outcome.is_ok(), multiple == 1);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}

#[tokio::test]
async fn ignored_records_are_limited() -> Result<()> {
    for plaintext in [EMPTY_DATA, USER_CANCELED] {
        for multiple in [1, 3] {
            let record_count = MAX_CONTROL_RECORDS_PER_SECOND as usize * multiple;
            let plaintexts = [vec![plaintext; record_count], vec![DATA]].concat();
            let outcome = receive_plaintexts(&plaintexts).await?.read_u8().await;
            assert_eq!(outcome.is_ok(), multiple == 1);
        }
    }
    Ok(())
}

#[tokio::test]
async fn padding_and_records_after_close_notify_are_discarded() -> Result<()> {
    let mut stream = receive_plaintexts(&[&[7, 0, 23, 0, 0], DATA, CLOSE_NOTIFY, DATA]).await?;
    let mut received = Vec::new();
    stream.read_to_end(&mut received).await?;
    assert_eq!(received, [7, 0, b'a']);
    Ok(())
}

#[tokio::test]
async fn authentic_records_with_invalid_content_are_refused() -> Result<()> {
    let unexpected = Error::from(InvalidMessage::UnexpectedMessage("after the handshake"));
    let two_key_updates = [&KEY_UPDATE[..5], KEY_UPDATE].concat();
    for (plaintext, expected) in [
        (&[0, 0][..], &InvalidMessage::InvalidContentType.into()),
        (&[23; (1 << 14) + 2], &Error::PeerSentOversizedRecord),
        (&two_key_updates, &unexpected),
        (&[24, 0, 0, 1, 2, 22], &unexpected), // An undefined `request_update`.
        (&[4, 0, 0, 0, 22], &unexpected),     // A session ticket from a client.
        (&[1, 20], &unexpected),              // `change_cipher_spec`.
    ] {
        let mut stream = receive_plaintexts(&[plaintext, DATA]).await?;
        assert_eq!(&read_tls_error(&mut stream).await?, expected);
        let next_error = stream.read_u8().await.unwrap_err();
        assert_eq!(next_error.kind(), ErrorKind::ConnectionAborted);
    }
    Ok(())
}

#[test]
fn nonce_contains_the_whole_sequence_number() {
    let sequence = u64::from_be_bytes([1, 2, 3, 4, 5, 6, 7, 8]);
    let equivalent_iv = [0, 0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8];
    let [record, expected] = [(sequence, [0; 12]), (0, equivalent_iv)].map(|(sequence, iv)| {
        let mut key = TrafficKey::from_parts(sequence, &[0; 16], &iv);
        let mut record = Ciphertext::new();
        key.encrypt_record(23, b"a", &mut record);
        record
    });
    assert_eq!(record, expected);
}

#[tokio::test]
async fn client_follows_the_key_updates_of_its_server() -> Result<()> {
    let (tls, (client, server)) = (create_node_tls()?, duplex(LARGE_PIPE_BYTES));
    let ((mut server, _), (mut client, _)) = tokio::try_join!(
        accept_tls(tls.node_server, server),
        connect_tls(tls.node_client, get_role_name("node"), client),
    )?;
    check_transfer(&mut server, &mut client, (252, MAX_RECORD_BYTES)).await
}
