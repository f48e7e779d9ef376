//! Establishes who is at the other end of an NDN connection.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use nearfield_config::Listener;
use nearfield_security::{NodeCertificate, SecurityError, get_role_name};
use nearfield_wire::limits::WIRE_VERSION;
use nearfield_wire::{
    Channel, Failure, Packet, Peer, Role, Sha256Digest, decode_message, encode_message, tlv,
};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::authenticator::Authenticator;
use crate::client_tls::ClientTls;
use crate::socket::{DEVICE_SILENCE_TIMEOUT, NODE_SILENCE_TIMEOUT, connect_stream};
use crate::{BoxedStream, Caller, NodeContext, Socket, Stream};

/// The time that a peer has for TLS and its Hello.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Shorter than TCP's first SYN retransmission, so that a healed link is found sooner.
const NODE_CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_HELLO_BYTES: usize = 16 << 10;

/// A message on the Hello channel. On the wire it follows the sender's wire version.
#[derive(Serialize, Deserialize)]
pub(crate) enum Hello {
    Node {
        name: String,
        role: Role,
        zone: String,
        revocations_digest: Sha256Digest,
    },
    Device {
        token: String,
    },
    DeviceAccepted,
    DeviceRefused {
        error_body: Vec<u8>,
    },
    /// A signed revocation, which nodes send at any time after the handshake.
    Revocation(String),
}

impl Hello {
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        encode_message(buffer, Channel::Hello, &(WIRE_VERSION, self));
    }

    pub fn parse(frame: &[u8]) -> io::Result<Self> {
        let Ok(Packet::Message(Channel::Hello, payload)) = Packet::parse(frame) else {
            return Err(io::Error::other("the peer's first frame is not a Hello"));
        };
        match decode_message::<u32>(payload).map_err(io::Error::other)? {
            WIRE_VERSION => Ok(decode_message::<(u32, Self)>(payload)
                .map_err(io::Error::other)?
                .1),
            version => Err(io::Error::other(format!(
                "the peer has wire version {version}; this release has {WIRE_VERSION}"
            ))),
        }
    }

    async fn write(&self, stream: &mut impl Stream) -> io::Result<()> {
        let mut frame = Vec::new();
        self.encode(&mut frame);
        stream.write_all(&frame).await?;
        stream.flush().await
    }

    /// Reads no byte beyond the Hello.
    async fn read(stream: &mut impl Stream) -> io::Result<Self> {
        let mut frame = Vec::new();
        let length = loop {
            frame.push(stream.read_u8().await?);
            if let Some(length) = tlv::get_frame_length(&frame) {
                break length.min(MAX_HELLO_BYTES);
            }
        };
        let header_size = frame.len();
        frame.resize(length, 0);
        stream.read_exact(&mut frame[header_size..]).await?;
        Self::parse(&frame)
    }
}

/// A connection to another node, after the handshake.
pub(crate) struct NodeConnection {
    pub stream: BoxedStream,
    pub peer: Peer,
    pub revocations_digest: Sha256Digest,
    /// `None` in a cluster without credentials.
    pub certificate: Option<NodeCertificate>,
}

pub(crate) async fn connect_node(
    context: &NodeContext,
    name: &str,
    address: &str,
) -> io::Result<NodeConnection> {
    let stream = timeout(
        NODE_CONNECT_TIMEOUT,
        connect_stream(address, context.node.source_ip, NODE_SILENCE_TIMEOUT),
    )
    .await??;
    let connection = match &context.authenticator {
        None => exchange_plain_hellos(context, stream).await?,
        Some(authenticator) => {
            let connector = TlsConnector::from(authenticator.tls.node_client.clone());
            exchange_tls_hellos(
                context,
                authenticator,
                connector
                    .connect(get_role_name("node"), stream)
                    .await?
                    .into(),
            )
            .await?
        }
    };
    if connection.peer.name != name {
        return Err(io::Error::other(format!(
            "{address} is node {:?}, not {name:?}",
            connection.peer.name
        )));
    }
    Ok(connection)
}

pub(crate) async fn accept_node(
    context: &NodeContext,
    stream: Socket,
) -> io::Result<NodeConnection> {
    match &context.authenticator {
        None => exchange_plain_hellos(context, stream).await,
        Some(authenticator) => {
            let acceptor = TlsAcceptor::from(authenticator.tls.node_server.clone());
            exchange_tls_hellos(
                context,
                authenticator,
                acceptor.accept(stream).await?.into(),
            )
            .await
        }
    }
}

async fn exchange_plain_hellos(
    context: &NodeContext,
    mut stream: Socket,
) -> io::Result<NodeConnection> {
    let (peer, revocations_digest) = exchange_hellos(context, &mut stream).await?;
    Ok(NodeConnection {
        stream: Box::new(stream),
        peer,
        revocations_digest,
        certificate: None,
    })
}

async fn exchange_tls_hellos(
    context: &NodeContext,
    authenticator: &Authenticator,
    mut stream: TlsStream<Socket>,
) -> io::Result<NodeConnection> {
    let certificate = authenticator
        .get_revoked_nodes()
        .check_chain(stream.get_ref().1.peer_certificates())
        .map_err(io::Error::other)?;
    let (peer, revocations_digest) = exchange_hellos(context, &mut stream).await?;
    certificate
        .verify_node(&peer.name, peer.role)
        .map_err(io::Error::other)?;
    Ok(NodeConnection {
        stream: Box::new(stream),
        peer,
        revocations_digest,
        certificate: Some(certificate),
    })
}

async fn exchange_hellos(
    context: &NodeContext,
    stream: &mut impl Stream,
) -> io::Result<(Peer, Sha256Digest)> {
    let Peer {
        name, role, zone, ..
    } = context.node.to_peer();
    let revocations_digest = context
        .authenticator
        .as_ref()
        .map(|authenticator| authenticator.revocations.borrow().get_digest())
        .unwrap_or_default();
    Hello::Node {
        name,
        role,
        zone,
        revocations_digest,
    }
    .write(stream)
    .await?;
    match Hello::read(stream).await? {
        Hello::Node {
            name,
            role,
            zone,
            revocations_digest,
        } => Ok((Peer::new_node(name, role, zone), revocations_digest)),
        _ => Err(io::Error::other("the peer is not a node")),
    }
}

pub(crate) async fn accept_device(
    context: &NodeContext,
    stream: Socket,
    address: SocketAddr,
) -> io::Result<(BoxedStream, Caller)> {
    let is_open = context.node.open_listeners.contains(&Listener::Ndn);
    let Some(authenticator) = context.authenticator.as_ref().filter(|_| !is_open) else {
        return Ok((
            Box::new(stream),
            Caller::new_anonymous(&context.node, address),
        ));
    };
    let mut stream = TlsAcceptor::from(authenticator.tls.token_server.clone())
        .accept(stream)
        .await?;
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

/// Connects to the NDN listener of an edge router, over TLS when there are `credentials`.
///
/// When the edge refuses the token, the error has kind `PermissionDenied` and wraps a [`Failure`].
pub async fn connect_device(
    address: &str,
    credentials: Option<&DeviceCredentials>,
) -> io::Result<BoxedStream> {
    let connect = async {
        let stream = connect_stream(address, None, DEVICE_SILENCE_TIMEOUT).await?;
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
