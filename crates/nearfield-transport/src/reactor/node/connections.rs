//! Accepts and dials a reactor's connections, and spreads revocations over those between nodes.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use nearfield_wire::config::Listener;
use nearfield_wire::{Endpoint, FaceId, Outbox, Peer, Role};
use tokio::time::{Instant, sleep, timeout};

use super::{Links, Reactor};
use crate::authenticator::Authenticator;
use crate::handshake::{self, HANDSHAKE_TIMEOUT, Hello, NodeConnection};
use crate::reactor::core::FaceOptions;
use crate::reactor::redial::RedialBackoff;
use crate::{
    BoxedStream, DeviceCredentials, LocalNode, connect_device, spawn_scoped_task, spawn_task,
};

/// A dialed link sends a keepalive after one to two of these periods without output, which is before
/// the kernel at the other end probes. See [`NODE_TCP_SETTINGS`](crate::socket::NODE_TCP_SETTINGS).
const KEEPALIVE_PERIOD: Duration = Duration::from_secs(1);

/// Each refused node dials again several times a second.
const REFUSAL_WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Returns the credentials for the name given to [`Outbox::connect`].
type CredentialsLookup = Box<dyn Fn(&str) -> Option<DeviceCredentials>>;

/// How a reactor carries out [`Outbox::connect`].
pub enum Dialer {
    /// As this node, to another node.
    Node(Rc<LocalNode>),
    /// As a device, to an edge router. The face's peer has the name given to `connect`.
    Device(CredentialsLookup),
}

