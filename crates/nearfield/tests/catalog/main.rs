//! What a function version is, and how it gets to a running cluster.

mod backup;
mod checkpoints;
mod deployment;
mod failed_deletions;
mod incomplete_backups;
mod multiplexing;
mod pinning;
mod removal;
mod saved_results;
mod scaling;
mod secrets;
mod settings;
mod sites;
mod standby;
mod support;
mod witness;
