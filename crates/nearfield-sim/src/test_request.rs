//! The identities that a run requests, and single calls for them.

use std::time::Duration;

use nearfield_checker::IdentityId;
use nearfield_client::Request;
use nearfield_wire::{ErrorCode, Failure, Identity, Key, Method, Priority, Selector, Time};

use crate::host::HostId;

pub const LONG_DEADLINE: Duration = Duration::from_secs(120);

pub struct TestRequest {
    pub request: Request,
    pub identity: IdentityId,
    pub wire_identity: Identity,
    pub key: Key,
    /// A device has received a saved outcome, and no operator has deleted it.
    pub is_saved: bool,
    /// A `submit` has been answered with the state of the job.
    pub is_accepted: bool,
    pub cancellations: Cancellations,
    /// The distinct executions whose outcomes devices have received.
    pub delivered_execution_ids: Vec<u64>,
    pub deletions: Vec<DeletionRequest>,
    pub attempts: ExecutionHistory,
    /// The latest reply to the final call: `Ok` if a retry could not change it.
    pub final_reply: Option<Result<(), Failure>>,
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    /// Index into [`Workload::test_requests`].
    pub test_request_index: usize,
    /// `None` selects a random device for each try.
    pub device: Option<HostId>,
    pub method: Method,
    pub priority: Priority,
    pub is_detached: bool,
    pub deadline: Duration,
    pub remaining_retries: u32,
    /// Any failure that is not retryable ends the retries.
    pub obeys_retryable: bool,
    /// A device had seen the outcome when the call started.
    pub follows_save: bool,
    /// The call was made after every fault had healed.
    pub is_final: bool,
    /// A load run has requested the identity before.
    pub is_repeat: bool,
}

impl Call {
    /// Returns a call from a random device, with default options and without retries.
    pub fn new(test_request_index: usize) -> Self {
        Self {
            test_request_index,
            device: None,
            method: Method::Call,
            priority: Priority::Normal,
            is_detached: false,
            deadline: LONG_DEADLINE,
            remaining_retries: 0,
            obeys_retryable: false,
            follows_save: false,
            is_final: false,
            is_repeat: false,
        }
    }
}

/// What has happened to the executions of one identity.
#[derive(Default)]
pub struct ExecutionHistory {
    /// The executions that count towards the limit of two.
    pub execution_ids: Vec<u64>,
    pub worker_crash_count: usize,
    /// When the latest of those crashes occurred.
    pub last_worker_crash_us: Option<u64>,
    /// A worker has refused the request, or has reported a transient error.
    pub was_refused: bool,
    /// Each reset or deletion allows two more attempts.
    pub reset_count: usize,
    pub has_cancellation: bool,
    /// No execution may start before this time, unless a node has failed.
    pub retry_time: Time,
}

/// What has happened to the cancellations of one identity.
#[derive(Default)]
pub struct Cancellations {
    /// Those that have been sent, without those whose reply excludes an effect.
    pub effective_count: usize,
    /// One has had a reply that leaves its effect open.
    pub is_in_doubt: bool,
    /// The latest reply that was `cancelled` or not retryable.
    pub final_reply: Option<FinalReply>,
    pub killed_run_count: usize,
    /// The replies that found no work. Each still cancels the calls that were on their way.
    pub absent_replies: Vec<FinalReply>,
    /// The replies of the calls that have failed with `cancelled`.
    pub cancelled_calls: Vec<FinalReply>,
    /// The next reply to one, whatever it is, is followed by a `submit`.
    pub precedes_submit: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct FinalReply {
    pub device: HostId,
    pub code: ErrorCode,
    pub sent_us: u64,
    pub received_us: u64,
}

/// An operator's request to delete one identity's outcome. A change of leader may lose it.
pub struct DeletionRequest {
    pub selector: Selector,
    pub map_version: u64,
    /// The executions whose outcomes devices had seen before the request.
    pub deleted_execution_ids: Vec<u64>,
}
