//! Starts a node process: configuration, logging, credentials and the runtime.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::process::ExitCode;
use std::rc::Rc;

use anyhow::{Context, ensure};
use nearfield_transport::{LocalNode, request_short_time_slice};
use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
pub use nearfield_worker::raise_file_limit;
use nix::fcntl::{FcntlArg, fcntl};
use tokio::signal::unix::{SignalKind, signal};

use crate::config::{ClusterConfig, NodeArguments};
use crate::logging::{flush_log, init_logging};

const RESERVED_DESCRIPTOR_COUNT: u64 = 16_384;
const PANIC_REPORT_TIMEOUT_SECONDS: u32 = 3;

/// What a node knows about itself.
pub struct NodeContext {
    /// This node's [view](ClusterConfig::select_node_view) of the cluster file.
    pub config: ClusterConfig,
    pub config_path: PathBuf,
    pub node: NodeConfig,
    /// The node's own data directory, which exists.
    pub directory: PathBuf,
    pub local: Rc<LocalNode>,
    /// The zone routers that the node dials.
    pub(crate) upstream_names: RefCell<BTreeSet<String>>,
}

impl NodeContext {
    /// Loads the node that `arguments` name, which must have one of `roles`.
    pub fn load(arguments: &NodeArguments, roles: &[Role]) -> anyhow::Result<Rc<Self>> {
        let config = ClusterConfig::load(&arguments.config)?
            .select_node_view(&arguments.node)
            .with_context(|| {
                format!(
                    "{} has no node named {:?}",
                    arguments.config.display(),
                    arguments.node
                )
            })?;
        let node = (config.find_node(&arguments.node).cloned()).expect("a view has its own node");
        ensure!(
            roles.contains(&node.role),
            "node {} has role {}, which this command does not run",
            node.name,
            node.role
        );
        let directory = config.get_node_directory(&node.name);
        nearfield_transport::create_durable_directory(&directory, 0o777)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let local = LocalNode::load(
            node.clone(),
            &directory,
            config.credentials.as_deref(),
            config.cors_origins.clone(),
            &config.router.https,
            (config.list_nodes(Role::Controller))
                .map(|node| node.name.clone())
                .collect(),
        )?;
        Ok(Rc::new(Self {
            config,
            config_path: arguments.config.clone(),
            node,
            directory,
            local,
            upstream_names: RefCell::default(),
        }))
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

/// Runs `main` on a one-thread runtime as the node that `arguments` name.
pub fn run_node(
    arguments: &NodeArguments,
    roles: &[Role],
    main: impl AsyncFnOnce(Rc<NodeContext>) -> anyhow::Result<ExitCode>,
) -> anyhow::Result<ExitCode> {
    // A panicking task must not leave a half-working node: a crash is the fault that peers handle.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        // The signal ends the process if the reader of standard error is stalled.
        nix::unistd::alarm::set(PANIC_REPORT_TIMEOUT_SECONDS);
        flush_log();
        report_panic(info);
        std::process::abort();
    }));
    reserve_descriptor_table(raise_file_limit()?)?;
    init_logging();
    let context = NodeContext::load(arguments, roles)?;
    request_short_time_slice();
    let runtime = context.local.create_runtime()?;
    let outcome = runtime.block_on(main(context));
    // A host name lookup cannot be cancelled, and must not delay the exit.
    runtime.shutdown_background();
    outcome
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
