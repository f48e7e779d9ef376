//! Listeners on which a compute node stands in for an edge router, for its own functions.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};

use nearfield_wire::{ErrorCode, Failure, compute_sha256};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::{HANDSHAKE_TIMEOUT, Hello};
use crate::BoxedStream;
use crate::security::{NodeTls, SecurityError};
use crate::socket::{Acceptor, DEVICE_TCP_SETTINGS};
use crate::tls::accept_tls;

/// Listens on a port that the kernel chooses.
pub struct LoopbackListener(Acceptor);

impl AsFd for LoopbackListener {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl LoopbackListener {
    pub fn bind() -> io::Result<Self> {
        Acceptor::bind((Ipv4Addr::LOCALHOST, 0).into(), DEVICE_TCP_SETTINGS).map(Self)
    }

    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.0.get_address()
    }

    pub async fn accept(&self) -> BoxedStream {
        self.0.accept_stream().await.0
    }
}

/// An edge router's certificate from an authority that only this node's functions trust.
pub struct LoopbackTls(NodeTls);

impl LoopbackTls {
    /// Also returns the authority's certificate, in PEM.
    pub fn generate() -> Result<(Self, String), SecurityError> {
        let (tls, authority_pem) = NodeTls::generate_for_loopback()?;
        Ok((Self(tls), authority_pem))
    }

    pub async fn accept_https(&self, stream: BoxedStream) -> io::Result<BoxedStream> {
        let accept = accept_tls(self.0.http_server.clone(), stream);
        Ok(Box::new(timeout(HANDSHAKE_TIMEOUT, accept).await??))
    }

    /// Completes the handshake of an NDN client that presents `expected_token`.
    pub async fn accept_device(
        &self,
        stream: BoxedStream,
        expected_token: &str,
    ) -> io::Result<BoxedStream> {
        let accept = async {
            let mut stream = accept_tls(self.0.device_server.clone(), stream).await?;
            let hello = Hello::read(&mut stream).await?;
            if matches!(hello, Hello::Device { token } if is_same_token(&token, expected_token)) {
                Hello::DeviceAccepted.write(&mut stream).await?;
                return Ok(Box::new(stream) as BoxedStream);
            }
            let message = "the token is not this process's NEARFIELD_TOKEN";
            let failure = Failure::new(ErrorCode::Unauthenticated, message);
            let error_body = failure.to_json();
            Hello::DeviceRefused { error_body }
                .write(&mut stream)
                .await?;
            stream.shutdown().await?;
            Err(io::Error::other(failure))
        };
        timeout(HANDSHAKE_TIMEOUT, accept).await?
    }
}

/// Compares digests, so that the time reveals no prefix of the token.
pub fn is_same_token(token: &str, expected_token: &str) -> bool {
    compute_sha256(token.as_bytes()) == compute_sha256(expected_token.as_bytes())
}
