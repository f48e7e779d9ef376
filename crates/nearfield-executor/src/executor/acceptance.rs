//! Answers a `submit` once its job has been admitted, and two replicas have synced a copy of it.

use nearfield_membership::QUORUM;
use nearfield_replication::Storage;
use nearfield_wire::link::RequestState;
use nearfield_wire::{ErrorCode, Key, Outbox, Time};

use super::Executor;
use super::admission::Preparation;
use crate::job::{Job, Phase, UploadStep, Work};
use crate::reply::{Refusal, Reply};
use crate::submission_message::Description;
use crate::submissions::{Submission, list_replica_faces};
use crate::waiters::Waiter;

impl<S: Storage> Executor<S> {
    pub(super) fn answer_submitters(&mut self, now: Time, out: &mut impl Outbox) {
        let mut keys = std::mem::take(&mut self.unanswered_submit_keys);
        keys.retain(|key| {
            let is_pending =
                (self.jobs.find_job(*key)).is_some_and(|job| job.waiters.has_submitter());
            if is_pending && let Err(reply) = self.advance_acceptance(now, *key, out) {
                self.answer_waiters(now, *key, Waiter::is_submitter, &reply, out);
            }
            is_pending
        });
        self.unanswered_submit_keys = keys;
    }

    fn advance_acceptance(
        &mut self,
        now: Time,
        key: Key,
        out: &mut impl Outbox,
    ) -> Result<(), Reply> {
        let job = self.jobs.get_job(key);
        if job.has_deferred_lookup && matches!(job.phase, Phase::Queued(_)) {
            self.start_lookup(now, key);
        }
        let job = self.jobs.get_job(key);
        let id = self
            .submissions
            .find_complete(key)
            .map(|submission| submission.id);
        let id = match (id, job.phase.get_work()) {
            _ if !is_admitted(job) || self.is_blocked(now, key) => return Ok(()),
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
        let (mut latest_arrival, mut is_shared) = (submission.created_at, false);
        for waiter in job
            .waiters
            .iter_calls()
            .filter(|waiter| waiter.is_submitter())
        {
            is_shared |= waiter.caller != submission.description.caller;
            latest_arrival = latest_arrival.max(waiter.received_at);
        }
        if is_shared {
            self.submissions.mark_shared(id);
        }
        let submission = (self.submissions.find_submission(id)).expect("the copy exists");
        // Earlier acknowledgements may predate a cancellation that this node has missed.
        if submission.announced_at < latest_arrival {
            submission.send_announcements(now, &faces, (true, epoch), &self.engine, out);
        }
        let required_count = QUORUM - usize::from(self.engine.is_replica(key));
        let availability = submission.check_replicas(now, &faces, required_count, latest_arrival);

        if let Some(confirmed_at) = submission.find_quorum_time(&faces, required_count) {
            let reply = match job.phase {
                Phase::Running(_) | Phase::Attached(_) => {
                    Reply::Status(RequestState::Running, job.fraction)
                }
                _ => Reply::Status(RequestState::Queued, None),
            };
            let is_accepted =
                |waiter: &Waiter| waiter.is_submitter() && waiter.received_at <= confirmed_at;
            submission.is_unaccepted = false;
            self.answer_waiters(now, key, is_accepted, &reply, out);
        }
        availability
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
        let lineage = job.waiters.compute_lineage(inputs.is_private);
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

/// Returns whether the job has found no saved outcome, and will not be refused for lack of capacity.
fn is_admitted(job: &Job) -> bool {
    match job.phase {
        Phase::Queued(_) => {
            !job.has_deferred_lookup && (!job.is_looking_up || job.advanced_at.is_some())
        }
        Phase::Attached(_)
        | Phase::Uploading {
            step: UploadStep::AwaitingPeer { failure: None },
            ..
        }
        | Phase::Parked(_)
        | Phase::HandedOff { .. }
        | Phase::Granted { .. }
        | Phase::Deferred(_)
        | Phase::Running(_) => true,
        _ => false,
    }
}
