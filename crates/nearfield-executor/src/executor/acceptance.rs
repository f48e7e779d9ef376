//! Answers a `submit` once its job has been admitted, and two replicas have synced a copy of it.

use std::time::Duration;

use nearfield_membership::QUORUM;
use nearfield_replication::Storage;
use nearfield_wire::link::RequestState;
use nearfield_wire::{ErrorCode, Key, Outbox, Time};

use super::Executor;
use super::admission::Preparation;
use crate::job::{Job, Phase, UploadStep, Work};
use crate::queries::{Purpose, QueryKind, QueryResult};
use crate::reply::{Refusal, Reply};
use crate::submission_message::Description;
use crate::submissions::{
    Submission, connect_to_recipients, find_handover, list_replica_faces, select_handover_quorum,
};
use crate::waiters::Waiter;

/// How long a job waits for an outcome that a replica has reported, before it asks again.
const OUTCOME_QUERY_INTERVAL: Duration = Duration::from_millis(500);

impl<S: Storage> Executor<S> {
    pub(super) fn answer_submitters(&mut self, now: Time, out: &mut impl Outbox) {
        let mut keys = std::mem::take(&mut self.unanswered_submit_keys);
        keys.retain(|key| {
            let is_pending =
                (self.jobs.find_job(*key)).is_some_and(|job| job.waiters.has_submitter());
            if is_pending && let Err(reply) = self.advance_acceptance(now, *key, out) {
                let unsaved_at = self.jobs.get_job(*key).unsaved_at;
                self.answer_submitters_until(now, *key, unsaved_at, &reply, out);
            }
            is_pending
        });
        self.unanswered_submit_keys = keys;
    }

    fn answer_submitters_until(
        &mut self,
        now: Time,
        key: Key,
        time: Option<Time>,
        reply: &Reply,
        out: &mut impl Outbox,
    ) {
        let is_selected = |waiter: &Waiter| waiter.is_submitter() && waiter.has_arrived_by(time);
        self.answer_waiters(now, key, is_selected, reply, out);
    }

    /// Asks the replicas for an outcome if a call has arrived since they last had none. Returns
    /// whether some submitter arrived before that.
    fn check_outcome(&mut self, now: Time, key: Key, out: &mut impl Outbox) -> bool {
        if self.is_executing(now, key) {
            self.jobs.get_job_mut(key).record_unsaved(now);
        }
        let job = self.jobs.get_job_mut(key);
        if job.was_found_unsaved() {
            return true;
        } else if matches!(job.phase, Phase::Queued(_)) {
            if !job.is_looking_up {
                self.start_lookup(now, key);
            }
        } else if job.next_outcome_query <= now {
            job.next_outcome_query = now + OUTCOME_QUERY_INTERVAL;
            let identity = &self.jobs.get_job(key).identity;
            let query = self.create_query(identity, QueryKind::Lookup, Default::default());
            self.query_replicas(now, Purpose::Submit(key, now), query, out);
        }
        let job = self.jobs.get_job(key);
        let mut calls = job.waiters.iter_calls();
        calls.any(|waiter| waiter.is_submitter() && waiter.has_arrived_by(job.unsaved_at))
    }

    pub(super) fn finish_outcome_query(
        &mut self,
        now: Time,
        key: Key,
        sent_at: Time,
        result: &QueryResult,
        out: &mut impl Outbox,
    ) {
        let is_unsaved = self.is_proven_unsaved(key, result);
        let Some(job) = self.jobs.find_job_mut(key) else {
            return;
        };
        if is_unsaved {
            job.record_unsaved(sent_at);
            job.next_outcome_query = now;
        } else if result.has_outcome {
            self.fetch_outcome(now, key, out);
        } else {
            let message = "fewer than two replicas of the request have answered";
            let reply = Reply::new_failure(ErrorCode::Unavailable, message);
            self.answer_submitters_until(now, key, Some(sent_at), &reply, out);
        }
    }

