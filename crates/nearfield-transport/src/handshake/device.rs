//! The handshake between a device and an edge router.

use std::io;
use std::net::SocketAddr;

use nearfield_wire::config::Listener;
use nearfield_wire::{Failure, Role};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::{HANDSHAKE_TIMEOUT, Hello};
use crate::security::{SecurityError, get_role_name};
use crate::socket::{DEVICE_TCP_SETTINGS, connect_stream};
use crate::tls::{ClientTls, accept_tls};
use crate::{BoxedStream, Caller, LocalNode};

pub(crate) async fn accept_device(
    context: &LocalNode,
    stream: BoxedStream,
    address: SocketAddr,
) -> io::Result<(BoxedStream, Caller)> {
    let is_open = context.node.open_listeners.contains(&Listener::Ndn);
    let Some(authenticator) = context.authenticator.as_ref().filter(|_| !is_open) else {
        return Ok((stream, Caller::new_anonymous(&context.node, address)));
    };
    let mut stream = accept_tls(authenticator.tls.device_server.clone(), stream).await?;
    let Hello::Device { token } = Hello::read(&mut stream).await? else {
        return Err(io::Error::other("the peer is not a device"));
    };
    match authenticator.authenticate_token(&token, address.ip()) {
        Ok(caller) => {
            Hello::DeviceAccepted.write(&mut stream).await?;
            Ok((Box::new(stream), caller))
        }
        Err(refusal) => {
            if let Some(observer) = authenticator.handshake_observer.get() {
                observer(&refusal);
            }
            Hello::DeviceRefused {
                error_body: refusal.failure.to_json(),
            }
            .write(&mut stream)
            .await?;
            stream.shutdown().await?;
            Err(io::Error::other(refusal.failure))
        }
    }
}

/// What a device needs for a cluster that has credentials.
#[derive(Clone)]
pub struct DeviceCredentials {
    tls: ClientTls,
    token: String,
}

impl DeviceCredentials {
    pub fn new(authority_pem: &str, token: &str) -> Result<Self, SecurityError> {
        Ok(Self {
            tls: ClientTls::from_authority_pem(authority_pem)?,
            token: token.trim().into(),
        })
    }

    pub fn get_token(&self) -> &str {
        &self.token
    }

    /// Returns the credentials of another device, sharing the TLS configuration.
    pub fn with_token(&self, token: &str) -> Self {
        Self {
            tls: self.tls.clone(),
            token: token.trim().into(),
        }
    }
}

impl std::fmt::Debug for DeviceCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("DeviceCredentials")
            .finish_non_exhaustive()
    }
}

/// Connects to the HTTP listener of an edge router, over TLS when there are `credentials`.
pub async fn connect_device_http(
    address: &str,
    credentials: Option<&DeviceCredentials>,
) -> io::Result<BoxedStream> {
    let stream = connect_stream(address, None, HANDSHAKE_TIMEOUT, DEVICE_TCP_SETTINGS).await?;
    Ok(match credentials {
        None => Box::new(stream),
        Some(DeviceCredentials { tls, .. }) => {
            Box::new(tls.connect(get_role_name(Role::Edge), stream).await?)
        }
    })
}

/// Connects to the NDN listener of an edge router, over TLS when there are `credentials`.
///
/// When the edge refuses the token, the error has kind `PermissionDenied` and wraps a [`Failure`].
pub async fn connect_device(
    address: &str,
    credentials: Option<&DeviceCredentials>,
) -> io::Result<BoxedStream> {
    let stream = connect_stream(address, None, HANDSHAKE_TIMEOUT, DEVICE_TCP_SETTINGS).await?;
    let connect = async {
        let Some(credentials) = credentials else {
            return Ok(Box::new(stream) as BoxedStream);
        };
        let mut stream = credentials
            .tls
            .connect(get_role_name(Role::Edge), stream)
            .await?;
        Hello::Device {
            token: credentials.token.clone(),
        }
        .write(&mut stream)
        .await?;
        match Hello::read(&mut stream).await? {
            Hello::DeviceAccepted => Ok(Box::new(stream)),
            Hello::DeviceRefused { error_body } => Err(io::Error::new(
                io::ErrorKind::PermissionDenied,
                Failure::from_json(&error_body),
            )),
            _ => Err(io::Error::other("the peer is not an edge router")),
        }
    };
    timeout(HANDSHAKE_TIMEOUT, connect).await?
}
