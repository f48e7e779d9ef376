//! The listeners and credentials of the node that this process runs.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use nearfield_wire::Role;
use nearfield_wire::config::{Listener, NodeConfig, split_address};

use crate::authenticator::Authenticator;
use crate::bulk::BulkHandler;
use crate::refusal::Refusal;
use crate::revocation_sync::RevocationSync;
use crate::security::{CredentialsDirectory, HttpsSettings};
use crate::socket::{self, DEVICE_TCP_SETTINGS, NODE_TCP_SETTINGS, TcpSettings};
use crate::{IoThreads, LocalToken, Runtime};

/// This process's end of every connection.
pub struct LocalNode {
    pub(crate) node: NodeConfig,
    pub(crate) cors_origins: Vec<String>,
    pub(crate) authenticator: Option<Rc<Authenticator>>,
    /// Applies without `authenticator`.
    pub(crate) local_token: LocalToken,
    pub(crate) bulk_handler: OnceCell<BulkHandler>,
    pub(crate) io_threads: Arc<IoThreads>,
}

impl LocalNode {
    /// Loads the credentials of `node`, which stores the revocations that it receives in `node_directory`.
    pub fn load(
        node: NodeConfig,
        node_directory: &Path,
        credentials_directory: Option<&Path>,
        cors_origins: Vec<String>,
        https: &HttpsSettings,
        controller_names: BTreeSet<String>,
    ) -> anyhow::Result<Rc<Self>> {
        let load_authenticator = |path| {
            let sync = RevocationSync::new(&node.to_peer(), controller_names);
            Authenticator::load(
                &CredentialsDirectory::new(path),
                &node,
                https,
                node_directory,
                sync,
            )
        };
        let authenticator = credentials_directory.map(load_authenticator).transpose()?;
        Ok(Rc::new(Self {
            node,
            cors_origins,
            authenticator: authenticator.map(Rc::new),
            local_token: LocalToken::new(node_directory.parent().unwrap_or(node_directory)),
            bulk_handler: OnceCell::new(),
            io_threads: IoThreads::from_available_cores(),
        }))
    }

    /// Nodes connect to the NDN listener of every role but an edge router.
    fn get_tcp_settings(&self, listener: Listener) -> TcpSettings {
        match listener {
            Listener::Ndn if self.node.role != Role::Edge => NODE_TCP_SETTINGS,
            _ => DEVICE_TCP_SETTINGS,
        }
    }

    /// Binds `listener`. Off loopback it needs credentials, unless `open_listeners` names it.
    pub(crate) fn bind_listener(&self, listener: Listener) -> anyhow::Result<socket::Acceptor> {
        let (key, text) = (listener.as_str(), self.node.get_address(listener));
        let is_protected =
            self.authenticator.is_some() || self.node.open_listeners.contains(&listener);
        let address = match self.node.listen_ip.zip(split_address(text)) {
            Some((ip, (_, port))) => SocketAddr::new(ip, port),
            None => resolve_listen_address(text, is_protected)
                .with_context(|| format!("cannot resolve {key}_address {text}"))?,
        };
        ensure!(
            address.ip().is_loopback() || is_protected,
            "node {} refuses to listen on {address} without credentials: set `credentials` in the cluster file, \
             or add {key:?} to the node's `open_listeners` to accept anyone",
            self.node.name
        );
        socket::Acceptor::bind(address, self.get_tcp_settings(listener))
            .with_context(|| format!("cannot listen on {key}_address {address}"))
    }

    /// Returns whether the protocol thread is so busy that even short work is worth another thread.
    pub fn uses_io_threads(&self) -> bool {
        self.io_threads.is_in_use()
    }

    /// Creates the event loop of this node, which the calling thread must run.
    pub fn create_runtime(&self) -> io::Result<Runtime> {
        self.io_threads.create_protocol_runtime()
    }

    /// Returns `None` in a cluster without credentials.
    pub fn get_certificate_expiry(&self) -> Option<SystemTime> {
        self.authenticator
            .as_ref()
            .map(|authenticator| authenticator.tls.certificate.expiry)
    }
}

/// Debian and Ubuntu map a host's own name to 127.0.1.1, where no other host can reach it. A
/// protected listener then takes every interface.
fn resolve_listen_address(text: &str, is_protected: bool) -> io::Result<SocketAddr> {
    let mut address = text
        .to_socket_addrs()?
        .next()
        .ok_or(io::ErrorKind::NotFound)?;
    let is_host_name = text.parse::<SocketAddr>().is_err() && !text.starts_with("localhost:");
    if is_protected && is_host_name && address.ip().is_loopback() {
        address.set_ip(match address {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        });
    }
    Ok(address)
}

impl LocalNode {
    /// Calls `observer` for each token that the NDN listener refuses. Only the first call counts.
    pub fn observe_handshake_refusals(&self, observer: impl Fn(&Refusal) + 'static) {
        if let Some(authenticator) = &self.authenticator {
            authenticator
                .handshake_observer
                .get_or_init(|| Box::new(observer));
        }
    }
}
