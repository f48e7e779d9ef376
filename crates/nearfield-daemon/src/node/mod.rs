//! The `nearfield compute` command: a supervisor, and under it the process that drives a
//! [`ComputeNode`](nearfield_executor::ComputeNode) with sockets, a disk store, the function runner
//! and the kernel kill timer.
//!
//! Protocol decisions belong in `nearfield-executor`, where the simulator runs them too.

mod administration;
mod calls;
mod controller_links;
mod disk_growth;
mod driver;
mod function_host;
mod function_table;
mod functions;
mod hints;
mod kill_timer;
mod package_relay;
mod process;
mod result_copies;
mod status;
mod store;
mod supervisor;
mod systemd;
mod warm_versions;
mod worker_pools;

use std::process::ExitCode;

use nearfield_transport::security::SecurityError;
use nearfield_wire::Role;

use crate::config::NodeArguments;
pub use crate::node::supervisor::REFUSED_EXIT_CODE;
use crate::process::run_node;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Run a compute node, and restart it when it crashes. SIGTERM drains it
    Compute(NodeArguments),
    /// Run a witness, which breaks the tie between two zones, and restart it when it crashes
    Witness(NodeArguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let (Self::Compute(arguments) | Self::Witness(arguments)) = self;
        let Some((launch, dead_host_locks)) = supervisor::get_launch()? else {
            return supervisor::run(&arguments);
        };
        run_node(
            &arguments,
            &[Role::Compute, Role::Witness],
            async |context| process::run_process(context, launch, dead_host_locks).await,
        )
        .or_else(|error| {
            // The caller reports a revoked certificate in the same way for every role.
            if let Some(SecurityError::RevokedCertificate(_)) = error.downcast_ref() {
                return Err(error);
            }
            tracing::error!("cannot start: {error:#}");
            Ok(supervisor::FATAL_EXIT_CODE.into())
        })
    }
}
