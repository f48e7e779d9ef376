use std::io::IoSlice;

use anyhow::Result;
use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use rustls::{AlertDescription, Error};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::security::{CredentialsDirectory, NodeTls, get_role_name};

type RustlsStream = tokio_rustls::TlsStream<DuplexStream>;

fn create_node_tls() -> Result<NodeTls> {
    let directory = tempfile::tempdir()?;
    let credentials = CredentialsDirectory::new(directory.path());
    let [name, zone, address] = ["edge-0", "quay", "127.0.0.1:1"].map(String::from);
    let node = NodeConfig::new(name, Role::Edge, zone, address.clone(), address);
    credentials.create(&[node], false)?;
    Ok(credentials.load_node_tls("edge-0")?)
}

#[tokio::test]
async fn data_survives_any_pipe_size() -> Result<()> {
    let tls = create_node_tls()?;
    let content = Vec::from_iter((0..300_000).map(|index| (index % 251) as u8));
    for pipe_bytes in [1000, 20_000, 1 << 20] {
        let (client, server) = duplex(pipe_bytes);
        let (mut server, mut client) = tokio::try_join!(
            accept_tls(tls.node_server.clone(), server),
            connect_tls(tls.node_client.clone(), get_role_name("node"), client),
        )?;
        let mut received = Vec::new();
        tokio::try_join!(server.read_to_end(&mut received), async {
            client.write_all(&content).await?;
            client.shutdown().await
        })?;
        assert!(received == content);
    }
    Ok(())
}

#[tokio::test]
async fn node_listener_refuses_a_certificate_of_another_authority() -> Result<()> {
    let (tls, (client, server)) = (create_node_tls()?, duplex(1 << 20));
    let mut config = Arc::unwrap_or_clone(tls.node_client);
    let other_config = create_node_tls()?.node_client;
    config.client_auth_cert_resolver = other_config.client_auth_cert_resolver.clone();
    let (accepted, connected) = tokio::join!(
        accept_tls(tls.node_server, server),
        connect_tls(config.into(), get_role_name("node"), client),
    );
    let server_error = accepted.err().unwrap().downcast()?;
    assert!(matches!(server_error, rustls::Error::InvalidCertificate(_)));
    let client_error = connected?.read_u8().await.unwrap_err().downcast()?;
    assert!(matches!(client_error, rustls::Error::AlertReceived(_)));
    Ok(())
}

fn create_content(length: usize) -> Vec<u8> {
    Vec::from_iter((0..length).map(|index| (index % 251) as u8))
}

/// Connects this crate's stream to one of rustls. As a server, rustls sends session tickets.
async fn connect_to_rustls(
    is_client: bool,
    pipe_bytes: usize,
) -> Result<(TlsStream<DuplexStream>, RustlsStream)> {
    let (tls, name, (near, far)) = (
        create_node_tls()?,
        get_role_name("node"),
        duplex(pipe_bytes),
    );
    Ok(if is_client {
        let accept = TlsAcceptor::from(tls.http_server).accept(far);
        let (stream, peer) = tokio::try_join!(connect_tls(tls.node_client, name, near), accept)?;
        (stream, peer.into())
    } else {
        let connect = TlsConnector::from(tls.node_client).connect(name, far);
        let (stream, peer) = tokio::try_join!(accept_tls(tls.node_server, near), connect)?;
        (stream, peer.into())
    })
}

#[tokio::test]
async fn rustls_reads_any_slices_across_key_updates() -> Result<()> {
    let content = create_content(400_000);
    for is_client in [true, false] {
        let (mut stream, mut peer) = connect_to_rustls(is_client, 5000).await?;
        stream.set_max_record_count(5);
        let mut lengths = [0, 1, 2047, 2047, 2048, 40_000, 7, 16_384, 16_385]
            .into_iter()
            .chain([1500; 30])
            .cycle();
        let (mut remainder, mut slices, mut received) = (&content[..], Vec::new(), Vec::new());
        while let Some(slice) = remainder.split_off(..lengths.next().unwrap()) {
            slices.push(IoSlice::new(slice));
        }
        slices.push(IoSlice::new(remainder));
        tokio::try_join!(peer.read_to_end(&mut received), async {
            let mut slices = &mut slices[..];
            while !slices.is_empty() {
                let byte_count = stream.write_vectored(slices).await?;
                IoSlice::advance_slices(&mut slices, byte_count);
            }
            stream.shutdown().await
        })?;
        assert!(received == content);
    }
    Ok(())
}

