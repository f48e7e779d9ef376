//! Admits the holders of tokens, and tells connections when their peer's credential is revoked.

use std::cell::{OnceCell, Ref, RefCell};
use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nearfield_wire::config::NodeConfig;
use nearfield_wire::{ErrorCode, Failure, Peer, Role};
use tokio::sync::{Mutex, Notify, OwnedSemaphorePermit, Semaphore};

use crate::refusal::Refusal;
use crate::revocation_sync::RevocationSync;
use crate::security::{
    Access, CredentialsDirectory, EdgeHttps, Grant, HttpsSettings, NodeCertificate, NodeTls,
    RevocationList, RevokedNodes, SecurityError, TokenVerifier, load_installed_revocations,
    write_private_file,
};

/// Keeps one faulty device from using up a node's file descriptors.
pub const MAX_CONNECTIONS_PER_CREDENTIAL: usize = 256;
/// Bounds the memory of one device's HTTP/2 request heads, small bodies and unread responses.
const MAX_STREAMS_PER_CREDENTIAL: usize = 1024;
/// Timers do not follow a step of the wall clock.
const CLOCK_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// How long a caller waits for a node that has just started. It covers a neighbour's redial, and is
/// shorter than the timeouts of `status` and the dashboard, so that they show the reason.
const SYNC_TIMEOUT: Duration = Duration::from_millis(750);
const REVOCATIONS_FILE_NAME: &str = "revocations-v1.txt";

type RefusalObserver = Box<dyn Fn(&Refusal)>;

pub(crate) struct Authenticator {
    pub tls: NodeTls,
    /// Only an edge router has it.
    pub edge_https: Option<EdgeHttps>,
    verifier: TokenVerifier,
    pub revocations: RefCell<RevocationList>,
    pub sync: RevocationSync,
    /// The lock orders writes, so that an older list never replaces a newer one.
    revocations_path: Mutex<PathBuf>,
    unannounced: RefCell<Vec<String>>,
    has_new_revocations: Notify,
    /// Signals every revocation to the links to other nodes.
    link_signal: Notify,
    connections: RefCell<HashMap<String, Rc<ConnectionGroup>>>,
    pub handshake_observer: OnceCell<RefusalObserver>,
}

/// What the connections of one name share. Each holds a reference.
struct ConnectionGroup {
    revocation: Notify,
    stream_permits: Arc<Semaphore>,
}

impl Default for ConnectionGroup {
    fn default() -> Self {
        Self {
            revocation: Notify::new(),
            stream_permits: Semaphore::new(MAX_STREAMS_PER_CREDENTIAL).into(),
        }
    }
}

impl Authenticator {
    pub fn load(
        credentials: &CredentialsDirectory,
        node: &NodeConfig,
        https: &HttpsSettings,
        node_directory: &Path,
        sync: RevocationSync,
    ) -> Result<Self, SecurityError> {
        let verifier = credentials.load_token_verifier()?;
        let path = node_directory.join(REVOCATIONS_FILE_NAME);
        let saved = match std::fs::read(&path) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                return Err(SecurityError::File { path, error });
            }
            saved => saved.unwrap_or_default(),
        };
        let mut revocations = load_installed_revocations(credentials)?;
        for signed in String::from_utf8_lossy(&saved).lines() {
            if let Err(error) = revocations.insert(&verifier, signed) {
                tracing::warn!(%error, "skipped a corrupt revocation; neighbours will resend it");
            }
        }
        let tls = credentials.load_node_tls(&node.name)?;
        let edge_https = (node.role == Role::Edge).then(|| EdgeHttps::load(https, &tls));
        revocations
            .get_revoked_nodes()
            .check_certificate(&tls.certificate)?;
        Ok(Self {
            edge_https: edge_https.transpose()?,
            tls,
            verifier,
            revocations: revocations.into(),
            sync,
            revocations_path: path.into(),
            unannounced: RefCell::default(),
            has_new_revocations: Notify::new(),
            link_signal: Notify::new(),
            connections: RefCell::default(),
            handshake_observer: OnceCell::new(),
        })
    }

    pub fn authenticate_token(self: &Rc<Self>, token: &str, ip: IpAddr) -> Result<Caller, Refusal> {
        let grant = self
            .verifier
            .verify_token(token)
            .map_err(|error| Refusal::new_anonymous(ip, to_failure(&error)))?;
        self.admit_grant(grant)
    }

    /// Admits the holder of an authentic token or certificate.
    pub fn admit_grant(self: &Rc<Self>, grant: Grant) -> Result<Caller, Refusal> {
        if let Err(error) = self.revocations.borrow().check_grant(&grant) {
            return Err(Refusal {
                device: grant.name,
                failure: to_failure(&error),
            });
        }
        let mut connections = self.connections.borrow_mut();
        let group = connections.entry(grant.name.clone()).or_default();
        if grant.access != Access::Admin
            && count_connections(group) >= MAX_CONNECTIONS_PER_CREDENTIAL
        {
            let message = format!(
                "{} already has {MAX_CONNECTIONS_PER_CREDENTIAL} connections to this node",
                grant.name
            );
            return Err(Refusal {
                device: grant.name,
                failure: Failure::new_busy(message, 1000),
            });
        }
        let peer = grant.to_peer();
        Ok(Caller {
            peer,
            credential: Some(Credential {
                grant,
                group: group.clone(),
                authenticator: self.clone(),
            }),
        })
    }

    pub fn add_revocation(&self, signed: &str) -> Result<(), SecurityError> {
        let revoked_name = self
            .revocations
            .borrow_mut()
            .insert(&self.verifier, signed)?;
        if let Some(name) = revoked_name {
            tracing::info!(name, "credential revoked");
            if let Some(group) = self.connections.borrow().get(&name) {
                group.revocation.notify_waiters();
            }
            self.link_signal.notify_waiters();
            self.unannounced.borrow_mut().push(signed.into());
            self.has_new_revocations.notify_one();
        }
        Ok(())
    }

    pub fn get_revoked_nodes(&self) -> Ref<'_, RevokedNodes> {
        Ref::map(self.revocations.borrow(), RevocationList::get_revoked_nodes)
    }

    /// Returns the reason to close the link once `certificate` is revoked.
    pub async fn wait_until_revoked(&self, certificate: &NodeCertificate) -> SecurityError {
        loop {
            if let Err(error) = self.get_revoked_nodes().check_certificate(certificate) {
                return error;
            }
            self.link_signal.notified().await;
        }
    }

    /// Returns once a revocation has been added since the previous call.
    pub async fn wait_for_revocations(&self) {
        self.has_new_revocations.notified().await;
    }

    /// Returns the revocations that have not been sent to this node's neighbours.
    pub fn take_unannounced(&self) -> Vec<String> {
        self.unannounced.take()
    }

    pub async fn save_revocations(&self) -> Result<(), SecurityError> {
        let guard = self.revocations_path.lock().await;
        let (path, content) = (
            guard.clone(),
            Vec::from_iter(self.revocations.borrow().list_signed()).join("\n"),
        );
        tokio::task::spawn_blocking(move || write_private_file(&path, &content))
            .await
            .expect("writing a file does not panic")
    }
}

