//! TLS for links and HTTPS, through rustls.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::read_ahead::ReadAhead;
use crate::read_turn::{BytesHandler, poll_buffered_turn};
use crate::security::{RevokedNodes, SecurityError, create_client_config};
use crate::socket::{Socket, Stream};
use crate::yielding_stream::BYTES_PER_TURN;
#[cfg(feature = "server")]
use crate::{IoThreads, authenticator::Authenticator, security::is_cluster_name};

pub(crate) type TlsStream<S> = tokio_rustls::TlsStream<ReadAhead<S>>;

impl<S: Stream> Stream for TlsStream<S> {
    fn get_socket(&self) -> Option<&Socket> {
        self.get_ref().0.get_inner().get_socket()
    }

    fn move_to_current_runtime(&mut self) {
        self.get_mut().0.get_inner_mut().move_to_current_runtime()
    }

    fn poll_read_turn(
        &mut self,
        context: &mut Context<'_>,
        handle_bytes: BytesHandler<'_>,
    ) -> Poll<io::Result<bool>> {
        poll_buffered_turn(context, self, handle_bytes)
    }
}

/// rustls's default of 64 KiB would send an Interest with its image in two writes.
const MAX_UNSENT_RECORD_BYTES: Option<usize> = Some(BYTES_PER_TURN);

pub(crate) async fn connect_tls<S: Stream>(
    config: Arc<ClientConfig>,
    server_name: ServerName<'static>,
    socket: S,
) -> io::Result<TlsStream<S>> {
    let connector = TlsConnector::from(config);
    let handshake = connector.connect_with(server_name, ReadAhead::new(socket), |connection| {
        connection.set_buffer_limit(MAX_UNSENT_RECORD_BYTES)
    });
    Ok(handshake.await?.into())
}

pub(crate) async fn accept_tls<S: Stream>(
    config: Arc<ServerConfig>,
    socket: S,
) -> io::Result<TlsStream<S>> {
    let handshake = TlsAcceptor::from(config).accept_with(ReadAhead::new(socket), |connection| {
        connection.set_buffer_limit(MAX_UNSENT_RECORD_BYTES)
    });
    Ok(handshake.await?.into())
}

/// Accepts an HTTPS client. One that asks for a name of the cluster may present a certificate.
#[cfg(feature = "server")]
pub(crate) async fn accept_https<S: Stream + Send + 'static>(
    Authenticator {
        tls, edge_https, ..
    }: &Authenticator,
    io_threads: &IoThreads,
    socket: S,
) -> io::Result<TlsStream<S>> {
    let local_address = (socket.get_socket()).and_then(|socket| socket.stream.local_addr().ok());
    let handshake =
        tokio_rustls::LazyConfigAcceptor::new(Default::default(), ReadAhead::new(socket)).await?;
    let config = match (handshake.client_hello().server_name(), edge_https) {
        (Some(name), _) if is_cluster_name(name) => &tls.operator_server,
        (Some(name), Some(https)) => https.select_server(name.try_into().ok()),
        // A client that connects to an IP address sends no name.
        (None, Some(https)) => {
            https.select_server(local_address.map(|address| address.ip().to_canonical().into()))
        }
        (_, None) => &tls.http_server,
    };
    let config = config.clone();
    let handshake = async move {
        let handshake = handshake.into_stream_with(config, |connection| {
            connection.set_buffer_limit(MAX_UNSENT_RECORD_BYTES)
        });
        handshake.await
    };
    Ok(io_threads.run_handshake(handshake).await?.into())
}

pub(crate) fn get_peer_certificates<S>(
    stream: &TlsStream<S>,
) -> Option<&[CertificateDer<'static>]> {
    stream.get_ref().1.peer_certificates()
}

/// The TLS client of devices and operators.
#[derive(Clone)]
pub(crate) struct ClientTls {
    pub config: Arc<ClientConfig>,
    pub revoked_nodes: Arc<RevokedNodes>,
}

impl ClientTls {
    pub fn from_authority_pem(authority_pem: &str) -> Result<Self, SecurityError> {
        Ok(Self {
            config: create_client_config(authority_pem)?,
            revoked_nodes: RevokedNodes::from_authority_pem(authority_pem)?.into(),
        })
    }

    pub async fn connect<S: Stream>(
        &self,
        server_name: ServerName<'static>,
        socket: S,
    ) -> io::Result<TlsStream<S>> {
        let stream = connect_tls(self.config.clone(), server_name, socket).await?;
        self.revoked_nodes
            .check_chain(get_peer_certificates(&stream))
            .map_err(io::Error::other)?;
        Ok(stream)
    }
}

#[cfg(test)]
mod tests {
    use anyhow::Result;
    use nearfield_wire::Role;
    use nearfield_wire::config::NodeConfig;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;
    use crate::security::{CredentialsDirectory, NodeTls, get_role_name};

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
}
