//! Observes a running cluster: the JSON and metrics that nodes report, their summaries, and the
//! dashboard.
//!
//! It reaches nodes only over HTTP. The nodes' modules depend on it, so it may not depend on them.

pub mod catch_up;
mod dashboard;
mod endpoints;
pub mod functions;
mod history;
pub mod inspection;
mod interval;
mod latency;
mod metrics;
pub mod overview;
mod polling;
pub mod redundancy;
pub mod requests;
pub mod saved_results;
pub mod search;
pub mod status;
pub mod traffic;
pub mod versions;

pub use dashboard::Dashboard;
pub use endpoints::serve_node_endpoint;
pub use latency::LatencyHistogram;
pub use polling::poll_nodes;
