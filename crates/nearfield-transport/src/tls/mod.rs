//! TLS for links and HTTPS. rustls runs every handshake.

mod handshake;
#[cfg(feature = "server")]
pub(crate) mod https;
#[cfg(feature = "server")]
mod read_ahead;
mod record;
mod stream;

use std::io;
use std::sync::Arc;

use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::{ClientConfig, ServerConfig};

use self::record::convert_error;
pub(crate) use self::stream::TlsStream;
use crate::Stream;
use crate::security::{RevokedNodes, SecurityError, create_client_config};

pub(crate) async fn connect_tls<S: Stream>(
    config: Arc<ClientConfig>,
    server_name: ServerName<'static>,
    socket: S,
) -> io::Result<TlsStream<S>> {
    let handshake = UnbufferedClientConnection::new(config, server_name).map_err(convert_error)?;
    TlsStream::establish(handshake, socket).await
}

/// Accepts a device or a node on an NDN listener.
pub(crate) async fn accept_tls<S: Stream>(
    config: Arc<ServerConfig>,
    socket: S,
) -> io::Result<TlsStream<S>> {
    let handshake = UnbufferedServerConnection::new(config).map_err(convert_error)?;
    TlsStream::establish(handshake, socket).await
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
            .check_chain(stream.get_peer_certificates())
            .map_err(io::Error::other)?;
        Ok(stream)
    }
}

#[cfg(test)]
mod tests;
