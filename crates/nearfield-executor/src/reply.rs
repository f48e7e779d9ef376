//! What a waiter can be told.

use std::time::Duration;

use bytes::Bytes;
use nearfield_replication::Notice;
use nearfield_wire::link::{CallCutoff, RequestState};
use nearfield_wire::{BlobReference, ErrorCode, Failure};

#[derive(Debug)]
pub(crate) enum Reply {
    /// Bytes that two replicas have synced.
    Result(Bytes),
    /// The same, for a result that routers pull in segments.
    LargeResult(BlobReference, Bytes),
    Failure(Failure),
    /// Answers a lookup, a cancellation or a submission.
    Status(RequestState, Option<f32>),
}

impl Reply {
    pub fn new_failure(code: ErrorCode, message: impl Into<String>) -> Self {
        Self::Failure(Failure::new(code, message))
    }

    /// Returns whether every later call gets the same reply, until an operator intervenes.
    pub fn is_permanent(&self) -> bool {
        match self {
            Self::Failure(failure) => matches!(
                failure.code,
                ErrorCode::FunctionError | ErrorCode::AttemptsExhausted
            ),
            Self::Status(..) => false,
            _ => true,
        }
    }

    /// Without `cancelled_caller`, the cancellation applies to every caller.
    pub fn new_cancelled(cancelled_caller: Option<u64>, call_cutoff: Option<CallCutoff>) -> Self {
        Self::Failure(Failure {
            cancelled_caller,
            call_cutoff: call_cutoff.map(Box::new),
            ..Failure::new(ErrorCode::Cancelled, "the request was cancelled")
        })
    }
}

impl From<Notice> for Reply {
    fn from(notice: Notice) -> Self {
        match notice {
            // With `retry_after_ms`, no router tries another node.
            Notice::TransientError {
                message,
                retry_after,
            } => Self::Failure(Failure {
                retry_after_ms: Some(convert_to_millis(retry_after)),
                ..Failure::new(ErrorCode::Unavailable, message)
            }),
        }
    }
}

/// Why a node does not accept a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("every execution slot for the function is in use")]
    NoSlot { retry_after: Duration },
    #[error("the request would wait too long for a worker to finish before its deadline")]
    TooLate { retry_after: Duration },
    #[error("compute.max_pending_identities requests are pending")]
    TooManyJobs,
    #[error("too many lookups and cancellations are pending")]
    TooManyQueries,
    #[error("no result is saved, and the edge router is limiting new work during an overload")]
    Shed,
    #[error("other requests hold all of compute.input_memory_bytes")]
    NoInputMemory,
    #[error(
        "submitted jobs hold this device's share of compute.submission_memory_bytes, or of the free disk space"
    )]
    NoSubmissionMemory,
    #[error("other results hold all of compute.result_memory_bytes")]
    NoResultMemory,
    #[error("the compute node is draining")]
    Draining,
    #[error("the compute node cannot renew its lease")]
    LeaseLow,
    #[error("disk full: the compute node has no space for new results")]
    DiskFull,
    #[error("disk full: the request's replicas have no space for new results")]
    ReplicaDiskFull,
    #[error("disk full: the compute node has no space for the program's blobs")]
    BlobDiskFull,
}

impl Refusal {
    pub fn to_failure(self) -> Failure {
        let retry_after_ms = match self {
            Self::NoSlot { retry_after } | Self::TooLate { retry_after } => {
                convert_to_millis(retry_after)
            }
            Self::DiskFull | Self::ReplicaDiskFull | Self::BlobDiskFull => 5000,
            // The node is cut off rather than loaded, so the caller should try another edge router.
            Self::LeaseLow => return Failure::new(ErrorCode::Unavailable, self.to_string()),
            _ => 100,
        };
        Failure::new_busy(self.to_string(), retry_after_ms)
    }
}

impl From<Refusal> for Reply {
    fn from(refusal: Refusal) -> Self {
        Self::Failure(refusal.to_failure())
    }
}

/// Rounds up, so that a retry is never early.
fn convert_to_millis(duration: Duration) -> u32 {
    u32::try_from(duration.as_micros().div_ceil(1000)).unwrap_or(u32::MAX)
}
