//! The state of one pending identity.

use std::time::Duration;

use nearfield_replication::Ballot;
use nearfield_wire::link::RequestState;
use nearfield_wire::{FaceId, Failure, Identity, Source, Stage, StageTimes, Time};

use crate::inputs::{BlobFetch, Inputs, ReferencedResults};
use crate::peer_message::Cancellation;
use crate::queries::Requester;
use crate::scheduler::{QueuePosition, RunId};
use crate::waiters::Waiters;

/// Covers a released grant, and the delay of a rerun.
const EXEMPTION_PERIOD: Duration = Duration::from_millis(500);

/// Everything that a job needs to run on this node.
#[derive(Debug)]
pub(crate) struct RunnableJob {
    pub function_index: usize,
    pub inputs: Inputs,
    /// The job's position in its queue, once it has been admitted.
    pub queue_position: Option<QueuePosition>,
    /// The rerun gate has delayed the job once, and does not again.
    pub was_deferred: bool,
    /// When the job was admitted as one that starts now, or crashed.
    pub exempted_at: Option<Time>,
}

impl RunnableJob {
    pub fn new(function_index: usize, inputs: Inputs) -> Box<Self> {
        Box::new(Self {
            function_index,
            inputs,
            queue_position: None,
            was_deferred: false,
            exempted_at: None,
        })
    }

    /// Work that can start now starts whatever its deadline, because callers submit long work with
    /// a short one and return.
    pub fn is_exempt_from_deadline(&self, now: Time) -> bool {
        self.exempted_at
            .is_some_and(|time| now - time < EXEMPTION_PERIOD)
    }

    pub fn get_queue_position(&self) -> &QueuePosition {
        self.queue_position
            .as_ref()
            .expect("the job has been queued")
    }
}

#[derive(Debug)]
pub(crate) enum Phase {
    /// Between two phases, within one event.
    Changing,
    /// Asks the replicas for a saved outcome or a holder.
    LookingUp(Option<Box<RunnableJob>>),
    /// Has only a shed call, and shares its lookup with other such jobs. It has no operation.
    AwaitingBatch,
    /// Follows an execution on another node.
    Attached(Option<Box<RunnableJob>>),
    /// Reads the results that its references name. It has no operation.
    Reading {
        function_index: usize,
    },
    Uploading {
        function_index: usize,
        step: UploadStep,
    },
    /// Waits until a worker is about to be free. A lookup may be in progress.
    Queued(Box<RunnableJob>),
    /// Cannot be admitted, and waits a moment for another node's offer.
    Overflowing {
        function_index: usize,
        work: Option<Box<RunnableJob>>,
    },
    /// Has left its queue and keeps its queue position: its callers have left and may retry, or it is
    /// detached and waits for a fault to pass.
    Parked(Box<RunnableJob>),
    /// Is blocked by a cancellation. It has left its queue, and keeps its queue position.
    Suspended(Option<Box<RunnableJob>>),
    /// Is blocked, and its operation is the settlement or the lookup of a cancellation.
    Settling {
        work: Option<Box<RunnableJob>>,
        is_lookup: bool,
    },
    /// Has been forwarded to an idle node, as an Interest with `token`.
    HandedOff {
        work: Box<RunnableJob>,
        face: FaceId,
        token: u64,
    },
    Claiming(Box<RunnableJob>),
    /// Holds the claim, and waits for a worker.
    Granted {
        work: Box<RunnableJob>,
        attempt: u8,
    },
    /// Has released the claim of a last attempt, and claims again when the rerun gate allows it.
    Deferred(Box<RunnableJob>),
    Running(Box<Running>),
    /// Waits until two replicas have recorded that the worker died during `attempt`.
    Crashed {
        work: Box<RunnableJob>,
        attempt: u8,
        message: String,
    },
    /// Waits until two replicas have synced the outcome.
    Saving,
    /// Waits for the SHA-256 of a large saved result, under which routers will pull it.
    Hashing {
        /// A deletion has arrived since the result was read.
        may_be_deleted: bool,
    },
    /// Clears a saved failure for an operator.
    Resetting,
}

/// How far a job is from having the inputs that did not come with its Interest. A `failure` says
/// why its waiters could not supply them, and is their reply unless another node's can.
#[derive(Debug)]
pub(crate) enum UploadStep {
    /// A lookup is in progress, which also tells this node of the others that need the inputs.
    Electing {
        failure: Option<Failure>,
    },
    /// Another node pulls the inputs.
    AwaitingPeer {
        failure: Option<Failure>,
    },
    FetchingParams,
    /// A task lists the blobs that the parameters name.
    Parsing(Box<Inputs>),
    FetchingBlobs(Box<BlobFetch>),
}

