//! The register of a submitted job: a second record of its identity, in the same shard.
//!
//! It is stored like an outcome, so catch-up, reconfiguration and salvage cover it. It is never
//! claimed. Every change is a prepare and a store, and every read takes a quorum. The record of an
//! ended job is permanent, because only it supersedes a pending copy on a disk that was away.

mod evidence;
mod horizon;
mod inputs;
mod update;

use std::collections::BTreeMap;

use bytes::Bytes;
use nearfield_wire::{Identity, IdentityRef, Key, Priority, Traceparent};
use serde::{Deserialize, Serialize};

pub(crate) use self::evidence::JobEvidence;
pub(crate) use self::horizon::RemovalHorizon;
pub use self::inputs::JobInputs;
pub(crate) use self::update::JobOperation;
pub use self::update::{JobRequest, JobUpdate};
use crate::outcome::{Body, OutcomeHeader, OutcomeRecord, OutcomeTimes};
use crate::rule::Rule;
use crate::{Ballot, FailureReason, OutcomeKind};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobRecord {
    /// The ballot of the latest submit or cancel. An update names the generation that it applies to.
    pub generation: Ballot,
    /// A random number that names the job in backups, since ballots repeat after a rollback of the
    /// disks. A submit that joins a pending job keeps it.
    pub id: u64,
    pub state: JobState,
    /// The ballot of the latest [`JobUpdate::Lock`] of a pending job, until a submit names it.
    pub lock: Option<Ballot>,
    /// The value of the age counter at the latest cancel that found no pending job, and so ended only calls.
    pub calls_cancelled_at: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum JobState {
    Pending(JobDescription),
    /// The job has had an outcome, can never run, or was never accepted.
    Finished,
    /// Like `Finished`, with the message of the function's error. It lives as long as a crashed attempt.
    Failed(String),
    Cancelled,
}

/// What a pending job needs besides its identity and its inputs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JobDescription {
    pub priority: Priority,
    pub caller: u64,
    /// Another device than `caller` has submitted it too.
    pub is_shared: bool,
    pub depth: u8,
    pub traceparent: Option<Traceparent>,
    /// That of the accepting node. An older map may lack the job's versions.
    pub map_version: u64,
    pub has_private_inputs: bool,
    /// The total length of the inputs.
    pub byte_count: u64,
}

/// A cancelled job. Backups hold it as JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CancellationRecord {
    pub key: Key,
    /// As [`JobRecord::id`].
    pub id: u64,
    /// A later cancellation has a higher one.
    pub logical_time: u64,
}

/// Each names the key of the job's outcome.
#[derive(Clone, Debug, PartialEq)]
pub enum JobEvent {
    /// The operation on the register has ended with the record that two replicas have synced, or
    /// with `None` if they have none.
    Concluded {
        key: Key,
        result: Result<Option<JobRecord>, FailureReason>,
        /// Those of a pending job, after [`JobRequest::Load`].
        inputs: Option<JobInputs>,
    },
    /// This node's disk has a pending record, which a quorum may have superseded.
    Stored {
        key: Key,
        identity: Identity,
        id: u64,
        description: JobDescription,
    },
    /// This node's disk no longer has one.
    Removed { key: Key },
}

/// The body of an [`OutcomeRecord`] of [`OutcomeKind::Job`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct JobBody {
    pub job: JobRecord,
    /// The encoded [`JobInputs`] of a pending job.
    pub inputs: Body,
    /// That of a pending job's latest submit. An imported job gets one when it is first read.
    pub horizon: Option<RemovalHorizon>,
    /// The version vector of a pending job of release 0.5.0 or 0.6.0, until a submit joins it.
    pub imported_renewals: Option<BTreeMap<u64, u64>>,
}

impl JobRecord {
    pub fn get_description(&self) -> Option<&JobDescription> {
        match &self.state {
            JobState::Pending(description) => Some(description),
            _ => None,
        }
    }

    pub fn is_pending(&self) -> bool {
        self.get_description().is_some()
    }

    /// Returns the ballot that a submit must name to change this record, unless any submit may join it.
    /// A node names it only after its device has confirmed that it still waits.
    pub fn get_required_ballot(&self) -> Option<Ballot> {
        match self.is_pending() {
            true => self.lock.filter(|_| Rule::CancelLocksJob.is_enforced()),
            false => Some(self.generation),
        }
    }
}

impl JobDescription {
    /// Adds the callers and the priority of a further submit.
    pub fn merge(&mut self, other: &Self) {
        self.is_shared |= other.is_shared || other.caller != self.caller;
        self.priority = self.priority.max(other.priority);
        self.map_version = self.map_version.max(other.map_version);
    }

    pub fn is_requested_only_by(&self, caller: u64) -> bool {
        !self.is_shared && self.caller == caller
    }
}

/// Converts the key of an outcome to that of its job's register, and back.
pub(crate) fn convert_job_key(Key(mut bytes): Key) -> Key {
    let (_shard, digest) = bytes.split_at_mut(size_of::<nearfield_wire::Shard>());
    digest.iter_mut().for_each(|byte| *byte = !*byte);
    Key(bytes)
}

impl OutcomeRecord {
    /// Keeps the parameters of `identity` only for a pending job, and for an error, which deletions
    /// and resets select by them.
    pub fn new_job(
        ballot: Ballot,
        times: OutcomeTimes,
        identity: &Identity,
        body: JobBody,
    ) -> Self {
        let has_error = matches!(body.job.state, JobState::Failed(_));
        let identity = match has_error || body.job.is_pending() {
            true => identity.clone(),
            false => IdentityRef {
                params: &[],
                ..identity.as_ref()
            }
            .to_identity(),
        };
        Self {
            header: OutcomeHeader::new(ballot, OutcomeKind::Job, u8::from(has_error), times),
            identity,
            body: Body::Job(Box::new(body)),
        }
    }

    pub fn new_ended_job(
        ballot: Ballot,
        times: OutcomeTimes,
        identity: &Identity,
        job: JobRecord,
    ) -> Self {
        let body = JobBody {
            job,
            inputs: Body::Inline(Bytes::new()),
            horizon: None,
            imported_renewals: None,
        };
        Self::new_job(ballot, times, identity, body)
    }

    pub fn get_job_body(&self) -> Option<&JobBody> {
        match &self.body {
            Body::Job(body) => Some(body),
            _ => None,
        }
    }

    pub fn get_job(&self) -> Option<&JobRecord> {
        Some(&self.get_job_body()?.job)
    }

    pub fn is_pending_job(&self) -> bool {
        self.get_job().is_some_and(JobRecord::is_pending)
    }

    pub fn lacks_removal_horizon(&self) -> bool {
        (self.get_job_body()).is_some_and(|body| body.job.is_pending() && body.horizon.is_none())
    }

    /// Returns whether neither deletions nor retention apply. Of a job, they apply only to its error.
    pub fn is_permanent(&self) -> bool {
        self.header.kind == OutcomeKind::Job && !self.header.is_failure()
    }

    /// Returns what remains of a job's record once its error has expired or been deleted.
    pub fn without_job_error(&self) -> Option<Self> {
        let job = JobRecord {
            state: JobState::Finished,
            ..*self.get_job()?
        };
        let OutcomeHeader { ballot, times, .. } = self.header;
        Some(Self::new_ended_job(ballot, times, &self.identity, job))
    }
}
