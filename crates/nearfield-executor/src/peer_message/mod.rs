//! Messages between the executors of two compute nodes, on [`Channel::Executor`].
//!
//! They affect only where and when a job claims. Losing one never affects who runs.

mod checkpoint;
mod pool_report;
mod query;
mod submission;

use std::time::Duration;

use nearfield_membership::ConfigurationNumber;
use nearfield_wire::binding::strip_callees;
use nearfield_wire::{Channel, FaceId, FunctionName, IdentityRef, Key, Outbox, Sha256Digest};
use serde::{Deserialize, Serialize};

pub(crate) use self::checkpoint::{CheckpointHeader, CheckpointSegment};
pub(crate) use self::pool_report::PoolReport;
pub(crate) use self::query::{
    Answer, Cancellation, Fence, JobQuery, LockedJob, QueryKind, QueryResult,
};
pub(crate) use self::submission::{Rejection, SubmissionMessage};

/// A function's qualified version. Its index differs between nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VersionName<'a> {
    function: &'a [u8],
    version: &'a [u8],
}

impl<'a> VersionName<'a> {
    pub fn new(function: &'a FunctionName, qualified_version: &'a str) -> Self {
        Self {
            function: function.as_bytes(),
            version: qualified_version.as_bytes(),
        }
    }

    pub fn from_identity(identity: IdentityRef<'a>) -> Self {
        Self {
            function: identity.function,
            version: strip_callees(identity.version),
        }
    }

    pub fn to_identity(self) -> IdentityRef<'a> {
        IdentityRef {
            function: self.function,
            version: self.version,
            params: &[],
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage<'a> {
    /// The sender has jobs to move, and expects one [`Self::Offer`] when the receiver has capacity.
    Backlog {
        #[serde(borrow)]
        name: VersionName<'a>,
        has_jobs: bool,
    },
    /// The sender agrees to run up to `job_count` jobs.
    Offer {
        #[serde(borrow)]
        name: VersionName<'a>,
        job_count: u32,
        /// What a claim and a store take on the sender.
        overhead: Duration,
    },
    /// The sender's first measurement of a slow function.
    Runtime {
        #[serde(borrow)]
        name: VersionName<'a>,
        runtime: Duration,
    },
    JobQuery {
        id: u64,
        query: JobQuery,
    },
    JobAnswer {
        id: u64,
        query_result: QueryResult,
    },
    /// The sender is no replica of the identity, and has a job of it.
    Registration {
        key: Key,
        directory_key: Key,
    },
    /// The latest cancellation of an identity of which the receiver has a job.
    Fence(Key, Cancellation),
    Submission(SubmissionMessage),
    /// Asks for a report of all packages.
    PackageQuery,
    /// The sender has synced these packages, or no longer keeps them.
    PackageReport {
        digests: Vec<Sha256Digest>,
        is_stored: bool,
    },
    /// Asks a replica which keys it has no record of, each in the given configuration.
    BatchedLookup {
        id: u64,
        keys: Vec<(Key, ConfigurationNumber)>,
    },
    BatchedAnswer {
        id: u64,
        are_absent: Vec<bool>,
    },
    /// The sender is a replica of a submitted job that it cannot run. A node that can run it answers at once
    /// with an [`Self::Offer`] of no jobs, and is then assigned the job.
    HolderQuery {
        #[serde(borrow)]
        name: VersionName<'a>,
    },
    /// A call has restarted the work, and may precede the fence's cutoff by this much.
    CutoffMargin(Key, Fence, Duration),
    /// The sender has the last attempt of a long job beside another.
    RerunQuery {
        #[serde(borrow)]
        name: VersionName<'a>,
        key: Key,
    },
    /// With `is_offer`, the sender has a free slot and no such attempt.
    RerunAnswer {
        key: Key,
        is_offer: bool,
    },
    /// Begins a survey of a function's demand and workers. The answer repeats the sender's `index`.
    PoolQuery {
        #[serde(borrow)]
        name: VersionName<'a>,
        index: usize,
    },
    /// Has no `report` if the sender does not serve the version.
    PoolAnswer {
        index: usize,
        report: Option<PoolReport>,
    },
    /// Ends a survey. The receiver should have at least `worker_count` workers.
    PoolPlan {
        #[serde(borrow)]
        name: VersionName<'a>,
        worker_count: u32,
        /// Some node is starting a worker, or could.
        can_grow: bool,
    },
    Checkpoint(CheckpointSegment),
    /// No rerun will need the identity's checkpoint.
    DiscardCheckpoint(Key),
}

impl PeerMessage<'_> {
    pub fn send(&self, face: FaceId, out: &mut impl Outbox) {
        out.send_message(face, Channel::Executor, self);
    }
}