#[tokio::test]
async fn records_of_rustls_fit_any_read_across_key_updates() -> Result<()> {
    let content = create_content(50_000);
    for (is_client, read_bytes) in [
        (true, 1),
        (false, 100),
        (true, 16_384),
        (false, 20_000),
        (true, 50_000),
    ] {
        let (mut stream, mut peer) = connect_to_rustls(is_client, 1 << 20).await?;
        for _ in 0..3 {
            match &mut peer {
                RustlsStream::Client(peer) => peer.get_mut().1.refresh_traffic_keys()?,
                RustlsStream::Server(peer) => peer.get_mut().1.refresh_traffic_keys()?,
            }
            peer.write_all(&content).await?;
            let mut received = vec![0; content.len()];
            for part in received.chunks_mut(read_bytes) {
                stream.read_exact(part).await?;
            }
            assert!(received == content);
            // rustls has asked for an update of this direction's key too.
            stream.write_u8(7).await?;
            assert_eq!((peer.read_u8().await?, stream.get_record_count()), (7, 1));
        }
    }
    Ok(())
}

#[tokio::test]
async fn changed_replayed_or_oversized_record_ends_the_connection_with_an_alert() -> Result<()> {
    type ChangeRecord = fn(&mut Vec<u8>);
    let cases: [(ChangeRecord, _); 5] = [
        (|record| record[10] ^= 1, AlertDescription::BadRecordMac),
        (|record| record[2] ^= 1, AlertDescription::BadRecordMac),
        (
            |record| record.extend_from_within(..),
            AlertDescription::BadRecordMac,
        ),
        (
            |record| *record = vec![23, 3, 3, 0, 0],
            AlertDescription::BadRecordMac,
        ),
        (|record| record[3] = 0x42, AlertDescription::RecordOverflow),
    ];
    for (change_record, expected_alert) in cases {
        let (mut stream, RustlsStream::Client(mut peer)) =
            connect_to_rustls(false, 1 << 20).await?
        else {
            unreachable!()
        };
        let ((pipe, connection), mut record) = (peer.get_mut(), Vec::new());
        std::io::Write::write_all(&mut connection.writer(), b"content")?;
        connection.write_tls(&mut record)?;
        let original = record.clone();
        change_record(&mut record);
        pipe.write_all(&record).await?;
        let mut received = Vec::new();
        let error = stream.read_to_end(&mut received).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        assert_eq!(received == b"content", record.starts_with(&original));
        assert!(received.is_empty() || received == b"content");
        let peer_error = peer.read_u8().await.unwrap_err().downcast::<Error>()?;
        assert_eq!(peer_error, Error::AlertReceived(expected_alert));
    }
    Ok(())
}

#[tokio::test]
async fn end_without_close_notify_is_an_error() -> Result<()> {
    let (mut stream, peer) = connect_to_rustls(false, 1 << 20).await?;
    drop(peer);
    let error = stream.read(&mut [0]).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
    Ok(())
}

#[tokio::test]
async fn plain_text_is_refused_without_waiting_for_a_record() -> Result<()> {
    let (mut client, server) = duplex(1000);
    client.write_all(b"GET / HTTP/1.1\r\n\r\n").await?;
    let error = accept_tls(create_node_tls()?.device_server, server)
        .await
        .err();
    assert_eq!(error.unwrap().kind(), io::ErrorKind::InvalidData);
    Ok(())
}
