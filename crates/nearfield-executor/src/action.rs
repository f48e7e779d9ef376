//! What a compute node asks of its driver.

use std::time::Duration;

use bytes::Bytes;
use nearfield_replication::{ResetResult, StorageError};
use nearfield_wire::{Failure, Identity, Key, Lineage, SegmentedBytes, Sha256Digest, Time};

use crate::Task;

/// The driver carries out every action after `handle_batch_end` and before that batch's frames
/// reach a socket.
#[derive(Clone, Debug)]
pub enum Action {
    StartExecution(Execution),
    /// Give two or more executions of one function and binding to one worker. Each ends by itself.
    StartBatch(Vec<Execution>),
    /// Stop the execution with this identifier, and spare its batch mates. Its [`ExecutionResult`] follows.
    CancelExecution(u64),
    /// Start workers until the function has `worker_count` that are ready or starting. It follows only
    /// [`Executor::set_pool_state`](crate::Executor::set_pool_state).
    StartWorkers {
        function_index: usize,
        worker_count: u32,
    },
    /// Call [`Task::run`] on another thread, and pass the output to
    /// [`Executor::handle_task_output`](crate::Executor::handle_task_output).
    RunTask(Task),
    /// Kill every process of the function. Its executions end as [`ExecutionResult::Crashed`].
    KillWorkers {
        function_index: usize,
    },
    /// Kill this process and its workers at the given time, or with `None` do not.
    SetKillTimer(Option<Time>),
    /// A reset that [`Executor::start_reset`](crate::Executor::start_reset) began has ended.
    FinishReset {
        key: Key,
        result: Result<ResetResult, Failure>,
    },
    /// End this process. The node ignores all further events.
    Exit(ExitReason),
}

/// A run of a function that two replicas have granted.
#[derive(Clone, Debug)]
pub struct Execution {
    /// Names the execution when the driver reports its progress and its end.
    pub id: u64,
    /// The result of [`ComputeNode::install_version`](crate::ComputeNode::install_version).
    pub function_index: usize,
    pub identity: Identity,
    /// The whole canonical parameters, even if the identity holds only a reference to them.
    pub params: Bytes,
    /// The verified blobs that the parameters name.
    pub blobs: Vec<(Sha256Digest, SegmentedBytes)>,
    /// 1, or 2 after a crash.
    pub attempt: u8,
    /// For attempt 2, the JSON of the latest checkpoint of attempt 1 that this node has.
    pub checkpoint: Option<Bytes>,
    /// The execution whose worker runs this one next, and for how long this one may wait for it.
    /// After that time the driver ends it as [`ExecutionResult::NotStarted`].
    pub predecessor: Option<(u64, Duration)>,
    pub lineage: Lineage,
}

/// How an execution has ended. No process works on it any more.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExecutionResult {
    Result(Bytes),
    /// The function's error or timeout, which is saved.
    Error(String),
    /// An error that is not saved, and uses no attempt.
    Transient(String),
    /// The worker has died. That uses an attempt.
    Crashed(String),
    /// The function provably never received the request. That uses no attempt.
    NotStarted(String),
    /// The same, because the disk has no space for the request's blobs.
    DiskFull,
    /// Follows only an [`Action::CancelExecution`].
    Cancelled,
}

impl ExecutionResult {
    pub(crate) fn is_outcome(&self) -> bool {
        matches!(self, Self::Result(_) | Self::Error(_))
    }
}

impl From<Result<Bytes, String>> for ExecutionResult {
    fn from(result: Result<Bytes, String>) -> Self {
        result.map_or_else(Self::Error, Self::Result)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExitReason {
    #[error("the node has drained")]
    Drained,
    /// The node must start again as a new incarnation.
    #[error("the controllers have evicted this incarnation")]
    Evicted,
    /// Starting again would not help.
    #[error("the node cannot join the cluster: {0}")]
    Refused(String),
    /// The node must start again, with an empty store if this one is corrupt.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<nearfield_membership::ExitReason> for ExitReason {
    fn from(reason: nearfield_membership::ExitReason) -> Self {
        match reason {
            nearfield_membership::ExitReason::Left => Self::Drained,
            nearfield_membership::ExitReason::Evicted => Self::Evicted,
            nearfield_membership::ExitReason::Refused(message) => Self::Refused(message),
        }
    }
}
