//! A device's side of the handshake with an edge router.

use std::io;

use nearfield_wire::{Failure, Role};
use tokio::time::timeout;

use super::{HANDSHAKE_TIMEOUT, Hello};
use crate::BoxedStream;
use crate::security::{SecurityError, get_role_name};
use crate::socket::{DEVICE_TCP_SETTINGS, connect_stream};
use crate::tls::ClientTls;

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
