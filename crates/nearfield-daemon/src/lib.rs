//! The node processes: they drive the sans-IO protocol crates over sockets, disks and workers.
//!
//! This is the only crate that parses the cluster file.

pub mod cancelled_jobs;
pub mod checksummed_line;
pub mod config;
pub mod controller;
mod logging;
pub mod monitor;
pub mod node;
pub mod process;
pub mod request_arguments;
pub mod router;
pub mod topology;
