//! Observes a running cluster: the JSON that nodes report, the commands that print it, and the dashboard.
//!
//! It reaches nodes only over HTTP. The node crates depend on it, so it may not depend on them.

pub mod inspection;
pub mod status;
