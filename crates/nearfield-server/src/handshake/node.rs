//! The handshake between two nodes.

use std::io;
use std::time::Duration;

use nearfield_security::{NodeCertificate, get_role_name};
use nearfield_wire::{Peer, Sha256Digest};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::Hello;
use crate::authenticator::Authenticator;
use crate::socket::{NODE_SILENCE_TIMEOUT, connect_stream};
use crate::tls::{TlsStream, accept_tls, connect_tls, get_peer_certificates};
use crate::{BoxedStream, NodeContext, Stream};

/// Shorter than TCP's first SYN retransmission, so that a healed link is found sooner.
const NODE_CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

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
    context: &NodeContext,
    stream: TcpStream,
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
    context: &NodeContext,
    mut stream: TcpStream,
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
    mut stream: TlsStream<TcpStream>,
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
