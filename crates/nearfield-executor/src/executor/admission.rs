//! Turns Interests into jobs, and decides whether a job queues, uploads, looks up or is refused.

use nearfield_replication::{Event, Storage};
use nearfield_wire::binding::strip_digests;
use nearfield_wire::limits::MAX_REATTACHED_BYTES;
use nearfield_wire::{
    Attachments, ErrorCode, FaceId, IdentityRef, Interest, InterestFlags, Key, Method, Outbox,
    Time, format_name,
};

use super::Executor;
use super::phases::create_timeout_reply;
use crate::inputs::find_sole_caller;
use crate::job::{Phase, RunnableJob};
use crate::lookup_batches::BatchEntry;
use crate::reply::{Refusal, Reply};
use crate::scheduler::{Admission, SchedulingOptions};
use crate::waiters::Waiter;

/// What has happened to a job before its admission.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Preparation {
    None,
    /// The replicas have neither a saved outcome nor a running holder.
    LookedUp,
    /// The job has also pulled its inputs.
    Uploaded,
    /// The job has been admitted, and the reads of its references have ended.
    Read,
}

impl Preparation {
    pub fn needs_lookup(self) -> bool {
        matches!(self, Self::None | Self::Read)
    }

    fn has_fetched_inputs(self) -> bool {
        matches!(self, Self::Uploaded | Self::Read)
    }
}

/// Why this node cannot run a function, whatever its load.
#[derive(Clone, Copy)]
pub(super) enum AdmissionError {
    NotInstalled,
    StartError { function_index: usize },
    Refusal(Refusal),
}

impl<S: Storage> Executor<S> {
    pub(super) fn handle_interest(
        &mut self,
        now: Time,
        face: FaceId,
        interest: &Interest<'_>,
        is_handoff: bool,
        out: &mut impl Outbox,
    ) {
        let Some((identity, mut waiter)) =
            (interest.get_identity()).zip(Waiter::new(now, face, interest, is_handoff))
        else {
            // No router sends this. Closing the face moves its entries to another node.
            return out.close(face);
        };
        self.replier.counters.requests += 1;
        (self.interest_ages).record_interest(now, interest.options.timestamp_ns, &mut waiter);
        match waiter.method {
            Method::Call | Method::Submit
                if !is_handoff && self.catalog.is_of_other_site(identity) =>
            {
                let reply =
                    Reply::new_failure(ErrorCode::Unavailable, "the request names another site");
                self.answer_waiter(now, identity, waiter, &reply, out)
            }
            Method::Call | Method::Submit => {
                let key = identity.compute_key();
                if waiter.is_submitter() {
                    self.unanswered_submit_keys.insert(key);
                }
                self.add_waiter(
                    now,
                    (key, identity),
                    waiter,
                    interest.options.attachments,
                    out,
                );
                self.check_callers(now, key, out);
            }
            Method::Lookup => self.handle_lookup(now, identity, waiter, out),
            Method::Cancel => self.start_request_query(now, identity.to_identity(), waiter, out),
        }
    }

