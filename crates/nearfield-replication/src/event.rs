//! What the engine reports to the node that embeds it.

use std::time::Duration;

use bytes::Bytes;
use nearfield_membership::Step;
use nearfield_wire::{BlobReference, Key, Priority, Sha256Digest, Time};
use serde::{Deserialize, Serialize};

use crate::{JobEvent, MAX_ATTEMPTS, Outcome};

/// `Saved`, `NotFound`, `Failed`, `Released` and `Reset` end the operation on their key.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The node may run the function. It must then save the outcome, or cancel without running.
    Granted {
        key: Key,
        attempt: u8,
    },
    /// The operation waits for another node: the holder of the claim, or a silent replica. It
    /// continues as a lookup, so it needs no slot.
    Attached {
        key: Key,
    },
    /// The holder has reported progress, or the transfer of a large outcome has advanced.
    Progress {
        key: Key,
        fraction: Option<f32>,
    },
    /// Two replicas have synced `outcome`.
    Saved {
        key: Key,
        outcome: Outcome,
        /// That of the content, if a download has computed it.
        sha256: Option<Sha256Digest>,
        /// As [`nearfield_wire::Trace::age_seconds`].
        age_seconds: Option<u32>,
    },
    /// Nothing is saved and nobody holds the claim.
    NotFound {
        key: Key,
    },
    Failed {
        key: Key,
        reason: FailureReason,
    },
    /// An execution has ended without an outcome.
    Released {
        key: Key,
        notice: Notice,
    },
    Reset {
        key: Key,
        result: ResetResult,
    },
    /// A reconfiguration step to report to the controllers.
    Step(Step),
    /// It belongs to no operation, and may arrive after the node has left the election.
    Upload(Key, UploadEvent),
    /// It belongs to no operation, and may arrive after the read has been cancelled.
    Read(ReadId, ReadEvent),
    /// It is independent of the operation on the job's outcome.
    Job(JobEvent),
}

/// The result under `key`, provided that its content has this SHA-256 and length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId {
    pub key: Key,
    pub content: BlobReference,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReadEvent {
    Advanced,
    /// The content has been verified.
    Finished(Result<Bytes, ReadError>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("it has been deleted, has expired, or was never saved")]
    NotFound,
    #[error("the saved result has another SHA-256 or length than the reference states")]
    Mismatch,
    #[error("fewer than two of its replicas are reachable")]
    Unavailable,
}

/// Why an execution has ended without an outcome, and without using an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// Every claim and lookup ends with this notice until `retry_after` has passed.
    TransientError {
        message: String,
        retry_after: Duration,
    },
}

/// What the other nodes in an upload election have done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadEvent {
    /// Another node's pull advanced at this time.
    Advanced(Time),
    /// Another node has the inputs, and waits for a slot with this priority.
    Queued(Priority),
    /// No node is left to wait for. This node must repeat its lookup before it pulls.
    WaitEnded,
    /// Another node has the inputs, and runs the function.
    Claimed,
}

impl Event {
    /// Returns the key of the operation that the event belongs to.
    pub fn get_key(&self) -> Option<Key> {
        match self {
            Self::Granted { key, .. }
            | Self::Attached { key }
            | Self::Progress { key, .. }
            | Self::Saved { key, .. }
            | Self::NotFound { key }
            | Self::Failed { key, .. }
            | Self::Released { key, .. }
            | Self::Reset { key, .. } => Some(*key),
            Self::Step(_) | Self::Upload(..) | Self::Read(..) | Self::Job(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum FailureReason {
    #[error(
        "{MAX_ATTEMPTS} attempts ended in the crash of a node or a worker; `nearfield reset` allows another"
    )]
    Exhausted,
    #[error("fewer than two replicas of the request's shard are reachable")]
    Unavailable,
    #[error(
        "two lost replicas may have the outcome or an earlier attempt; restore them or run `nearfield node remove --force`"
    )]
    InDoubt,
    #[error("disk full: fewer than two replicas of the request's shard have free space")]
    DiskFull,
    #[error("the node makes no new claims while it drains or its lease is not renewed")]
    ClaimsSuspended,
    #[error("the outcome stored under the request's key belongs to another identity")]
    IdentityMismatch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ResetResult {
    /// A saved failure, or the record of crashed attempts, is cleared.
    Cleared,
    NothingToClear,
    /// The identity has a result, which is never cleared.
    HasResult,
    /// A live node holds the claim.
    Running,
}
