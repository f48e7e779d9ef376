//! The handshake between two nodes.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use nearfield_wire::limits::{PROTOCOL_VERSION, RELEASE};
use nearfield_wire::{Peer, Sha256Digest};
use tokio::time::sleep;

use super::Hello;
use crate::authenticator::Authenticator;
use crate::security::{NodeCertificate, get_role_name};
use crate::socket::{NODE_TCP_SETTINGS, connect_stream};
use crate::tls::{TlsStream, accept_tls, connect_tls, get_peer_certificates};
use crate::{BoxedStream, LocalNode, Socket, Stream};

/// Shorter than TCP's first SYN retransmission, so that a healed link is found sooner.
const NODE_CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
const KNOWN_ADDRESS_INTERVAL: Duration = Duration::from_millis(100);

/// A connection to another node, after the handshake.
pub(crate) struct NodeConnection {
    pub stream: BoxedStream,
    pub peer: Peer,
    pub revocations_digest: Sha256Digest,
    /// `None` in a cluster without credentials.
    pub certificate: Option<NodeCertificate>,
}

/// Connects to `address`. While its name lookup is slow, it also tries `known_address`, at which the
/// node last answered, so that a silent name server does not keep a healed link down.
pub(crate) async fn dial_node(
    context: &LocalNode,
    address: &str,
    known_address: Option<SocketAddr>,
) -> io::Result<Socket> {
    let connect = async |address: &str| {
        connect_stream(
            address,
            context.node.source_ip,
            NODE_CONNECT_TIMEOUT,
            NODE_TCP_SETTINGS,
        )
        .await
    };
    let Some(known_address) = known_address.filter(|_| address.parse::<SocketAddr>().is_err())
    else {
        return connect(address).await;
    };
    let reconnect = async {
        loop {
            sleep(KNOWN_ADDRESS_INTERVAL).await;
            if let Ok(stream) = connect(&known_address.to_string()).await {
                return Ok(stream);
            }
        }
    };
    tokio::select! { outcome = connect(address) => outcome, outcome = reconnect => outcome }
}

pub(crate) async fn connect_node(
    context: &LocalNode,
    name: &str,
    address: &str,
    stream: BoxedStream,
) -> io::Result<NodeConnection> {
    let connection = match &context.authenticator {
        None => exchange_plain_hellos(context, stream).await?,
        Some(authenticator) => {
            let config = authenticator.tls.node_client.clone();
            let connection = connect_tls(config, get_role_name("node"), stream).await?;
            exchange_tls_hellos(context, authenticator, connection).await?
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
    context: &LocalNode,
    stream: BoxedStream,
) -> io::Result<NodeConnection> {
    match &context.authenticator {
        None => exchange_plain_hellos(context, stream).await,
        Some(authenticator) => {
            let connection = accept_tls(authenticator.tls.node_server.clone(), stream).await?;
            exchange_tls_hellos(context, authenticator, connection).await
        }
    }
}

async fn exchange_plain_hellos(
    context: &LocalNode,
    mut stream: BoxedStream,
) -> io::Result<NodeConnection> {
    let (peer, revocations_digest) = exchange_hellos(context, &mut stream).await?;
    Ok(NodeConnection {
        stream,
        peer,
        revocations_digest,
        certificate: None,
    })
}

async fn exchange_tls_hellos(
    context: &LocalNode,
    authenticator: &Authenticator,
    mut stream: TlsStream<BoxedStream>,
) -> io::Result<NodeConnection> {
    let certificate = authenticator
        .get_revoked_nodes()
        .check_chain(get_peer_certificates(&stream))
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

pub(crate) fn create_node_hello(context: &LocalNode) -> Hello {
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
        release: RELEASE.into(),
        role,
        zone,
        revocations_digest,
        protocol_version: PROTOCOL_VERSION,
    }
}

async fn exchange_hellos(
    context: &LocalNode,
    stream: &mut impl Stream,
) -> io::Result<(Peer, Sha256Digest)> {
    create_node_hello(context).write(stream).await?;
    match Hello::read(stream).await? {
        Hello::Node {
            name,
            role,
            zone,
            revocations_digest,
            protocol_version,
            ..
        } => {
            let peer = Peer {
                protocol_version,
                ..Peer::new_node(name, role, zone)
            };
            Ok((peer, revocations_digest))
        }
        _ => Err(io::Error::other("the peer is not a node")),
    }
}
