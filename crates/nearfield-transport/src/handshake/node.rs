//! The handshake between two nodes.

use std::io;
use std::time::Duration;

use nearfield_wire::limits::{PROTOCOL_VERSION, RELEASE};
use nearfield_wire::{Peer, Sha256Digest};

use super::Hello;
use crate::authenticator::Authenticator;
use crate::security::{NodeCertificate, get_role_name};
use crate::socket::{NODE_TCP_SETTINGS, connect_stream};
use crate::tls::{TlsStream, accept_tls, connect_tls, get_peer_certificates};
use crate::{BoxedStream, LocalNode, Socket};

/// Shorter than TCP's first SYN retransmission, so that a healed link is found sooner.
const NODE_CONNECT_TIMEOUT: Duration = Duration::from_millis(500);

/// A connection to another node, after the handshake.
pub(crate) struct NodeConnection {
    pub stream: BoxedStream,
    pub peer: Peer,
    pub revocations_digest: Sha256Digest,
    /// `None` in a cluster without credentials.
    pub certificate: Option<NodeCertificate>,
    /// The peer has dialed it for bulk data.
    pub is_bulk: bool,
}

pub(crate) async fn dial_node(context: &LocalNode, address: &str) -> io::Result<Socket> {
    let source_ip = context.node.source_ip;
    connect_stream(address, source_ip, NODE_CONNECT_TIMEOUT, NODE_TCP_SETTINGS).await
}

pub(crate) async fn connect_node(
    context: &LocalNode,
    name: &str,
    address: &str,
    stream: BoxedStream,
    is_bulk: bool,
) -> io::Result<NodeConnection> {
    let connection = match &context.authenticator {
        None => exchange_hellos(context, stream, is_bulk).await?,
        Some(authenticator) => {
            let config = authenticator.tls.node_client.clone();
            let connection = connect_tls(config, get_role_name("node"), stream).await?;
            exchange_tls_hellos(context, authenticator, connection, is_bulk).await?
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
        None => exchange_hellos(context, stream, false).await,
        Some(authenticator) => {
            let connection = accept_tls(authenticator.tls.node_server.clone(), stream).await?;
            exchange_tls_hellos(context, authenticator, connection, false).await
        }
    }
}

async fn exchange_tls_hellos(
    context: &LocalNode,
    authenticator: &Authenticator,
    stream: TlsStream<BoxedStream>,
    is_bulk: bool,
) -> io::Result<NodeConnection> {
    let certificate = authenticator
        .get_revoked_nodes()
        .check_chain(get_peer_certificates(&stream))
        .map_err(io::Error::other)?;
    let mut connection = exchange_hellos(context, Box::new(stream), is_bulk).await?;
    certificate
        .verify_node(&connection.peer.name, connection.peer.role)
        .map_err(io::Error::other)?;
    connection.certificate = Some(certificate);
    Ok(connection)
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
    mut stream: BoxedStream,
    requests_bulk: bool,
) -> io::Result<NodeConnection> {
    if requests_bulk {
        Hello::Bulk.write(&mut stream).await?;
    }
    create_node_hello(context).write(&mut stream).await?;
    let mut hello = Hello::read(&mut stream).await?;
    let is_bulk = matches!(hello, Hello::Bulk);
    if is_bulk {
        hello = Hello::read(&mut stream).await?;
    }
    match hello {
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
            Ok(NodeConnection {
                stream,
                peer,
                revocations_digest,
                certificate: None,
                is_bulk,
            })
        }
        _ => Err(io::Error::other("the peer is not a node")),
    }
}
