//! The controller process, which runs [`nearfield_membership::Controller`] on an openraft log.
//!
//! It may depend on the control logic, the configuration, the node runtime and the monitor, and is
//! never on a request's path.

mod api;
mod group;
mod handover;
mod process;
mod raft;
mod replacement;
mod resignation;
mod rpc_server;
mod run;

use std::process::ExitCode;

use nearfield_wire::Role;

pub use self::api::{
    BOOTSTRAP_PATH, BootstrapResponse, CONFIRMED_MAP_QUERY, MAP_PATH, OPERATIONS_PATH,
    RECOVER_PATH, ROLLOUTS_PATH, VOTERS_PATH,
};
use crate::config::NodeArguments;
use crate::process::run_node;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one controller
    Controller {
        #[command(flatten)]
        arguments: NodeArguments,
        /// Confirm that this controller's disk is not an old copy, so that it may vote although
        /// another controller is lost permanently
        #[arg(long)]
        trust_disk: bool,
    },
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Controller {
            arguments,
            trust_disk,
        } = self;
        run_node(&arguments, &[Role::Controller], async |context| {
            // The Raft library spawns its tasks through tokio.
            tokio::task::LocalSet::new()
                .run_until(run::run_controller(context, trust_disk))
                .await
        })
    }
}