impl UploadStep {
    pub fn take_failure(&mut self) -> Option<Failure> {
        match self {
            Self::Electing { failure } | Self::AwaitingPeer { failure } => failure.take(),
            _ => None,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Running {
    /// Kept for a rerun.
    pub work: Box<RunnableJob>,
    pub attempt: u8,
    pub execution_id: u64,
    pub run_id: RunId,
    /// The replicas may have a checkpoint of this execution.
    pub has_checkpoint: bool,
    /// That of the latest cancellation that this node knew when the execution started.
    pub epoch: u64,
    /// Those that have asked to stop the execution.
    pub cancellations: Vec<Cancellation>,
    /// Their queries that wait for its end.
    pub cancellers: Vec<Requester>,
}

impl Phase {
    pub fn into_work(self) -> Option<Box<RunnableJob>> {
        match self {
            Self::LookingUp(work)
            | Self::Attached(work)
            | Self::Suspended(work)
            | Self::Settling { work, .. }
            | Self::Overflowing { work, .. } => work,
            Self::Queued(work)
            | Self::Parked(work)
            | Self::HandedOff { work, .. }
            | Self::Claiming(work)
            | Self::Granted { work, .. }
            | Self::Crashed { work, .. }
            | Self::Deferred(work) => Some(work),
            Self::Running(running) => Some(running.work),
            Self::Changing
            | Self::AwaitingBatch
            | Self::Reading { .. }
            | Self::Uploading { .. }
            | Self::Saving
            | Self::Hashing { .. }
            | Self::Resetting => None,
        }
    }

    pub fn get_work(&self) -> Option<&RunnableJob> {
        match self {
            Self::LookingUp(work)
            | Self::Attached(work)
            | Self::Suspended(work)
            | Self::Settling { work, .. }
            | Self::Overflowing { work, .. } => work.as_deref(),
            Self::Queued(work)
            | Self::Parked(work)
            | Self::HandedOff { work, .. }
            | Self::Claiming(work)
            | Self::Granted { work, .. }
            | Self::Crashed { work, .. }
            | Self::Deferred(work) => Some(work),
            Self::Running(running) => Some(&running.work),
            _ => None,
        }
    }

    pub fn get_function_index(&self) -> Option<usize> {
        match self {
            Self::Reading { function_index }
            | Self::Uploading { function_index, .. }
            | Self::Overflowing { function_index, .. } => Some(*function_index),
            _ => Some(self.get_work()?.function_index),
        }
    }

    /// Returns whether the job is on its way to a run on this node, and can be stopped at once.
    pub fn is_waiting(&self) -> bool {
        match self {
            Self::Suspended(..) | Self::Settling { .. } => false,
            Self::Attached(_) => true,
            _ => matches!(
                self.get_stage(),
                Some(Stage::Upload | Stage::Queue | Stage::Claim)
            ),
        }
    }

    pub fn is_handed_to(&self, peer_face: FaceId) -> bool {
        matches!(self, Self::HandedOff { face, .. } if *face == peer_face)
    }

    fn get_stage(&self) -> Option<Stage> {
        Some(match self {
            Self::Changing | Self::Resetting => return None,
            Self::Reading { .. } | Self::Uploading { .. } => Stage::Upload,
            Self::Queued(_)
            | Self::Overflowing { .. }
            | Self::Parked(_)
            | Self::Suspended(..)
            | Self::Settling { .. }
            | Self::Granted { .. }
            | Self::Deferred(_) => Stage::Queue,
            Self::LookingUp(_) | Self::AwaitingBatch | Self::Claiming(_) => Stage::Claim,
            Self::Running(_) | Self::Attached(_) | Self::HandedOff { .. } => Stage::Run,
            Self::Saving | Self::Crashed { .. } | Self::Hashing { .. } => Stage::Store,
        })
    }
}

#[derive(Debug)]
pub(crate) struct Job {
    /// Distinguishes the job from earlier and later ones of its identity, on any node.
    pub id: u64,
    pub identity: Identity,
    pub waiters: Waiters,
    pub referenced: Option<Box<ReferencedResults>>,
    pub phase: Phase,
    pub phase_started_at: Time,
    pub stage_times: StageTimes,
    /// Where the outcome will have come from, as far as is known.
    pub source: Source,
    /// The node that ran the function after a handoff.
    pub remote_executor: Option<Box<str>>,
    /// As [`nearfield_wire::Trace::age_seconds`], once the job has its result.
    pub result_age_seconds: Option<u32>,
    /// A lookup has started, and has not yet found nothing.
    pub is_looking_up: bool,
    /// The job has left its first lookup to a sweep, and that lookup has not ended.
    pub has_deferred_lookup: bool,
    /// When the latest lookup, claim, save or crash report started.
    pub operation_started_at: Time,
    /// The latest time at which the identity is known to have had no saved outcome. Another node
    /// may save one at any time, so this says nothing to a waiter that has arrived since.
    pub unsaved_at: Option<Time>,
    /// When the job may next query the replicas for an outcome, on behalf of a submitter.
    pub next_outcome_query: Time,
    /// The generation of the submitted job that this one serves, and when this node found it pending.
    pub generation: Option<(Ballot, Time)>,
    /// The function whose worker has run the job, until the node has killed its workers.
    pub run_function_index: Option<usize>,
    /// Names the current claim.
    pub claim_id: u64,
    /// The job does not stem from a delayed copy of a call that was cancelled.
    pub has_confirmed_caller: bool,
    /// When the routers were last asked for that confirmation.
    pub callers_checked_at: Time,
    /// Until when the job is cancelled if its callers leave, because a parent has been cancelled.
    pub orphan_deadline: Time,
    /// Until when the job may be in overflow, once it has been.
    pub overflow_deadline: Option<Time>,
    /// When to tell the replicas of the job, unless this node is one.
    pub next_registration: Time,
    /// When the work last advanced. Receiving an Interest is no advance: otherwise a failover to
    /// this node would restart the waiters' progress timeout.
    pub advanced_at: Option<Time>,
    pub fraction: Option<f32>,
}

impl Job {
    pub fn new(now: Time, id: u64, identity: Identity) -> Self {
        Self {
            id,
            next_registration: now,
            identity,
            waiters: Waiters::default(),
            referenced: None,
            phase: Phase::Changing,
            phase_started_at: now,
            stage_times: StageTimes::default(),
            source: Source::Stored,
            remote_executor: None,
            result_age_seconds: None,
            is_looking_up: false,
            has_deferred_lookup: false,
            operation_started_at: now,
            unsaved_at: None,
            next_outcome_query: now,
            generation: None,
            run_function_index: None,
            claim_id: 0,
            has_confirmed_caller: false,
            callers_checked_at: now,
            orphan_deadline: Time::ZERO,
            overflow_deadline: None,
            advanced_at: None,
            fraction: None,
        }
    }

    /// Ends the current phase, and charges its duration to its stage.
    pub fn take_phase(&mut self, now: Time) -> Phase {
        if let Some(stage) = self.phase.get_stage() {
            (self.stage_times).add_duration(stage, now - self.phase_started_at);
        }
        self.phase_started_at = now;
        std::mem::replace(&mut self.phase, Phase::Changing)
    }

    /// Returns what a lookup is told, or `None` if this node does not know of any work.
    pub fn get_request_state(&self) -> Option<RequestState> {
        match (&self.phase, self.phase.get_stage()?) {
            (Phase::LookingUp(_) | Phase::AwaitingBatch | Phase::Hashing { .. }, _) => None,
            // The job may only be waiting for a silent replica.
            (Phase::Attached(_), _) => self.advanced_at.map(|_| RequestState::Running),
            // The job may wait on the receiver too, which a query also asks.
            (Phase::HandedOff { .. }, _) => Some(RequestState::Queued),
            (_, Stage::Upload | Stage::Queue | Stage::Claim) => Some(RequestState::Queued),
            (_, Stage::Run | Stage::Store) => Some(RequestState::Running),
        }
    }

    /// Returns whether no outcome was saved when the latest call arrived.
    pub fn was_found_unsaved(&self) -> bool {
        let mut calls = self.waiters.iter_calls();
        calls.all(|waiter| waiter.has_arrived_by(self.unsaved_at))
    }

    pub fn record_unsaved(&mut self, time: Time) {
        self.unsaved_at = self.unsaved_at.max(Some(time));
    }

    pub fn end_lookup(&mut self) {
        (self.is_looking_up, self.has_deferred_lookup) = (false, false);
    }

    pub fn record_advance(&mut self, time: Time, fraction: Option<f32>) {
        self.advanced_at = self.advanced_at.max(Some(time));
        self.fraction = fraction.or(self.fraction);
    }
}