    fn advance_acceptance(
        &mut self,
        now: Time,
        key: Key,
        out: &mut impl Outbox,
    ) -> Result<(), Reply> {
        if !is_admitted(self.jobs.get_job(key))
            || self.is_blocked(now, key)
            || !self.check_outcome(now, key, out)
        {
            return Ok(());
        }
        let job = self.jobs.get_job(key);
        let id = self
            .submissions
            .find_complete(key)
            .map(|submission| submission.id);
        let is_renewal = id.is_some();
        let id = match (id, job.phase.get_work()) {
            (Some(id), _) => id,
            (None, Some(_)) => self.create_submission(now, key)?,
            (None, None) => return self.upload_for_submitter(now, key, out),
        };
        let (job, faces) = (
            self.jobs.get_job(key),
            list_replica_faces(&self.engine, key),
        );
        let epoch = self.cancellations.get_epoch(key);
        let submission = self
            .submissions
            .find_submission(id)
            .expect("the copy exists");
        let (mut earliest_arrival, mut is_shared) = (Time::MAX, false);
        let mut priority = submission.description.priority;
        for waiter in job
            .waiters
            .iter_calls()
            .filter(|waiter| waiter.is_submitter())
        {
            is_shared |= waiter.caller != submission.description.caller;
            earliest_arrival = earliest_arrival.min(waiter.received_at);
            priority = priority.max(waiter.priority);
        }
        let becomes_shared = is_shared && !submission.is_shared;
        if becomes_shared {
            self.submissions.mark_shared(id);
        }
        self.submissions.raise_priority(id, priority);
        let submission = (self.submissions.find_submission(id)).expect("the copy exists");
        // Earlier acknowledgements may predate a cancellation or an outcome that this node has missed.
        let must_announce = becomes_shared || submission.renewal_sent_at < earliest_arrival;
        if must_announce && is_renewal {
            let renewals = (submission.renewals).create_next(now, self.jobs.get_process_id());
            self.submissions.merge_renewals(now, id, &renewals);
        }
        let submission = (self.submissions.find_submission(id)).expect("the copy exists");
        if must_announce {
            submission.renewal_sent_at = submission.compute_announcement_time(now);
            let faces = connect_to_recipients(&mut self.engine, key, out);
            submission.send_announcements(now, &faces, (true, epoch), &self.engine, out);
        }
        let required_count = QUORUM - usize::from(self.engine.is_replica(key));
        // The receivers of a handover may have reported that they have every job.
        let next_quorum = find_handover(&self.engine, key)
            .map(|next| select_handover_quorum(&self.engine, next))
            .filter(|(_, required_count)| *required_count > 0);
        let (mut availability, mut has_quorum) = (Ok(()), true);
        let renewal_sent_at = submission.renewal_sent_at;
        for (faces, count) in [(faces, required_count)].into_iter().chain(next_quorum) {
            availability =
                availability.and(submission.check_replicas(now, &faces, count, renewal_sent_at));
            has_quorum &= submission.has_quorum(&faces, count);
        }

        if !has_quorum {
            return availability;
        }

        let reply = match job.phase {
            Phase::Running(_) | Phase::Attached(_) => {
                Reply::Status(RequestState::Running, job.fraction)
            }
            _ => Reply::Status(RequestState::Queued, None),
        };
        submission.is_unaccepted = false;
        let accepted_until = job.unsaved_at.min(Some(renewal_sent_at));
        self.answer_submitters_until(now, key, accepted_until, &reply, out);

        // The remaining submitters need another renewal.
        match self.jobs.get_job(key).waiters.has_submitter() {
            true => self.advance_acceptance(now, key, out),
            false => Ok(()),
        }
    }

    fn create_submission(&mut self, now: Time, key: Key) -> Result<u64, Reply> {
        let id = self.jobs.allocate_id();
        let job = self.jobs.get_job(key);
        let Work { inputs, .. } = job.phase.get_work().expect("the job has its inputs");
        if !inputs.has_valid_blobs() {
            let message = "an attached blob does not match its SHA-256";
            return Err(Reply::new_failure(ErrorCode::MissingBlob, message));
        }
        let (digests, contents): (_, Vec<_>) = inputs
            .list_contents(job.identity.as_ref())
            .into_iter()
            .unzip();
        let lineage = job
            .waiters
            .compute_lineage(inputs.are_private(&job.waiters));
        let description = Description {
            identity: job.identity.clone(),
            digests,
            byte_count: contents.iter().map(|content| content.len() as u64).sum(),
            priority: lineage.priority,
            caller: lineage.caller,
            depth: lineage.depth,
            traceparent: lineage.traceparent,
            map_version: self.engine.get_map_version(),
            epoch: self.cancellations.get_epoch(key),
            has_private_inputs: lineage.has_private_inputs,
        };
        if self.is_retiring(now, &description.identity) {
            let message = "the version, or one that it calls, is being retired and accepts no job";
            return Err(Reply::new_failure(ErrorCode::Unavailable, message));
        } else if !self.catalog.is_published(job.identity.as_ref())
            || self.catalog.has_retired_callee(job.identity.as_ref())
        {
            // Holders end a job whose versions a map from `map_version` on does not publish.
            let message = "this node's map does not publish the version, or one that it calls";
            return Err(Reply::new_failure(ErrorCode::Unavailable, message));
        } else if !(self.submissions).may_admit_copy(self.engine.get_storage(), &description) {
            return Err(Refusal::NoSubmissionMemory.into());
        }
        let submission =
            (self.submissions).add_copy(Submission::new(now, id, description, contents));
        (submission.is_unaccepted, submission.may_be_accepted) = (true, false);
        Ok(id)
    }

    /// The node that runs the work may crash, so a job that only follows it needs the inputs too.
    fn upload_for_submitter(
        &mut self,
        now: Time,
        key: Key,
        out: &mut impl Outbox,
    ) -> Result<(), Reply> {
        let identity = self.jobs.get_job(key).identity.as_ref();
        let index = self.find_runnable_function(now, identity);
        let index = index.map_err(|error| self.describe_admission_error(identity, error))?;
        self.engine.cancel_operation(now, key);
        self.leave_phase(now, key, out);
        self.engine.leave_upload_election(key, false);
        self.request_inputs(now, key, index, Preparation::LookedUp, out);
        Ok(())
    }
}

/// Returns whether the job will not be refused for lack of capacity.
fn is_admitted(job: &Job) -> bool {
    matches!(
        job.phase,
        Phase::Queued(_)
            | Phase::Attached(_)
            | Phase::Uploading {
                step: UploadStep::AwaitingPeer { failure: None },
                ..
            }
            | Phase::Parked(_)
            | Phase::HandedOff { .. }
            | Phase::Granted { .. }
            | Phase::Deferred(_)
            | Phase::Running(_)
    )
}
