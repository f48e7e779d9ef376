//! Starts a node process: configuration, logging, credentials and the runtime.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs};
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::process::ExitCode;
use std::rc::Rc;
use std::time::SystemTime;

use anyhow::{Context, ensure};
use nearfield_config::{ClusterConfig, Listener, NodeArguments, NodeConfig, split_address};
use nearfield_security::CredentialsDirectory;
use nearfield_wire::Role;
use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::authenticator::Authenticator;
use crate::{create_runtime, socket};

const RESERVED_DESCRIPTOR_COUNT: u64 = 16_384;

/// What a node knows about itself.
pub struct NodeContext {
    pub config: ClusterConfig,
    pub config_path: PathBuf,
    pub node: NodeConfig,
    /// The node's own data directory, which exists.
    pub directory: PathBuf,
    pub(crate) authenticator: Option<Rc<Authenticator>>,
}

impl NodeContext {
    /// Loads the node that `arguments` name, which must have one of `roles`.
    pub fn load(arguments: &NodeArguments, roles: &[Role]) -> anyhow::Result<Rc<Self>> {
        let config = ClusterConfig::load(&arguments.config)?;
        let node = config
            .find_node(&arguments.node)
            .with_context(|| {
                format!(
                    "{} has no node named {:?}",
                    arguments.config.display(),
                    arguments.node
                )
            })?
            .clone();
        ensure!(
            roles.contains(&node.role),
            "node {} has role {}, which this command does not run",
            node.name,
            node.role
        );
        let directory = config.get_node_directory(&node.name);
        std::fs::create_dir_all(&directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let authenticator = match &config.credentials {
            Some(path) => Some(Rc::new(Authenticator::load(
                &CredentialsDirectory::new(path),
                &node.name,
                &directory,
            )?)),
            None => None,
        };
        Ok(Rc::new(Self {
            config,
            config_path: arguments.config.clone(),
            node,
            directory,
            authenticator,
        }))
    }

    /// Binds `listener`. Off loopback it needs credentials, unless `open_listeners` names it.
    pub fn bind_listener(&self, listener: Listener) -> anyhow::Result<TcpListener> {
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
        socket::bind_listener(address)
            .with_context(|| format!("cannot listen on {key}_address {address}"))
    }

    /// Returns `None` in a cluster without credentials.
    pub fn get_certificate_expiry(&self) -> Option<SystemTime> {
        self.authenticator
            .as_ref()
            .map(|authenticator| authenticator.tls.certificate.expiry)
    }

    /// Handles SIGTERM and SIGINT from this call on. The future ends at the first of them. SIGHUP
    /// is ignored, since a service manager would take that exit for a clean one.
    pub fn watch_termination(&self) -> io::Result<impl Future<Output = ()> + use<>> {
        drop(signal(SignalKind::hangup())?);
        let (mut terminate, mut interrupt) = (
            signal(SignalKind::terminate())?,
            signal(SignalKind::interrupt())?,
        );
        Ok(async move {
            tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} }
        })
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

/// Runs `main` on a one-thread runtime as the node that `arguments` name.
pub fn run_node(
    arguments: &NodeArguments,
    roles: &[Role],
    main: impl AsyncFnOnce(Rc<NodeContext>) -> anyhow::Result<ExitCode>,
) -> anyhow::Result<ExitCode> {
    // A panicking task must not leave a half-working node: a crash is the fault that peers handle.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        report_panic(info);
        std::process::abort();
    }));
    init_logging();
    reserve_descriptor_table(raise_file_limit()?)?;
    let context = NodeContext::load(arguments, roles)?;
    crate::request_short_time_slice();
    let runtime = create_runtime()?;
    let outcome = runtime.block_on(main(context));
    // A host name lookup cannot be cancelled, and must not delay the exit.
    runtime.shutdown_background();
    outcome
}

/// Logs JSON lines to standard error, at the level in `NEARFIELD_LOG` or else `info`.
pub fn init_logging() {
    let level = std::env::var("NEARFIELD_LOG")
        .ok()
        .and_then(|level| level.parse().ok())
        .unwrap_or(LevelFilter::INFO);
    // A full disk fails the log's writes, and reporting that on standard error would panic.
    let subscriber = tracing_subscriber::fmt()
        .json()
        .flatten_event(true)
        .log_internal_errors(false);
    // The Raft and storage libraries log routine events as warnings.
    let library_level = if level > LevelFilter::INFO {
        level
    } else {
        LevelFilter::ERROR
    };
    let targets = Targets::new()
        .with_default(level)
        .with_target("openraft", library_level)
        .with_target("lsm_tree", library_level);
    // A second call keeps the first subscriber.
    let _ = subscriber
        .with_max_level(level)
        .with_writer(io::stderr)
        .finish()
        .with(targets)
        .try_init();
}

/// Grows the descriptor table while the process has one thread. Later, each doubling would block
/// the event loop for an RCU grace period of tens of milliseconds.
fn reserve_descriptor_table(file_limit: u64) -> io::Result<()> {
    let highest_descriptor = file_limit.min(RESERVED_DESCRIPTOR_COUNT) - 1;
    let duplicate = fcntl(
        io::stderr(),
        FcntlArg::F_DUPFD_CLOEXEC(highest_descriptor as RawFd),
    )?;
    Ok(nix::unistd::close(duplicate)?)
}

/// Raises the limit on open files to its hard limit, and returns it.
pub fn raise_file_limit() -> io::Result<u64> {
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
    Ok(hard_limit)
}
