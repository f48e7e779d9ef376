//! Clusters on loopback, with one process per node: the `up`, `fault`, `add-node` and `demo`
//! commands, and the [`harness`] that tests drive them with.
//!
//! `up` is the parent of every node. The other commands ask it to act through a Unix socket in the
//! data directory. The load generator depends on this crate, so this crate may not depend on it.

mod control;
mod demo;
pub mod harness;
mod inventory;
mod isolation;
mod overrides;
mod peer;
mod polling;
mod ports;
mod process;
mod readiness;
mod running_cluster;
mod topology;
mod up;

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
pub use control::{AddedRole, FaultAction, add_node, apply_fault};
pub use inventory::{Inventory, LocalNode};
use nearfield_daemon::config::DEFAULT_DATA_DIRECTORY;
pub use topology::UpArguments;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show merging, storage, progress and crash recovery on a temporary cluster
    Demo,
    /// Run a cluster on this machine until SIGINT or SIGTERM
    Up(UpArguments),
    /// Inject a fault into a node of a local cluster
    Fault {
        action: FaultAction,
        /// Node name, such as compute-0
        node: String,
        #[command(flatten)]
        cluster: LocalArguments,
    },
    /// Add a node to a running local cluster, and print its name once it is ready
    AddNode {
        role: AddedRole,
        /// Zone of the node, as SITE/ZONE among several sites [default: the zone with the fewest nodes of that role]
        #[arg(long)]
        zone: Option<String>,
        #[command(flatten)]
        cluster: LocalArguments,
    },
}

#[derive(Debug, clap::Args)]
pub struct LocalArguments {
    /// Directory of the cluster's configuration, data and logs
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    data_dir: PathBuf,
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Demo => demo::run_demo()?,
            Self::Up(arguments) => up::run_cluster(&arguments)?,
            Self::Fault {
                action,
                node,
                cluster,
            } => apply_fault(&cluster.data_dir, action, &node)?,
            Self::AddNode {
                role,
                zone,
                cluster,
            } => {
                println!(
                    "{}",
                    add_node(&cluster.data_dir, role, zone.as_deref())?.name
                );
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}
