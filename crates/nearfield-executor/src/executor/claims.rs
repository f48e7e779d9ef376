//! Starts claims and resets, and continues jobs with the events of the claims engine.

use nearfield_membership::function::FunctionClass;
use nearfield_replication::{Event, FailureReason, MAX_ATTEMPTS, Outcome, Rule, Storage};
use nearfield_wire::binding::get_binding;
use nearfield_wire::{ErrorCode, Failure, Identity, Key, Outbox, Source, Time};

use super::Executor;
use super::admission::Preparation;
use super::phases::create_timeout_reply;
use crate::Action;
use crate::job::{Phase, RunnableJob};
use crate::reply::{Refusal, Reply};
use crate::scheduler::GrantDeadline;
use crate::submissions::Continuation;

impl<S: Storage> Executor<S> {
    /// Starts to clear the saved failure or the exhaustion of `identity`, and its job's error; [`Action::FinishReset`]
    /// follows. Returns false, and does nothing, while the identity is pending on this node.
    pub fn start_reset(&mut self, now: Time, identity: &Identity) -> bool {
        let key = identity.compute_key();
        if self.jobs.find_job(key).is_some() || !self.engine.start_reset(now, key, identity.clone())
        {
            return false;
        }
        self.jobs.insert_job(now, key, identity.clone());
        self.set_phase(key, Phase::Resetting);
        self.schedule_sweep(now);
        true
    }

    /// Claims for the queued job that the scheduler has selected, unless it should no longer run.
    pub(super) fn start_claim(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        if !self.revalidate_queued_job(now, key, out) {
            return;
        }
        self.engine.cancel_operation(now, key);
        self.jobs.get_job_mut(key).end_lookup();
        let work = self.take_work(now, key, out);
        if work.was_deferred && self.must_await_other_rerun(now, key, work.function_index) {
            self.jobs.get_job_mut(key).record_advance(now, None);
            self.rerun_gate.postpone_rerun(now, key);
            return self.set_phase(key, Phase::Deferred(work));
        }
        let is_long = self.catalog.get_installed(work.function_index).class == FunctionClass::Long;
        self.scheduler
            .begin_claim(work.function_index, work.get_queue_position());
        self.set_phase(key, Phase::Claiming(work));
        let claim_id = self.jobs.allocate_id();
        let job = self.jobs.get_job_mut(key);
        (job.operation_started_at, job.claim_id) = (now, claim_id);
        let identity = job.identity.clone();
        let wait_duration = job.waiters.compute_wait_duration(now);
        // A detached call has no deadline, so the replicas' count may have expired before this rerun.
        let attempt = match self.rerun_gate.has_worker_crash(key) {
            true => MAX_ATTEMPTS,
            false => 1,
        };
        let has_started =
            (self.engine).start_attempt(now, key, identity, attempt, is_long, wait_duration);
        assert!(has_started, "a job has one operation at a time");
    }