    /// Adds `waiter` to the job of `identity`, which it creates if necessary.
    pub(super) fn add_waiter(
        &mut self,
        now: Time,
        (key, identity): (Key, IdentityRef<'_>),
        waiter: Waiter,
        attachments: Attachments<'_>,
        out: &mut impl Outbox,
    ) {
        let reply = match self.jobs.find_job(key) {
            Some(job) if job.identity.as_ref() != identity => {
                self.replier.counters.identity_mismatches += 1;
                let message = "another pending identity has the same storage key";
                Reply::new_failure(ErrorCode::Unavailable, message)
            }
            Some(job) => {
                // Two nodes would otherwise wait for each other.
                let has_returned =
                    waiter.is_handoff && matches!(job.phase, Phase::HandedOff { .. });
                let source = waiter.is_call().then_some((waiter.face, waiter.token));
                if matches!(job.phase, Phase::AwaitingBatch) {
                    self.restart_with_lookup(now, key, out);
                }
                self.jobs.add_waiter(key, waiter);
                if has_returned {
                    self.readmit_job(now, key, out);
                } else if let Some((face, token)) = source {
                    self.replier.counters.merged += 1;
                    self.handle_options_change(now, key, out);
                    self.add_input_source(now, key, face, token, out);
                    // Another node may have saved an outcome since the job's last lookup.
                    if let Some(job) = self.jobs.find_job(key)
                        && let Phase::Queued(work) = &job.phase
                        && !job.is_looking_up
                    {
                        self.start_or_defer_lookup(now, key, work.function_index);
                    }
                }
                return;
            }
            None if self.jobs.is_full() => Refusal::TooManyJobs.into(),
            None => {
                let is_call = waiter.is_call() && !waiter.is_shed();
                let is_shed = waiter.is_call() && waiter.is_shed();
                (self.jobs).insert_job(now, key, identity.to_identity());
                self.jobs.add_waiter(key, waiter);
                self.schedule_sweep(now);
                if is_call {
                    self.register_job(now, key, out);
                } else if is_shed
                    && (self.lookup_batches).add_job(
                        key,
                        self.jobs.get_job(key).id,
                        &mut self.engine,
                    )
                {
                    return self.set_phase(key, Phase::AwaitingBatch);
                }
                let work = is_call.then(|| self.assemble_work(key, attachments));
                return self.admit_job(now, key, work.flatten(), Preparation::None, out);
            }
        };
        self.answer_waiter(now, identity, waiter, &reply, out);
    }

    /// Refuses the shed jobs of the batch `id` whose keys `are_absent`, and looks up the others.
    pub(super) fn finish_lookup_batch(
        &mut self,
        now: Time,
        id: u64,
        are_absent: &[bool],
        out: &mut impl Outbox,
    ) {
        let batch = self.lookup_batches.take_batch(id);
        for (index, BatchEntry { key, job_id, .. }) in batch.into_iter().enumerate() {
            let is_waiting = (self.jobs.find_job(key))
                .is_some_and(|job| job.id == job_id && matches!(job.phase, Phase::AwaitingBatch));
            if is_waiting && are_absent.get(index) == Some(&true) {
                self.handle_engine_event(now, Event::NotFound { key }, out);
            } else if is_waiting {
                self.restart_with_lookup(now, key, out);
            }
        }
    }

    pub(super) fn assemble_work(
        &mut self,
        key: Key,
        attachments: Attachments<'_>,
    ) -> Option<Box<RunnableJob>> {
        let job = self.jobs.get_job(key);
        let (identity, referenced) = (job.identity.as_ref(), job.referenced.as_deref());
        let index = self.catalog.find_installed(identity)?;
        // A reference is checked even if the cache has its bytes from an upload.
        let are_references_valid = match referenced {
            Some(results) => results.failure.is_none(),
            None => job.waiters.find_references().is_none(),
        };
        let blob_fields = &self.catalog.get_installed(index).blobs;
        let is_private = job.waiters.has_had_private_inputs();
        let owner = (!attachments.is_empty() && !is_private)
            .then(|| find_sole_caller(&job.waiters))
            .flatten();
        let mut attached = attachments.retain_inputs();
        // Later requests bring only small inputs along again.
        if let Some(owner) = owner.filter(|_| attachments.count_bytes() > MAX_REATTACHED_BYTES) {
            self.inputs.cache_valid_blobs(owner, &mut attached);
        }
        let inputs = are_references_valid
            .then(|| {
                (self.inputs).assemble_inputs(
                    identity,
                    &job.waiters,
                    blob_fields,
                    &mut attached,
                    referenced,
                )
            })
            .flatten();
        if let Some(owner) = owner.filter(|_| inputs.is_none()) {
            self.inputs.cache_valid_blobs(owner, &mut attached);
        }
        let mut inputs = inputs?;
        inputs.is_private |= is_private;
        Some(RunnableJob::new(index, inputs))
    }

    /// Ends a job's operation and phase, without a run and without an attempt, and admits it again.
    pub(super) fn readmit_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        self.engine.cancel_operation(now, key);
        let work = self.leave_phase(now, key, out).into_work();
        self.admit_job(now, key, work, Preparation::None, out);
    }

