//! The controller process, which runs [`nearfield_membership::Controller`] on an openraft log, and the
//! commands that administer a cluster through it.
//!
//! It may depend on the control logic, the configuration, the node runtime and the monitor, and is
//! never on a request's path.

mod activation_order;
mod api;
mod commands;
mod group;
mod process;
mod raft;
mod replacement;
mod rpc_server;
mod run;

pub use api::BootstrapResponse;
pub use commands::{
    Catalog, Command, ControllerClient, DatedDeletion, LogEntry, PackageDownloader, RestoreLog,
    decode_checksummed_line, encode_checksummed_line,
};