    pub(super) fn handle_engine_event(&mut self, now: Time, event: Event, out: &mut impl Outbox) {
        if let Some(key) = event.get_key()
            && let Phase::Settling { is_lookup, .. } = self.jobs.get_job(key).phase
        {
            return self.finish_settlement(now, key, is_lookup, &event, out);
        } else if let Event::NotFound { key } = event {
            self.jobs.get_job_mut(key).end_lookup();
        }
        if let Event::NotFound { key } | Event::Granted { key, .. } = event {
            let job = self.jobs.get_job_mut(key);
            job.record_unsaved(job.operation_started_at);
            self.resume_lookups(now, key, out);
        }
        match event {
            Event::Step(step) => self.steps.push(step),
            Event::Upload(key, event) => self.handle_upload_event(now, key, event, out),
            Event::Read(id, event) => self.handle_read_event(now, id, event, out),
            Event::Job(event) => self.handle_job_event(now, event, out),
            // A cancel that this read misses finds the grant.
            Event::Granted { key, attempt }
                if self.jobs.get_job(key).waiters.is_only_submitted(now)
                    && Rule::ReadJobAfterGrant.is_enforced() =>
            {
                let job = self.jobs.get_job(key);
                let (identity, claim_id) = (job.identity.clone(), job.claim_id);
                if let Phase::Claiming(work) = &job.phase {
                    (self.scheduler).hold_slot(
                        now,
                        work.function_index,
                        key,
                        work.get_queue_position(),
                    );
                }
                let continuation = Continuation::Grant { claim_id, attempt };
                (self.submissions.register).start_read(
                    now,
                    identity,
                    continuation,
                    &mut self.engine,
                );
            }
            Event::Granted { key, attempt } => self.handle_grant(now, key, attempt, out),
            Event::Attached { key } => self.attach_job(now, key, out),
            Event::Progress { key, fraction } => {
                self.jobs.get_job_mut(key).record_advance(now, fraction);
                // Such progress is the download of a saved result, which answers the lookups.
                if !matches!(self.jobs.get_job(key).phase, Phase::LookingUp(_)) {
                    self.answer_lookups_with_progress(now, key, out);
                }
            }
            Event::NotFound { key } => match &self.jobs.get_job(key).phase {
                Phase::Queued(_) => {}
                Phase::Crashed {
                    attempt: MAX_ATTEMPTS..,
                    message,
                    ..
                } => {
                    let message =
                        format!("{}; the last crash: {message}", FailureReason::Exhausted);
                    let reply = Reply::new_failure(ErrorCode::AttemptsExhausted, message);
                    self.finish_job(now, key, reply, out);
                }
                Phase::Uploading { .. } => self.acquire_inputs(now, key, out),
                phase => {
                    if matches!(phase, Phase::Crashed { .. }) {
                        self.rerun_gate.record_worker_crash(key);
                    }
                    self.continue_lookups(now, key, out);
                    let work = self.leave_phase(now, key, out).into_work();
                    self.jobs.get_job_mut(key).source = Source::Stored;
                    self.admit_job(now, key, work, Preparation::LookedUp, out);
                }
            },
            Event::Saved {
                key,
                outcome,
                sha256,
                age_seconds,
            } => {
                self.jobs.get_job_mut(key).result_age_seconds = age_seconds;
                if self.jobs.get_job(key).source == Source::Stored {
                    self.replier.counters.storage_hits += 1;
                }
                match outcome {
                    Outcome::Result(content) => self.deliver_result(now, key, content, sha256, out),
                    Outcome::Error(message) => {
                        let reply = Reply::new_failure(ErrorCode::FunctionError, message);
                        self.finish_job(now, key, reply, out);
                    }
                }
            }
            Event::Failed { key, reason } => self.handle_operation_failure(now, key, reason, out),
            Event::Released { key, notice } => {
                // A submitted job is still queued after a transient error.
                self.query_peers_for_lookups(now, key, out);
                self.finish_job(now, key, notice.into(), out)
            }
            Event::Reset { key, result } => {
                let (identity, register) = (
                    self.jobs.get_job(key).identity.clone(),
                    &mut self.submissions.register,
                );
                register.start_read(now, identity, Continuation::Reset(result), &mut self.engine);
                self.readmit_job(now, key, out);
            }
        }
    }

