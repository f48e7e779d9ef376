//! The transitions of a job's register.

use std::sync::Arc;

use bytes::Bytes;
use nearfield_membership::NodeId;
use nearfield_wire::Identity;

use super::{JobBody, JobDescription, JobInputs, JobRecord, JobState, RemovalHorizon};
use crate::Ballot;
use crate::limits::MAX_INLINE_BYTES;
use crate::operation::LocatedOutcome;
use crate::outcome::{Body, OutcomeRecord, OutcomeTimes, SegmentedBody};
use crate::rule::Rule;

#[derive(Clone, Debug, PartialEq)]
pub enum JobRequest {
    Read,
    /// Also transfers the inputs of a pending job to this node's memory.
    Load,
    /// The inputs are those of [`JobUpdate::Submit`], and otherwise empty.
    Update(JobUpdate, JobInputs),
}

/// A conditional change. A coordinator may apply it again after a lost acknowledgement, and
/// arbitrarily late, so each names the generation that it expects. The resulting record shows
/// whether it has taken effect: a submit leaves it pending and unlocked, and an end does not.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum JobUpdate {
    /// Joins a pending job, or else creates one. It changes an ended or a locked record only if
    /// `confirmed_ballot` is [the required one](JobRecord::get_required_ballot).
    Submit {
        id: u64,
        description: JobDescription,
        confirmed_ballot: Option<Ballot>,
    },
    /// Ends `generation`, which the caller has read before it began to read or save the outcome.
    /// Without `error`, it also clears the error with which that generation has ended.
    Finish {
        generation: Ballot,
        error: Option<String>,
    },
    /// Begins a cancel: no submit that is in flight can change the record afterwards. It ends nothing,
    /// so it may precede the canceller's confirmation, and needs no release.
    Lock,
    /// Ends `generation`, which the caller's `Lock` has returned. Without a pending job it still stores
    /// a new generation, which no earlier submit can replace, and records that calls were cancelled.
    Cancel { generation: Ballot },
}

/// The state of one coordinator's [`JobRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct JobOperation {
    pub update: Option<JobUpdate>,
    pub loads_inputs: bool,
    /// Merges those of the replies to its prepares.
    pub horizon: RemovalHorizon,
    times: OutcomeTimes,
    /// The origin of a segmented body is [`Ballot::ZERO`] until it is first proposed. Later rounds
    /// keep it, so that replicas continue their downloads.
    inputs: Body,
}

impl JobOperation {
    /// Also returns the parts of the content that replicas may fetch from this node.
    pub fn new(request: JobRequest, times: OutcomeTimes) -> (Self, Vec<Bytes>) {
        let loads_inputs = request == JobRequest::Load;
        let (update, parts) = match request {
            JobRequest::Update(update, inputs) => (Some(update), inputs.encode()),
            JobRequest::Read | JobRequest::Load => (None, Vec::new()),
        };
        let operation = Self {
            update,
            loads_inputs,
            horizon: RemovalHorizon::default(),
            times,
            inputs: Body::from_parts(Ballot::ZERO, &parts),
        };
        (operation, parts)
    }

    pub fn get_segmented_inputs(&self) -> Option<SegmentedBody> {
        self.inputs.get_segmented_body()
    }

    /// Returns the record to store under `ballot`, whose prepare has found `highest`.
    pub fn propose_record(
        &mut self,
        ballot: Ballot,
        identity: &Identity,
        local: NodeId,
        highest: Option<LocatedOutcome>,
    ) -> LocatedOutcome {
        let previous = highest.as_ref().map(|outcome| &*outcome.record);
        let mut record = self.apply_update(ballot, identity, previous);
        record.header.ballot = ballot;
        let source = match highest {
            Some(outcome) if outcome.record.is_pending_job() => outcome.source,
            _ => local,
        };
        LocatedOutcome {
            record: Arc::new(record),
            source,
        }
    }

    fn apply_update(
        &mut self,
        ballot: Ballot,
        identity: &Identity,
        previous: Option<&OutcomeRecord>,
    ) -> OutcomeRecord {
        let job = previous.and_then(OutcomeRecord::get_job);
        let (generation, is_pending) = (
            job.map(|job| job.generation),
            job.is_some_and(JobRecord::is_pending),
        );
        let is_expected = |expected: Ballot| {
            Some(expected) == generation || !Rule::EndOnlyNamedGeneration.is_enforced()
        };
        let required_ballot = job.and_then(JobRecord::get_required_ballot);
        let end_job = |generation, state| {
            let id = job.map_or(0, |job| job.id);
            let job = JobRecord {
                generation,
                id,
                state,
                lock: None,
                calls_cancelled_at: job.and_then(|job| job.calls_cancelled_at),
            };
            OutcomeRecord::new_ended_job(ballot, self.times, identity, job)
        };
        // A record replaces the promise of an unfinished submit, which can then no longer take effect.
        let mut record = (previous.cloned()).unwrap_or_else(|| end_job(ballot, JobState::Finished));
        let Body::Job(body) = &mut record.body else {
            return record;
        };
        if is_pending {
            body.horizon.get_or_insert(self.horizon);
        }
        match (&self.update, &mut body.job.state) {
            (
                Some(JobUpdate::Submit {
                    confirmed_ballot, ..
                }),
                _,
            ) if required_ballot.is_some_and(|required| Some(required) != *confirmed_ballot)
                && (is_pending || Rule::SubmitNamesEndedGeneration.is_enforced()) => {}
            (Some(JobUpdate::Submit { description, .. }), JobState::Pending(pending)) => {
                pending.merge(description);
                body.job.lock = None;
                (body.horizon, body.imported_renewals) = (Some(self.horizon), None);
                if Rule::SubmitRenewsGeneration.is_enforced() {
                    body.job.generation = ballot;
                }
            }
            (
                Some(JobUpdate::Submit {
                    id, description, ..
                }),
                _,
            ) => {
                if let Body::Segmented(inputs) = &mut self.inputs
                    && inputs.origin == Ballot::ZERO
                {
                    inputs.origin = ballot;
                }
                let body = JobBody {
                    job: JobRecord {
                        generation: ballot,
                        id: *id,
                        state: JobState::Pending(description.clone()),
                        lock: None,
                        calls_cancelled_at: None,
                    },
                    inputs: self.inputs.clone(),
                    horizon: Some(self.horizon),
                    imported_renewals: None,
                };
                return OutcomeRecord::new_job(ballot, self.times, identity, body);
            }
            (Some(JobUpdate::Finish { generation, error }), state) if is_expected(*generation) => {
                match (state, error) {
                    (JobState::Pending(_), Some(message)) => {
                        let message = &message[..message.floor_char_boundary(MAX_INLINE_BYTES)];
                        return end_job(*generation, JobState::Failed(message.into()));
                    }
                    (JobState::Pending(_) | JobState::Failed(_), None) => {
                        return end_job(*generation, JobState::Finished);
                    }
                    _ => {}
                }
            }
            (Some(JobUpdate::Cancel { .. }), _) if !is_pending => {
                body.job.generation = ballot;
                body.job.calls_cancelled_at = Some(self.times.saved_at.unwrap_or(0));
            }
            (Some(JobUpdate::Lock), _) if !is_pending => body.job.generation = ballot,
            (Some(JobUpdate::Lock), _) => body.job.lock = Some(ballot),
            (Some(JobUpdate::Cancel { generation }), _) if is_expected(*generation) => {
                return end_job(ballot, JobState::Cancelled);
            }
            _ => {}
        }
        record
    }
}
