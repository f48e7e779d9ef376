//! The answer to a survey of a function's demand and workers.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One node's demand for a function, and its workers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PoolReport {
    /// The rate of requests from routers, including refused ones.
    pub jobs_per_second: f64,
    pub waiting_count: u32,
    /// The workers that the running, waiting and recently refused jobs could occupy.
    pub occupiable_count: u32,
    /// The worker time of one job.
    pub job_cost: Duration,
    /// False while `job_cost` is unknown, or may include a model's first call.
    pub is_cost_reliable: bool,
    pub ready_count: u32,
    pub starting_count: u32,
    /// The most workers that the node can have and has slots for.
    pub max_count: u32,
    pub startup_duration: Duration,
    pub is_memory_short: bool,
    /// The node's rendezvous weight for the function.
    pub rank: u64,
}

impl PoolReport {
    pub fn count_workers(&self) -> u32 {
        self.ready_count + self.starting_count
    }
}