/// The device or operator behind one connection.
pub struct Caller {
    pub peer: Peer,
    credential: Option<Credential>,
}

struct Credential {
    grant: Grant,
    group: Rc<ConnectionGroup>,
    authenticator: Rc<Authenticator>,
}

impl Caller {
    pub(crate) fn new_anonymous(node: &NodeConfig, address: SocketAddr) -> Self {
        Self {
            peer: Peer {
                prefixes: node.open_prefixes.clone(),
                // A cluster with credentials admits anonymous devices only to its open prefixes.
                may_use_high_priority: node.open_prefixes.is_none(),
                may_cancel_running: node.open_prefixes.is_none(),
                ..Peer::new_device(address.to_string())
            },
            credential: None,
        }
    }

    /// Returns `None` on a listener that needs no credential.
    pub(crate) fn get_access(&self) -> Option<&Access> {
        self.credential
            .as_ref()
            .map(|credential| &credential.grant.access)
    }

    /// Fails unless the node has all of the cluster's revocations within `SYNC_TIMEOUT`, and none of
    /// those that arrive meanwhile ends the caller's credential.
    pub(crate) async fn confirm_credential(&self) -> Result<(), Refusal> {
        let Some(Credential {
            grant,
            authenticator,
            ..
        }) = &self.credential
        else {
            return Ok(());
        };
        let sync = &authenticator.sync;
        if sync.is_complete() {
            return Ok(());
        }
        _ = Box::pin(tokio::time::timeout(
            SYNC_TIMEOUT,
            sync.wait_until_complete(),
        ))
        .await;
        (authenticator.revocations.borrow().check_grant(grant))
            .map_err(|error| to_failure(&error))
            .and(sync.check_complete())
            .map_err(|failure| Refusal {
                device: grant.name.clone(),
                failure,
            })
    }

    /// Counts an HTTP/2 stream against the caller's credential. Returns `None` for an anonymous caller.
    pub(crate) fn acquire_stream_permit(&self) -> Result<Option<OwnedSemaphorePermit>, Refusal> {
        let permit = (self.credential.as_ref())
            .map(|credential| credential.group.stream_permits.clone().try_acquire_owned());
        permit.transpose().map_err(|_| {
            let device = self.peer.name.clone();
            let message = format!(
                "{device} already has {MAX_STREAMS_PER_CREDENTIAL} HTTP/2 streams to this node"
            );
            let failure = Failure::new_busy(message, 1000);
            Refusal { device, failure }
        })
    }

    pub(crate) fn is_revoked(&self) -> bool {
        self.credential.as_ref().is_some_and(|credential| {
            let revocations = credential.authenticator.revocations.borrow();
            revocations.check_grant(&credential.grant).is_err()
        })
    }

    /// Returns when the caller's credential is revoked or expires, which for an anonymous caller is never.
    pub async fn wait_until_revoked(&self) {
        let Some(credential) = &self.credential else {
            return std::future::pending().await;
        };
        while !self.is_revoked() {
            let revocation = credential.group.revocation.notified();
            match credential.grant.get_remaining_lifetime() {
                None => revocation.await,
                Some(lifetime) => {
                    _ = Box::pin(tokio::time::timeout(
                        lifetime.min(CLOCK_CHECK_INTERVAL),
                        revocation,
                    ))
                    .await
                }
            }
        }
    }
}

impl Drop for Credential {
    fn drop(&mut self) {
        if count_connections(&self.group) == 1 {
            self.authenticator
                .connections
                .borrow_mut()
                .remove(&self.grant.name);
        }
    }
}

fn to_failure(error: &SecurityError) -> Failure {
    Failure::new(ErrorCode::Unauthenticated, error.to_string())
}

fn count_connections(group: &Rc<ConnectionGroup>) -> usize {
    Rc::strong_count(group) - 1
}
