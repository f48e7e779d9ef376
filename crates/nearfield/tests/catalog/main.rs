//! What a function version is, and how it gets to a running cluster.

mod deployment;
mod pinning;
mod standby;
mod support;
