//! The `nearfield` command line. Most subcommands live in the crate that implements them.

mod allocator;
mod requests;

use std::process::ExitCode;

use anstream::eprintln;
use clap::Parser;
use nearfield_transport::security::SecurityError;

#[derive(Parser)]
#[command(version, about)]
enum Command {
    #[command(flatten)]
    Client(requests::Command),
    #[command(flatten)]
    Local(nearfield_testkit::local::Command),
    #[command(flatten)]
    Monitor(nearfield_admin::monitor::Command),
    #[command(flatten)]
    Bench(nearfield_testkit::bench::Command),
    #[command(flatten)]
    Node(nearfield_daemon::node::Command),
    #[command(flatten)]
    Function(nearfield_worker::Command),
    #[command(flatten)]
    Controller(nearfield_daemon::controller::Command),
    #[command(flatten)]
    Control(nearfield_admin::control::Command),
    #[command(flatten)]
    Router(nearfield_daemon::router::Command),
    #[command(flatten)]
    Deploy(nearfield_admin::deploy::Command),
    #[command(flatten)]
    Backup(nearfield_admin::backup::Command),
    /// Create certificates, and issue or revoke tokens
    #[command(subcommand)]
    Credentials(nearfield_admin::credentials::Command),
}

fn main() -> ExitCode {
    let command = Command::parse();
    let is_node = matches!(
        command,
        Command::Node(_) | Command::Router(_) | Command::Controller(_)
    );
    if is_node {
        allocator::start_purge_thread();
    }
    let outcome = match command {
        Command::Client(command) => command.run(),
        Command::Local(command) => command.run(),
        Command::Monitor(command) => command.run(),
        Command::Bench(command) => command.run(),
        Command::Node(command) => command.run(),
        Command::Function(command) => command.run(),
        Command::Controller(command) => command.run(),
        Command::Control(command) => command.run(),
        Command::Router(command) => command.run(),
        Command::Deploy(command) => command.run(),
        Command::Backup(command) => command.run(),
        Command::Credentials(command) => command.run(),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        if is_node && let Some(SecurityError::RevokedCertificate(_)) = error.downcast_ref() {
            eprintln!(
                "To use this node again, issue a new certificate with `nearfield init` or \
                 `nearfield credentials create`, install it and start the node."
            );
            return nearfield_daemon::node::REFUSED_EXIT_CODE.into();
        }
        ExitCode::FAILURE
    })
}