    fn attach_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let job = self.jobs.get_job(key);
        if matches!(job.phase, Phase::Uploading { .. }) && job.waiters.has_submitter() {
            self.engine.cancel_operation(now, key);
            return self.acquire_inputs(now, key, out);
        }
        self.engine.leave_upload_election(key, false);
        let work = self.leave_phase(now, key, out).into_work();
        self.set_phase(key, Phase::Attached(work));
        self.continue_lookups(now, key, out);
        let job = self.jobs.get_job_mut(key);
        job.source = Source::Merged;
        if job.waiters.has_call() {
            self.replier.counters.merged += 1;
        } else if job.waiters.is_empty() {
            self.abort_job(now, key, create_timeout_reply(), out);
        }
    }

    pub(super) fn handle_grant(&mut self, now: Time, key: Key, attempt: u8, out: &mut impl Outbox) {
        let claim_latency = now - self.jobs.get_job(key).phase_started_at;
        self.scheduler.record_claim_latency(claim_latency);
        self.load.record_claim(now, claim_latency);
        self.jobs.get_job_mut(key).record_advance(now, None);
        let mut work = self.take_work(now, key, out);
        let config = self.catalog.get_installed(work.function_index);
        let (class, is_isolated) = (
            config.class,
            attempt == MAX_ATTEMPTS && config.is_multiplexed(),
        );
        work.was_deferred |= is_isolated;
        if !work.inputs.verify_attached_blobs() {
            self.inputs.cache_attached_blobs(&mut work.inputs);
            self.engine.cancel_operation(now, key);
            self.start_upload(now, key, work.function_index);
        } else if is_isolated && !self.isolated_reruns.admit_rerun(work.function_index, key) {
            self.engine.cancel_operation(now, key);
            self.enqueue_job(now, key, work);
        } else if attempt == MAX_ATTEMPTS && !self.admit_last_attempt(now, key, &work, class) {
            // A crash would charge the attempt to a held claim, even one that has not run.
            self.engine.cancel_operation(now, key);
            let was_deferred = std::mem::replace(&mut work.was_deferred, true);
            self.set_phase(key, Phase::Deferred(work));
            if class == FunctionClass::Long && !was_deferred {
                self.spread_rerun(now, key, out);
            }
        } else {
            let deadline = GrantDeadline {
                time: self.jobs.get_job(key).waiters.get_deadline(),
                is_exempt: work.is_exempt_from_deadline(now - claim_latency),
            };
            let (index, queue_position) = (work.function_index, work.get_queue_position());
            let version = self.jobs.get_job(key).identity.as_ref().version;
            let batch_binding = (attempt <= 1).then(|| get_binding(version));
            (self.scheduler).add_grant(now, index, key, queue_position, deadline, batch_binding);
            if attempt == MAX_ATTEMPTS {
                self.record_last_attempt(key);
            }
            self.set_phase(key, Phase::Granted { work, attempt });
        }
    }

    /// Returns whether the last attempt of `key` may run now. Otherwise the rerun gate has deferred it.
    fn admit_last_attempt(
        &mut self,
        now: Time,
        key: Key,
        work: &RunnableJob,
        class: FunctionClass,
    ) -> bool {
        if self.must_await_other_rerun(now, key, work.function_index) {
            self.rerun_gate.postpone_rerun(now, key);
            return false;
        }
        work.was_deferred || self.rerun_gate.admit_rerun(now, key, class)
    }

    fn handle_operation_failure(
        &mut self,
        now: Time,
        key: Key,
        reason: FailureReason,
        out: &mut impl Outbox,
    ) {
        let create_failure = |code| Failure::new(code, reason.to_string());
        if matches!(self.jobs.get_job(key).phase, Phase::Resetting) {
            let result = Err(create_failure(ErrorCode::Unavailable));
            self.actions.push_back(Action::FinishReset { key, result });
        }
        self.replier.counters.identity_mismatches +=
            u64::from(reason == FailureReason::IdentityMismatch);
        let reply = match reason {
            // The suspended claim has not shown that the identity is new.
            FailureReason::ClaimsSuspended if self.find_refusal(now).is_some() => {
                return self.readmit_job(now, key, out);
            }
            FailureReason::ClaimsSuspended => Refusal::LeaseLow.into(),
            FailureReason::Exhausted => {
                Reply::Failure(create_failure(ErrorCode::AttemptsExhausted))
            }
            FailureReason::DiskFull => Refusal::ReplicaDiskFull.into(),
            FailureReason::Unavailable
            | FailureReason::InDoubt
            | FailureReason::IdentityMismatch => {
                Reply::Failure(create_failure(ErrorCode::Unavailable))
            }
        };
        match reason {
            FailureReason::Unavailable
            | FailureReason::DiskFull
            | FailureReason::ClaimsSuspended => self.fail_or_park_job(now, key, reply, out),
            _ => self.finish_job(now, key, reply, out),
        }
    }
}
