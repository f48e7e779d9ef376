//! What the runner reports to its node.

use std::time::Duration;

use bytes::Bytes;

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// `fraction` is from 0 to 1, and is present once the function has reported one.
    Progress { id: u64, fraction: Option<f32> },
    /// The JSON of a state from which a rerun could continue.
    Checkpoint { id: u64, content: Bytes },
    /// An execution that waited for its predecessor has its worker now.
    Started { id: u64, function_index: usize },
    /// The last event of each execution. The function has stopped working on it.
    Ended {
        id: u64,
        execution_result: ExecutionResult,
    },
    /// A function's status has changed. The loss of a worker precedes its executions' endings.
    Workers {
        function_index: usize,
        status: WorkerStatus,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub enum ExecutionResult {
    Result(Bytes),
    /// The function's own error, or its timeout. It is the request's outcome.
    Error(String),
    /// An error that the function does not want saved.
    Transient(String),
    /// The process died or broke the protocol, and none of its descendants is left.
    Crashed(String),
    /// The function never read the request, so this says nothing about the request.
    NotStarted(StartError),
    Cancelled,
}

/// Why this node could not hand an execution to its function.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum StartError {
    #[error("disk full: no space for the program's blobs")]
    DiskFull,
    #[error("{0}")]
    Other(String),
}

impl From<String> for StartError {
    fn from(message: String) -> Self {
        Self::Other(message)
    }
}

/// The number of a function's workers in each state. For a function without workers, `ready` is its
/// `concurrency`, or `u32::MAX` without one, or zero while it cannot start.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WorkerStatus {
    /// Idle or running a request.
    pub ready: u32,
    /// Being replaced, and expected to be ready so soon that a request should wait for them.
    pub restarting: u32,
    pub starting: u32,
    /// Starting because requests wait. The function is healthy without them.
    pub starting_on_demand: u32,
    /// Not running, since no request needs them.
    pub stopped: u32,
    /// Their last start failed. The runner keeps trying.
    pub dead: u32,
    /// Why a start failed, with the process's own output, while any worker is dead.
    pub error: Option<String>,
    /// Whether the workers take several requests at once.
    pub accepts_batches: bool,
    /// How long the last successful start took.
    pub startup_duration: Duration,
    /// The node's available memory is below its reserve.
    pub is_memory_short: bool,
}

impl WorkerStatus {
    /// Returns how many executions or batches the node may run at once.
    pub fn count_usable(&self) -> u32 {
        self.ready + self.restarting
    }
}

/// Totals for one function since it was added.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct FunctionCounters {
    /// Workers that were replaced for any reason.
    pub worker_restarts: u64,
    /// Workers that were replaced because they failed far more requests than their peers.
    pub unhealthy_workers: u64,
    /// Lines of output beyond the log's rate limit.
    pub dropped_log_lines: u64,
    /// The CPU time of its processes and their descendants.
    pub cpu_time: Duration,
    /// The sum of the resident sets that those have now.
    pub resident_bytes: u64,
}
