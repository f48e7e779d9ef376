//! The figures of one phase of a load run.

use std::collections::BTreeMap;
use std::time::Duration;

/// Covers the requests that were sent during one phase, and the frames that arrived during it.
#[derive(Clone, Debug)]
pub struct PhaseReport {
    pub name: String,
    pub request_rate: f64,
    pub result_rate: f64,
    /// The requests without a result, by error code.
    pub failure_counts: BTreeMap<&'static str, usize>,
    /// The median and p99 of first-seen requests. Any reply but a result counts as `Duration::MAX`.
    pub latencies: [Duration; 2],
    /// Interests from routers to compute nodes, per request.
    pub interests_per_request: f64,
    pub handoffs_per_request: f64,
    /// Per first-seen request: the images that edge routers have received from devices, that zone
    /// routers have received, and that compute nodes have received from routers and from each other.
    pub image_counts: [f64; 4],
    /// New connections per second.
    pub dial_rate: f64,
    pub worker_utilization: f64,
    /// The mean and the highest utilization of edge routers', zone routers' and compute nodes' processors.
    pub cpu_utilizations: [[f64; 2]; 3],
}

impl PhaseReport {
    pub fn get_result_share(&self) -> f64 {
        self.result_rate / self.request_rate
    }
}
