//! The `nearfield router` process: a forwarder on real sockets, and on an edge router the HTTP and
//! WebSocket interfaces and the failure log.
//!
//! Every forwarding decision belongs to `nearfield-forwarder`. This module only translates.

mod call;
mod call_table;
mod downloads;
mod endpoint;
mod http;
mod large_frames;
mod process;
mod recorder;
mod request_log;
mod traffic;
mod upload_budget;

use std::process::ExitCode;

use nearfield_wire::Role;

use crate::config::NodeArguments;
use crate::router::process::Router;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run one edge router or zone router
    Router(NodeArguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Self::Router(arguments) = self;
        crate::process::run_node(
            &arguments,
            &[Role::Edge, Role::ZoneRouter],
            async |context| {
                let termination = context.watch_termination()?;
                let router = Router::start(context)?;
                large_frames::accept_large_frames(&router);
                http::serve(&router)?;
                let node = &router.context.node;
                tracing::info!(node = node.name, role = %node.role, ndn_address = node.ndn_address, http_address = node.http_address, "router started");
                termination.await;
                router.drain().await?;
                Ok(ExitCode::SUCCESS)
            },
        )
    }
}