    /// Starts the next phase of a job that has neither a phase nor an operation. A job with a
    /// queue position has been admitted before, and regains it.
    pub(super) fn admit_job(
        &mut self,
        now: Time,
        key: Key,
        mut work: Option<Box<RunnableJob>>,
        preparation: Preparation,
        out: &mut impl Outbox,
    ) {
        let job = self.jobs.get_job(key);
        let needs_lookup = preparation.needs_lookup() || !job.was_found_unsaved();
        let was_admitted = work
            .as_ref()
            .is_some_and(|work| work.queue_position.is_some());
        let options = job.waiters.compute_options();
        if !was_admitted && !job.waiters.has_call() {
            let needs_lookup = needs_lookup && !job.waiters.is_empty();
            return self.refuse_job(now, key, None, create_timeout_reply(), needs_lookup, out);
        }
        if !was_admitted && job.waiters.are_all_calls(Waiter::is_shed) {
            return self.refuse_job(now, key, work, Refusal::Shed.into(), needs_lookup, out);
        }
        let index = match self.find_function_for_work(now, key, work.as_deref()) {
            Ok(index) => index,
            Err(error) => {
                let reply = self.describe_admission_error(job.identity.as_ref(), error);
                let is_final = matches!(
                    error,
                    AdmissionError::NotInstalled | AdmissionError::Refusal(Refusal::Draining)
                );
                if is_final || needs_lookup {
                    return self.refuse_job(now, key, work, reply, needs_lookup, out);
                }
                self.set_phase(key, Phase::LookingUp(work));
                return self.fail_or_park_job(now, key, reply, out);
            }
        };
        if job.waiters.has_only_delayed_calls() {
            if needs_lookup {
                return self.enter_lookup_phase(now, key, work);
            }
            self.engine.leave_upload_election(key, false);
            self.set_phase(key, Phase::Suspended(work));
            return self.check_callers(now, key, out);
        }
        // A change of a version's settings gives it a new index, and so a new queue.
        if let Some(work) = work.as_mut().filter(|work| work.function_index != index) {
            (work.function_index, work.queue_position) = (index, None);
        }
        if let Some(work) = work.take_if(|work| work.queue_position.is_some()) {
            return self.enqueue_job(now, key, work);
        } else if preparation == Preparation::LookedUp && work.is_none() {
            work = self.assemble_work(key, Attachments::default());
        }

        // Workers of other nodes that serve this queue lengthen it like this node's own. A job that
        // this node or a draining one has already accepted needs no space.
        let was_moved = (self.jobs.get_job(key).waiters.iter_calls())
            .any(|waiter| waiter.flags.contains(InterestFlags::ADMITTED));
        let job = self.jobs.get_job(key);
        let is_accepted = job.generation.is_some()
            || job.waiters.has_submitter() && self.submissions.table.is_pending(key, &self.engine);
        let remote_count =
            match was_admitted || was_moved || is_accepted || preparation.has_fetched_inputs() {
                true => usize::MAX,
                false => self.work_stealer.get_donor(index).handoff_count,
            };
        if preparation == Preparation::None && !job.waiters.has_handoff() {
            self.scaler.record_arrival(now, index);
        }
        let admission = self.decide_admission(now, index, &options, remote_count);
        let job = self.jobs.get_job(key);
        let is_table_full = self.jobs.is_full_for_queueing();
        let lacks_submission_memory = !was_admitted
            && !is_accepted
            && preparation != Preparation::Uploaded
            && job.waiters.are_all_calls(Waiter::is_submitter)
            && !(self.submissions.table).has_capacity(options.flow.caller, 0, &self.engine);
        let refusal = match admission {
            _ if lacks_submission_memory => Some(Refusal::NoSubmissionMemory),
            Admission::Immediate => None,
            Admission::Imminent | Admission::Queued => {
                (is_table_full && !preparation.has_fetched_inputs()).then_some(Refusal::TooManyJobs)
            }
            Admission::QueueFull { retry_after } => Some(Refusal::NoSlot { retry_after }),
            Admission::TooLate { retry_after } => Some(Refusal::TooLate { retry_after }),
        };
        match (refusal, work) {
            (Some(Refusal::NoSlot { .. } | Refusal::TooLate { .. }), work)
                if !needs_lookup && self.may_overflow(now, key, index) =>
            {
                self.start_overflow(now, key, index, work)
            }
            (Some(refusal), work) => {
                self.refuse_job(now, key, work, refusal.into(), needs_lookup, out)
            }
            (None, Some(mut work)) => {
                work.exempted_at = (admission != Admission::Queued).then_some(now);
                self.enqueue_job(now, key, work);
                // A claim finds a saved outcome too, so only a job that must wait looks it up.
                if needs_lookup && self.scheduler.select_job_to_claim(now) != Some(key) {
                    self.start_or_defer_lookup(now, key, index);
                }
            }
            (None, None) => self.request_inputs(now, key, index, preparation, out),
        }
    }

