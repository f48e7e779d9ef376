//! The load generator and backends that `run.py` places around each server under test.

mod backend;
mod connection;
mod load;
mod protocol;
mod workload;

use std::process::ExitCode;

use clap::Parser;
use nearfield_config::NodeArguments;
use nearfield_server::create_runtime;

#[derive(Parser)]
enum Command {
    /// Send closed-loop load, check every reply, and print the counts as JSON
    Load(load::Options),
    /// Act as a zone router that answers every Interest at once
    NdnBackend {
        #[command(flatten)]
        node: NodeArguments,
        /// Report progress for ever instead of answering
        #[arg(long)]
        hold: bool,
    },
    /// Subscribe to a NATS server and answer every request at once
    NatsBackend { address: String },
    /// Listen for HTTP requests and answer each at once
    HttpBackend { address: String },
}

fn main() -> anyhow::Result<ExitCode> {
    match Command::parse() {
        Command::Load(options) => load::run_load(&options)?,
        Command::NdnBackend { node, hold } => return backend::serve_ndn(&node, hold),
        Command::NatsBackend { address } => {
            create_runtime()?.block_on(backend::serve_nats(&address))?
        }
        Command::HttpBackend { address } => {
            create_runtime()?.block_on(backend::serve_http(&address))?
        }
    }
    Ok(ExitCode::SUCCESS)
}
