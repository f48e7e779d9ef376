//! TLS for HTTP servers, whose clients choose among all of rustls's versions and cipher suites.

use std::io;
use std::sync::Arc;

use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;
use tokio_rustls::TlsAcceptor;

use super::read_ahead::ReadAhead;
use crate::authenticator::Authenticator;
use crate::security::is_cluster_name;
use crate::socket::{Socket, Stream};
use crate::yielding_stream::BYTES_PER_TURN;

/// rustls's default of 64 KiB would send one turn's bytes in two writes.
const MAX_UNSENT_RECORD_BYTES: Option<usize> = Some(BYTES_PER_TURN);

type HttpsStream<S> = tokio_rustls::server::TlsStream<ReadAhead<S>>;

impl<S: Stream> Stream for HttpsStream<S> {
    fn get_socket(&self) -> Option<&Socket> {
        self.get_ref().0.get_inner().get_socket()
    }

    fn move_to_current_runtime(&mut self) {
        self.get_mut().0.get_inner_mut().move_to_current_runtime()
    }
}

pub(crate) async fn accept_https_with<S: Stream>(
    config: Arc<ServerConfig>,
    socket: S,
) -> io::Result<HttpsStream<S>> {
    let handshake = TlsAcceptor::from(config).accept_with(ReadAhead::new(socket), |connection| {
        connection.set_buffer_limit(MAX_UNSENT_RECORD_BYTES)
    });
    handshake.await
}

/// Accepts an HTTPS client. One that asks for a name of the cluster may present a certificate.
pub(crate) async fn accept_https<S: Stream>(
    Authenticator {
        tls, edge_https, ..
    }: &Authenticator,
    socket: S,
) -> io::Result<HttpsStream<S>> {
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
    let handshake = handshake.into_stream_with(config.clone(), |connection| {
        connection.set_buffer_limit(MAX_UNSENT_RECORD_BYTES)
    });
    handshake.await
}

pub(crate) fn get_peer_certificates<S>(
    stream: &HttpsStream<S>,
) -> Option<&[CertificateDer<'static>]> {
    stream.get_ref().1.peer_certificates()
}
