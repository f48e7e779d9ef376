//! What a run records about itself.

use nearfield_checker::IdentityId;
use serde::{Deserialize, Serialize};

use super::host::HostUsage;
use super::topology::Topology;

/// The conditions of a run: the first line of its history file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    pub format_version: u32,
    /// The workload's name or the trace's path.
    pub workload: String,
    pub seed: Option<u64>,
    pub start_us: u64,
    pub duration_us: u64,
    pub device_count: u32,
    pub functions: Vec<String>,
    pub topology: Topology,
    /// The nominal runtime of each stack plan, in milliseconds.
    pub plan_runtimes: Vec<(IdentityId, u64)>,
    /// How many times a request was sent again, to another edge router or on a new connection.
    pub edge_failover_count: u64,
    /// How many requests the device failed itself, without a reply from the network.
    pub device_timeout_count: u64,
    /// One per load machine.
    pub hosts: Vec<HostUsage>,
    pub has_execution_logs: bool,
}
