//! The operator's commands: they set up, change, observe and back up a cluster.
//!
//! They reach nodes only over HTTP. The crate takes the cluster file and the types of the nodes'
//! endpoints from `nearfield-daemon`, which may not depend on it.

pub mod backup;
pub mod control;
pub mod credentials;
pub mod deploy;
pub mod monitor;
pub mod output;
mod revocations;
mod sites;
