//! Functions that call functions, as shell scripts on a running cluster.

mod bindings;
mod blobs;
mod crashes;
mod deployment;
mod expiring_errors;
mod failover;
mod failures;
mod known_issues;
mod lifetime;
mod lineage;
mod proxies;
mod references;
mod resets;
mod scheduling;
mod sites;
mod submissions;
mod support;
mod tracing;

#[allow(dead_code, reason = "shared with another test binary")]
#[path = "../http/support.rs"]
mod http_support;