    /// Like [`Scheduler::decide_admission`](crate::scheduler::Scheduler::decide_admission), which
    /// counts only ready workers. A job may also wait for those that its function can still get, but
    /// such jobs leave half of the input memory to other functions.
    fn decide_admission(
        &mut self,
        now: Time,
        index: usize,
        options: &SchedulingOptions,
        remote_count: usize,
    ) -> Admission {
        let config = self.catalog.get_installed(index);
        let admission =
            (self.scheduler).decide_admission(now, index, config, options, remote_count);
        if let Admission::TooLate { .. } | Admission::QueueFull { .. } = admission {
            if self.scaler.can_extend_queue(now, index, &self.scheduler)
                && !self.inputs.is_half_full()
            {
                return Admission::Queued;
            }
            self.scaler.record_miss(index);
        }
        admission
    }

    /// A saved outcome needs neither a worker nor an upload, so a lookup precedes the refusal.
    pub(super) fn refuse_job(
        &mut self,
        now: Time,
        key: Key,
        work: Option<Box<RunnableJob>>,
        reply: Reply,
        needs_lookup: bool,
        out: &mut impl Outbox,
    ) {
        if !needs_lookup {
            self.finish_job(now, key, reply, out);
        } else {
            self.enter_lookup_phase(now, key, work);
        }
    }

    pub(super) fn find_runnable_function(
        &self,
        now: Time,
        identity: IdentityRef<'_>,
    ) -> Result<usize, AdmissionError> {
        let function_index =
            (self.catalog.find_installed(identity)).ok_or(AdmissionError::NotInstalled)?;
        if self.catalog.get_start_error(function_index).is_some() {
            return Err(AdmissionError::StartError { function_index });
        }
        let error = self.find_refusal(now).map(AdmissionError::Refusal);
        error.map_or(Ok(function_index), Err)
    }

    /// Like `find_runnable_function`, but a node that a version has left still runs the `work` that it has
    /// admitted. Another node could refuse that, and a detached request has no caller to repeat it. A submitted
    /// job moves, since its replicas find another node.
    pub(super) fn find_function_for_work(
        &self,
        now: Time,
        key: Key,
        work: Option<&RunnableJob>,
    ) -> Result<usize, AdmissionError> {
        let identity = self.jobs.get_job(key).identity.as_ref();
        match (self.find_runnable_function(now, identity), work) {
            (Err(AdmissionError::NotInstalled), Some(work))
                if work.queue_position.is_some()
                    && self.jobs.get_job(key).generation.is_none()
                    && self.catalog.can_run_admitted_work(work.function_index) =>
            {
                let error = self.find_refusal(now).map(AdmissionError::Refusal);
                error.map_or(Ok(work.function_index), Err)
            }
            (result, _) => result,
        }
    }

    pub(super) fn can_claim(&self, now: Time) -> bool {
        self.load.reaches_replicas && self.find_refusal(now).is_none()
    }

    /// Returns why this node makes no claim at present, whatever its load.
    pub(super) fn find_refusal(&self, now: Time) -> Option<Refusal> {
        if self.announcer.is_draining() {
            Some(Refusal::Draining)
        } else if now >= self.claim_deadline {
            Some(Refusal::LeaseLow)
        } else if self.engine.get_storage().get_free_bytes() == 0 {
            Some(Refusal::DiskFull)
        } else {
            None
        }
    }

    pub(super) fn describe_admission_error(
        &self,
        identity: IdentityRef<'_>,
        error: AdmissionError,
    ) -> Reply {
        match error {
            AdmissionError::NotInstalled => {
                let message = format!(
                    "{} does not run version {} of {}",
                    self.replier.node_name,
                    strip_digests(&String::from_utf8_lossy(identity.version)),
                    format_name(identity.function)
                );
                Reply::new_failure(ErrorCode::UnknownFunction, message)
            }
            AdmissionError::StartError { function_index } => {
                let message = self.catalog.get_start_error(function_index);
                Reply::new_failure(ErrorCode::Unavailable, message.unwrap_or_default())
            }
            AdmissionError::Refusal(refusal) => refusal.into(),
        }
    }
}
