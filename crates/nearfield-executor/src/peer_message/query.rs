//! The queries and answers that compute nodes exchange.

use std::time::Duration;

use nearfield_membership::Incarnation;
use nearfield_wire::link::{RequestState, subtract_drift};
use nearfield_wire::{Identity, Key, Time};
use serde::{Deserialize, Serialize};

use crate::job_directory::compute_directory_key;

/// Marks the work of an identity that was requested before a cancellation as cancelled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fence {
    /// Exceeds that of every earlier cancellation of the identity.
    pub epoch: u64,
    /// The only device whose work is cancelled, or `None` if the token may cancel any.
    pub caller: Option<u64>,
}

/// A job, and the time on its node's clock at which a cancellation has locked it. Each node also
/// names itself with an identifier that no job has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LockedJob {
    pub id: u64,
    pub locked_at_ns: u64,
}

/// Among [`Cancellation::jobs`], marks a cancellation that has found no work. Release 0.7.0 ignores it.
const NO_WORK_JOB_ID: u64 = u64::MAX;

/// One cancellation. Its first round determines the epoch and the jobs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cancellation {
    pub id: u64,
    /// It concerns the child of a cancelled parent. Any caller refuses it, and it fails no call.
    pub is_for_orphan: bool,
    pub fence: Fence,
    pub jobs: Vec<LockedJob>,
}

impl Cancellation {
    pub fn new(id: u64, caller: u64, is_privileged: bool) -> Self {
        let caller = (!is_privileged).then_some(caller);
        Self {
            id,
            fence: Fence { epoch: 0, caller },
            ..Self::default()
        }
    }

    pub fn is_privileged(&self) -> bool {
        self.fence.caller.is_none()
    }

    /// Moves the cutoffs on by `duration`, which has passed since the last lock and before the
    /// canceller's confirmation. An earlier call's own confirmation may then take that much longer.
    pub fn postpone_locks(&mut self, duration: Duration) {
        for job in &mut self.jobs {
            job.locked_at_ns += subtract_drift(duration).as_nanos() as u64;
        }
    }

    pub fn record_absent_work(&mut self) {
        self.jobs.push(LockedJob {
            id: NO_WORK_JOB_ID,
            locked_at_ns: 0,
        });
    }

    pub fn may_have_found_work(&self) -> bool {
        self.find_lock_time(NO_WORK_JOB_ID).is_none()
    }

    pub fn find_lock_time(&self, job_id: u64) -> Option<Time> {
        let jobs = self.jobs.iter().filter(|job| job.id == job_id);
        jobs.map(|job| Time::from_nanos(job.locked_at_ns)).max()
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum QueryKind {
    Lookup,
    Prepare,
    /// Also renews the cancellation's locks.
    Stop,
    Commit,
    /// Releases the locks of a cancellation that does not commit.
    Abort,
    /// Asks for the cutoff of a fence, on a clock that shows `sent_at_ns`.
    Cutoff {
        sent_at_ns: u64,
    },
}

impl QueryKind {
    /// Returns whether a drained node without a link counts as having no job. It starts no run, and
    /// a cancellation needs the answer of every holder of a grant anyway.
    pub fn ignores_drained_nodes(self) -> bool {
        matches!(self, Self::Prepare | Self::Stop)
    }
}

/// One node's answer. The greatest of all nodes' answers is the reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) enum Answer {
    #[default]
    Absent,
    /// Stands for the nodes that are unreachable, or have not answered in time.
    Silent,
    Queued,
    /// As the answer to `Stop`: the worker has not exited yet, so the coordinator asks again.
    Running {
        fraction: Option<f32>,
    },
    /// Other devices have requested the queued work too.
    Shared,
    Cancelled,
    /// The work runs. As the answer to `Stop`: the caller lacks the right, or it has batch mates.
    Started,
    /// The outcome is being saved.
    Finished,
    /// Answers only [`QueryKind::Cutoff`].
    Cutoff {
        time_ns: u64,
    },
}

impl Answer {
    pub fn from_state(state: Option<RequestState>, fraction: Option<f32>) -> Self {
        match state {
            None => Self::Absent,
            Some(RequestState::Queued) => Self::Queued,
            Some(RequestState::Running) => Self::Running { fraction },
            Some(RequestState::Cancelled) => Self::Cancelled,
        }
    }
}

/// The answers of one or more nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct QueryResult {
    pub answer: Answer,
    pub jobs: Vec<LockedJob>,
    /// That of the latest cancellation.
    pub epoch: u64,
    pub answered_nodes: Vec<Incarnation>,
    /// The live and dead nodes that have a grant from one of `answered_nodes`. In a lookup: the
    /// node that has itself answered that it has a valid claim and no outcome yet.
    pub claim_holders: Vec<Incarnation>,
    /// Some answer was [`Answer::Silent`].
    pub has_silent_node: bool,
    /// Some node has a caller of an orphan.
    pub has_caller: bool,
    /// Some disk has an outcome.
    pub has_outcome: bool,
    /// The state and the version of pending work that differs only in its version. A cancellation
    /// omits the work that it has prepared, and gets [`Answer::Absent`] for other devices' work.
    pub other_version: Option<(Answer, Vec<u8>)>,
}

impl QueryResult {
    /// Makes `cancellation` end the work that the answers have named.
    pub fn complete_cancellation(&self, cancellation: &mut Cancellation) {
        cancellation.fence.epoch = self.epoch + 1;
        cancellation.jobs.clone_from(&self.jobs);
    }

    pub fn merge(&mut self, other: Self) {
        self.jobs.extend(other.jobs);
        self.epoch = self.epoch.max(other.epoch);
        self.answered_nodes.extend(other.answered_nodes);
        self.claim_holders.extend(other.claim_holders);
        self.has_silent_node |= other.has_silent_node;
        self.has_caller |= other.has_caller;
        self.has_outcome |= other.has_outcome;
        if other.answer > self.answer {
            self.answer = other.answer;
        }
        if other.other_version > self.other_version {
            self.other_version = other.other_version;
        }
    }
}

impl From<Answer> for QueryResult {
    fn from(answer: Answer) -> Self {
        Self {
            answer,
            has_silent_node: answer == Answer::Silent,
            ..Self::default()
        }
    }
}

/// A query about one identity.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct JobQuery {
    pub key: Key,
    pub directory_key: Key,
    pub kind: QueryKind,
    pub includes_other_versions: bool,
    /// Unused in a lookup.
    pub cancellation: Cancellation,
    /// The receiver also asks the nodes that have registered a job with it.
    pub includes_directory: bool,
}

impl JobQuery {
    pub fn new(identity: &Identity, kind: QueryKind, cancellation: Cancellation) -> Self {
        Self {
            key: identity.compute_key(),
            directory_key: compute_directory_key(identity.as_ref()),
            kind,
            includes_other_versions: false,
            cancellation,
            includes_directory: true,
        }
    }
}