impl<E: Endpoint + 'static> Reactor<E> {
    /// Starts driving `endpoint` as the node of `context`, listening on its `ndn_address`. An edge
    /// router accepts only devices there, and any other node accepts only nodes.
    pub fn listen(context: &Rc<LocalNode>, endpoint: E) -> anyhow::Result<Self> {
        let listener = context.bind_listener(Listener::Ndn)?;
        let reactor = Self::new(endpoint, Dialer::Node(context.clone()));
        let (acceptor, context) = (reactor.clone(), context.clone());
        spawn_task(async move {
            let next_warning = Rc::new(Cell::new(Instant::now()));
            loop {
                let (stream, address) = listener.accept_stream().await;
                let (reactor, context) = (acceptor.clone(), context.clone());
                let next_warning = next_warning.clone();
                spawn_task(async move {
                    if let Err(error) = reactor.serve_accepted(&context, stream, address).await {
                        log_failed_handshake(address, &error, &next_warning);
                    }
                });
            }
        });
        Ok(reactor)
    }

    // Handshake futures are boxed so that an established connection does not keep their memory.
    async fn serve_accepted(
        &self,
        context: &LocalNode,
        stream: BoxedStream,
        address: SocketAddr,
    ) -> io::Result<()> {
        if context.node.role == Role::Edge {
            let (stream, caller) = Box::pin(timeout(
                HANDSHAKE_TIMEOUT,
                handshake::accept_device(context, stream, address),
            ))
            .await??;
            tokio::select! {
                biased;
                () = caller.wait_until_revoked() => {}
                () = self.open_face(stream, &caller.peer, FaceOptions::default()).read_until_closed() => {}
            }
        } else {
            let handshake = handshake::accept_node(context, stream);
            let connection = Box::pin(timeout(HANDSHAKE_TIMEOUT, handshake)).await??;
            if connection.is_bulk {
                return Box::pin(context.serve_bulk(connection)).await;
            }
            self.serve_node(connection, false).await;
        }
        Ok(())
    }

    async fn serve_dialed(&self, name: &str, address: &str) -> io::Result<()> {
        match &self.0.dialer {
            Dialer::Node(context) => {
                let stream = Box::pin(handshake::dial_node(context, address)).await?;
                let handshake =
                    handshake::connect_node(context, name, address, Box::new(stream), false);
                let connection = Box::pin(timeout(HANDSHAKE_TIMEOUT, handshake)).await??;
                self.serve_node(connection, true).await;
            }
            Dialer::Device(get_credentials) => {
                let stream =
                    Box::pin(connect_device(address, get_credentials(name).as_ref())).await?;
                self.open_face(
                    stream,
                    &Peer::new_node(name, Role::Edge, ""),
                    FaceOptions::default(),
                )
                .read_until_closed()
                .await;
            }
        }
        Ok(())
    }

    async fn serve_node(&self, connection: NodeConnection, is_dialer: bool) {
        // Revocations precede the endpoint's first frame, so an edge has them before any route.
        let mut preamble = Vec::new();
        if let Some(authenticator) = &self.0.authenticator {
            let revocations = authenticator.revocations.borrow();
            if revocations.get_digest() != connection.revocations_digest {
                revocations
                    .list_signed()
                    .for_each(|signed| Hello::Revocation(signed.into()).encode(&mut preamble));
            }
        }
        let revocation = async {
            match self.0.authenticator.as_ref().zip(connection.certificate) {
                Some((authenticator, certificate)) => {
                    authenticator.wait_until_revoked(&certificate).await
                }
                None => std::future::pending().await,
            }
        };
        let options = FaceOptions {
            node_preamble: Some(preamble),
            ..FaceOptions::default()
        };
        let reader = self.open_face(connection.stream, &connection.peer, options);
        if is_dialer {
            self.with(|_, _, links| links.enable_keepalives(reader.face));
        }
        let _sync_task = (self.0.authenticator.clone()).map(|authenticator| {
            spawn_scoped_task(self.clone().announce_sync(authenticator, reader.face))
        });
        tokio::select! {
            biased;
            error = revocation => tracing::warn!(%error, "closed a link"),
            () = reader.read_until_closed() => {}
        }
    }

    /// Tells the peer on `face` that it has this node's revocations, and when those are complete.
    async fn announce_sync(self, authenticator: Rc<Authenticator>, face: FaceId) {
        let send_end = |is_synchronized| {
            self.with(|_, _, links| {
                relay_revocations(&authenticator, links);
                let hello = Hello::RevocationsEnd { is_synchronized };
                links.send(face, |buffer| hello.encode(buffer));
            })
        };
        if !authenticator.sync.is_complete() {
            send_end(false);
            authenticator.sync.wait_until_complete().await;
        }
        send_end(true);
    }

    /// Keeps a connection to `name` open at `address`, or closes it when `address` is `None`.
    pub(super) fn update_dial(&self, name: String, address: Option<String>) {
        let mut dials = self.0.dials.borrow_mut();
        if dials.get(&name).map(|(current, _)| current) == address.as_ref() {
            return;
        }
        dials.remove(&name);
        if let Some(address) = address {
            let task =
                spawn_scoped_task(self.clone().keep_connected(name.clone(), address.clone()));
            dials.insert(name, (address, task));
        }
    }

    async fn keep_connected(self, name: String, address: String) {
        let role = match &self.0.dialer {
            Dialer::Node(context) => context.node.role,
            Dialer::Device(_) => Role::Device,
        };
        let mut backoff = RedialBackoff::new(role);
        loop {
            let outcome = self.serve_dialed(&name, &address).await;
            backoff.wait_after_dial(&name, &address, outcome).await;
        }
    }

    pub(super) async fn send_keepalives(self) {
        let Dialer::Node(context) = &self.0.dialer else {
            return;
        };
        let mut frame = Vec::new();
        handshake::create_node_hello(context).encode(&mut frame);
        loop {
            sleep(KEEPALIVE_PERIOD).await;
            self.with(|_, _, links| links.send_keepalives(&frame));
        }
    }

    /// Saves each new revocation, and relays those that came from an operator.
    pub(super) async fn announce_revocations(self) {
        let Some(authenticator) = &self.0.authenticator else {
            return;
        };
        loop {
            authenticator.wait_for_revocations().await;
            self.with(|_, _, links| relay_revocations(authenticator, links));
            if let Err(error) = authenticator.save_revocations().await {
                tracing::error!(%error, "cannot save revocations");
            }
        }
    }
}

/// Warns only of a node of another release, and not before `next_warning`.
fn log_failed_handshake(address: SocketAddr, error: &io::Error, next_warning: &Cell<Instant>) {
    if error.kind() == io::ErrorKind::Unsupported && Instant::now() >= next_warning.get() {
        next_warning.set(Instant::now() + REFUSAL_WARNING_INTERVAL);
        tracing::warn!(%address, %error, "refused a connection");
    } else {
        tracing::debug!(%address, %error, "handshake failed");
    }
}

/// Relays a revocation at once, so that it precedes every route learned from the same neighbour.
pub(super) fn handle_hello(
    authenticator: &Authenticator,
    peer: &Peer,
    frame: &[u8],
    links: &mut Links,
) {
    match Hello::parse(frame) {
        Ok(Hello::Revocation(signed)) => match authenticator.add_revocation(&signed) {
            Ok(()) => relay_revocations(authenticator, links),
            Err(error) => tracing::warn!(%error, "a neighbour sent an invalid revocation"),
        },
        Ok(Hello::RevocationsEnd { is_synchronized }) => {
            authenticator.sync.record_list(peer, is_synchronized)
        }
        _ => {}
    }
}

fn relay_revocations(authenticator: &Authenticator, links: &mut Links) {
    for signed in authenticator.take_unannounced() {
        let hello = Hello::Revocation(signed);
        for face in links.list_node_faces() {
            links.send(face, |buffer| hello.encode(buffer));
        }
    }
}
