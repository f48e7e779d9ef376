//! Answers a `submit` once its job has been admitted, and two replicas have synced its record.

use std::time::Duration;

use nearfield_replication::{FailureReason, JobDescription, JobInputs, JobRecord, Storage};
use nearfield_wire::link::{LinkMessage, RequestState};
use nearfield_wire::{Attachments, ErrorCode, Identity, InterestFlags, Key, Outbox, Time};

use super::Executor;
use super::admission::Preparation;
use crate::job::{Job, Phase, RunnableJob, UploadStep};
use crate::peer_message::{JobQuery, QueryKind, QueryResult, Rejection};
use crate::queries::QueryContinuation;
use crate::reply::{Refusal, Reply};
use crate::submissions::{Submit, Submitters};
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
            } else if !is_pending {
                (self.submissions).abort_acceptance(*key, &mut self.engine, out);
            }
            is_pending
        });
        self.unanswered_submit_keys = keys;
        while let Some((key, submitters, rejection)) = self.submissions.acceptances.poll_rejection()
        {
            (self.submissions).release_reservations(key, &mut self.engine, out);
            self.answer_listed_submitters(now, key, &submitters, &rejection.into(), out);
        }
    }

    fn answer_listed_submitters(
        &mut self,
        now: Time,
        key: Key,
        submitters: &Submitters,
        reply: &Reply,
        out: &mut impl Outbox,
    ) {
        let is_selected = |waiter: &Waiter| submitters.contains(&(waiter.face, waiter.token));
        self.answer_selected_submitters(now, key, is_selected, reply, out);
    }

    /// A job that no submit has stored leaves its queue, unless it has another caller.
    fn answer_selected_submitters(
        &mut self,
        now: Time,
        key: Key,
        is_selected: impl Fn(&Waiter) -> bool,
        reply: &Reply,
        out: &mut impl Outbox,
    ) {
        let Some(is_accepted) = self.jobs.find_job(key).map(|job| job.generation.is_some()) else {
            return;
        };
        self.answer_waiters(now, key, is_selected, reply, out);
        self.handle_options_change(now, key, out);
        if !is_accepted {
            self.drop_submitted_job(now, key, out);
        }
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
        self.answer_selected_submitters(now, key, is_selected, reply, out);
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
            let query = JobQuery::new(identity, QueryKind::Lookup, Default::default());
            self.query_replicas(now, QueryContinuation::Submit(key, now), query, out);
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
        if self.submissions.acceptances.is_busy(key)
            || !is_admitted(self.jobs.get_job(key))
            || self.is_blocked(now, key)
            || !self.check_outcome(now, key, out)
        {
            return Ok(());
        }
        let id = self.jobs.allocate_id();
        let job = self.jobs.get_job(key);
        let Some(RunnableJob { inputs, .. }) = job.phase.get_work() else {
            return self.upload_for_submitter(now, key, out);
        };
        let identity = job.identity.as_ref();
        if !inputs.has_valid_blobs() {
            let message = "an attached blob does not match its SHA-256";
            return Err(Reply::new_failure(ErrorCode::MissingBlob, message));
        } else if !self.catalog.is_published(identity) || self.catalog.has_retired_callee(identity)
        {
            // Replicas end a job whose versions a map from `map_version` on does not publish.
            return Err(Rejection::Unpublished.into());
        }
        let submitters = (job.waiters.iter_calls())
            .filter(|waiter| waiter.is_submitter() && waiter.has_arrived_by(job.unsaved_at));
        let lineage = job
            .waiters
            .compute_lineage(inputs.are_private(&job.waiters));
        let contents = JobInputs(inputs.list_contents(identity));
        let description = JobDescription {
            priority: lineage.priority,
            caller: lineage.caller,
            is_shared: (submitters.clone()).any(|waiter| {
                waiter.caller != lineage.caller || waiter.flags.contains(InterestFlags::SHARED)
            }),
            depth: lineage.depth,
            traceparent: lineage.traceparent,
            map_version: self.engine.get_map_version(),
            has_private_inputs: lineage.has_private_inputs,
            byte_count: contents.count_bytes(),
        };
        let submit = Submit {
            identity: job.identity.clone(),
            id,
            description,
            inputs: contents,
            submitters: submitters
                .map(|waiter| (waiter.face, waiter.token))
                .collect(),
        };
        (self.submissions).start_acceptance(now, submit, &mut self.engine, out);
        Ok(())
    }

    /// The update of a submit has ended with `record`.
    pub(super) fn finish_acceptance(
        &mut self,
        now: Time,
        identity: Identity,
        record: Result<Option<JobRecord>, FailureReason>,
        out: &mut impl Outbox,
    ) {
        let key = identity.compute_key();
        let (submitters, deferred) = self.submissions.acceptances.finish_store(key);
        self.answer_stored_submitters(now, identity.clone(), submitters, record.clone(), out);
        for waiter in deferred {
            if let Err(reason) = record {
                let reply = Reply::new_failure(ErrorCode::Unavailable, reason.to_string());
                self.answer_waiter(now, identity.as_ref(), waiter, &reply, out);
            } else {
                // The outcome is read again, since only one that outlasts the store ends the job.
                self.unanswered_submit_keys.insert(key);
                let attachments = Attachments::default();
                self.add_waiter(now, (key, identity.as_ref()), waiter, attachments, out);
            }
        }
    }

    fn answer_stored_submitters(
        &mut self,
        now: Time,
        identity: Identity,
        submitters: Submitters,
        record: Result<Option<JobRecord>, FailureReason>,
        out: &mut impl Outbox,
    ) {
        let key = identity.compute_key();
        let reply = match record {
            Ok(Some(record)) if record.get_required_ballot().is_none() => {
                // A job that has ended meanwhile has usually had an outcome.
                let Some(job) = self.jobs.find_job_mut(key) else {
                    return self.start_submitted_job(now, identity, &record, None, true, out);
                };
                job.generation = Some((record.generation, now));
                match job.phase {
                    Phase::Running(_) | Phase::Attached(_) | Phase::Saving => {
                        Reply::Status(RequestState::Running, job.fraction)
                    }
                    _ => Reply::Status(RequestState::Queued, None),
                }
            }
            Ok(record) => {
                let ballot = record.and_then(|record| record.get_required_ballot());
                let ballot = ballot.expect("an update stores a record");
                (self.submissions).release_reservations(key, &mut self.engine, out);
                if let Some(job) = self.jobs.find_job_mut(key) {
                    // The ended job may have left an outcome, or a cancellation's fence.
                    job.unsaved_at = None;
                    for (face, token) in &submitters {
                        LinkMessage::CheckWaiter(*token).send(*face, out);
                    }
                    (self.submissions.acceptances).await_confirmation(now, key, ballot, submitters);
                }
                return;
            }
            Err(FailureReason::DiskFull) => Refusal::ReplicaDiskFull.into(),
            Err(reason) => Reply::new_failure(ErrorCode::Unavailable, reason.to_string()),
        };
        self.answer_listed_submitters(now, key, &submitters, &reply, out);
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
