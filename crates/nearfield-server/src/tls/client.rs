//! The TLS client of devices and operators, which send a token once they trust the node.

use std::io;
use std::sync::Arc;

use nearfield_security::{RevokedNodes, SecurityError, create_client_config};
use rustls::ClientConfig;
use rustls::pki_types::ServerName;

use super::{TlsStream, connect_tls};
use crate::socket::Socket;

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

    pub async fn connect(
        &self,
        server_name: ServerName<'static>,
        stream: Socket,
    ) -> io::Result<TlsStream<Socket>> {
        let (stream, certificates) = connect_tls(self.config.clone(), server_name, stream).await?;
        self.revoked_nodes
            .check_chain(certificates.as_deref())
            .map_err(io::Error::other)?;
        Ok(stream)
    }
}
