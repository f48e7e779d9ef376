//! Takes a job from its claim through the function's run to a saved outcome.

use std::mem;

use bytes::Bytes;
use nearfield_claims::{Event, FailureReason, MAX_ATTEMPTS, Outcome, Storage};
use nearfield_wire::{ErrorCode, Failure, Identity, Key, Outbox, Time};

use super::admission::Lookup;
use super::replies::{Refusal, Reply};
use super::{Executor, get_job};
use crate::job::{Job, Phase};
use crate::{Action, Execution};

impl<S: Storage> Executor<S> {
    /// The function of execution `id` has advanced.
    pub fn handle_execution_progress(&mut self, now: Time, id: u64, fraction: Option<f32>) {
        if let Some(&key) = self.executions.get(&id) {
            get_job(&mut self.jobs, key).record_advance(now, fraction);
            self.engine.report_progress(key, fraction);
        }
    }

    /// Execution `id` has returned its bytes, or ended with an error, a timeout or a worker crash.
    pub fn handle_execution_finished(
        &mut self,
        now: Time,
        id: u64,
        result: Result<Bytes, String>,
        out: &mut impl Outbox,
    ) {
        let Some(key) = self.executions.remove(&id) else {
            return;
        };
        self.release_resources(key, out);
        let job = get_job(&mut self.jobs, key);
        job.set_phase(now, Phase::Saving);
        job.record_advance(now, None);
        let retention = job
            .function_index
            .and_then(|index| self.catalog.get_installed(index).retention);
        self.engine.save_outcome(
            now,
            key,
            result.map_or_else(Outcome::Error, Outcome::Result),
            retention,
        );
        self.process_events(now, out);
    }

    /// The node could not start execution `id`, for the reason in `message`. The function never
    /// received the request, so nothing is saved and no attempt is used.
    pub fn handle_execution_not_started(
        &mut self,
        now: Time,
        id: u64,
        message: String,
        out: &mut impl Outbox,
    ) {
        let failure = Failure::new(ErrorCode::Unavailable, message);
        self.cancel_execution(now, id, Reply::Failure(failure), out);
    }

    /// The function never received the execution, because the disk has no space for its blobs.
    pub fn handle_execution_disk_full(&mut self, now: Time, id: u64, out: &mut impl Outbox) {
        self.cancel_execution(now, id, Reply::Busy(Refusal::BlobDiskFull), out);
    }

    fn cancel_execution(&mut self, now: Time, id: u64, reply: Reply, out: &mut impl Outbox) {
        if let Some(key) = self.executions.remove(&id) {
            self.engine.cancel_operation(now, key);
            self.finish_job(now, key, reply, out);
            self.process_events(now, out);
        }
    }

    /// Starts to clear the saved failure or the exhaustion of `identity`; [`Action::FinishReset`]
    /// follows. Returns false, and does nothing, while the identity is pending on this node.
    pub fn start_reset(&mut self, now: Time, identity: &Identity) -> bool {
        let key = identity.compute_key();
        if self.jobs.contains_key(&key) || !self.engine.start_reset(now, key, identity.clone()) {
            return false;
        }
        let mut job = Job::new(
            now,
            identity.clone(),
            self.catalog.find_installed(identity.as_ref()),
        );
        job.set_phase(now, Phase::Resetting);
        self.jobs.insert(key, job);
        self.schedule_sweep(now);
        true
    }

    pub(super) fn handle_engine_event(&mut self, now: Time, event: Event, out: &mut impl Outbox) {
        match event {
            Event::Step(step) => self.steps.push(step),
            Event::Upload(key, event) => self.handle_upload_event(now, key, event, out),
            Event::Granted { key, attempt } => self.start_execution(now, key, attempt),
            Event::Attached { key } => {
                self.counters.merged += 1;
                self.release_resources(key, out);
                get_job(&mut self.jobs, key).set_phase(now, Phase::Attached);
            }
            Event::Progress { key, fraction } => {
                get_job(&mut self.jobs, key).record_advance(now, fraction)
            }
            Event::NotFound { key } => match &self.jobs[&key] {
                job if job.phase == Phase::Queued => {}
                job if job.has_failed_pull() => self.acquire_inputs(now, key, out),
                _ => self.advance_job(now, key, Lookup::Missed, out),
            },
            Event::Saved { key, outcome } => {
                if !matches!(self.jobs[&key].phase, Phase::Attached | Phase::Saving) {
                    self.counters.storage_hits += 1;
                }
                match outcome {
                    Outcome::Result(content) => self.deliver_result(now, key, content, out),
                    Outcome::Error(message) => {
                        let failure = Failure::new(ErrorCode::FunctionError, message);
                        self.finish_job(now, key, Reply::Failure(failure), out);
                    }
                }
            }
            Event::Failed { key, reason } => self.handle_operation_failure(now, key, reason, out),
            Event::Released { .. } => unreachable!("no executor releases a claim with a notice"),
            Event::Reset { key, result } => {
                self.actions.push_back(Action::FinishReset {
                    key,
                    result: Ok(result),
                });
                match self.jobs[&key].waiters.is_empty() {
                    true => self.abandon_job(now, key, out),
                    false => self.advance_job(now, key, Lookup::Needed, out),
                }
            }
        }
    }

    fn start_execution(&mut self, now: Time, key: Key, attempt: u8) {
        let job = get_job(&mut self.jobs, key);
        let function_index = job
            .slot
            .as_ref()
            .expect("a claim holds a slot")
            .get_function_index();
        let class = self.catalog.get_installed(function_index).class;
        if attempt == MAX_ATTEMPTS
            && !job.was_deferred
            && !self.rerun_gate.admit_rerun(now, key, class)
        {
            job.was_deferred = true;
            job.set_phase(now, Phase::Deferred);
            // A crash would charge the attempt to a held claim, even one that has not run.
            return self.engine.cancel_operation(now, key);
        }
        job.set_phase(now, Phase::Running { attempt });
        job.fraction = None;
        job.record_advance(now, None);
        self.counters.executions_started += 1;
        self.counters.reruns += u64::from(attempt > 1);
        let id = self.counters.executions_started;
        self.executions.insert(id, key);
        let (params, blobs) = match &mut job.inputs {
            Some(inputs) => {
                self.engine.leave_upload_election(key, true);
                let params = inputs.params.clone().expect("inputs precede the claim");
                (params, mem::take(&mut inputs.blobs))
            }
            None => (
                Bytes::copy_from_slice(job.identity.as_ref().params),
                Vec::new(),
            ),
        };
        self.actions.push_back(Action::StartExecution(Execution {
            id,
            function_index,
            identity: job.identity.clone(),
            params,
            blobs,
            attempt,
        }));
    }

    fn handle_operation_failure(
        &mut self,
        now: Time,
        key: Key,
        reason: FailureReason,
        out: &mut impl Outbox,
    ) {
        let create_failure = |code| Failure::new(code, reason.to_string());
        if self.jobs[&key].phase == Phase::Resetting {
            let result = Err(create_failure(ErrorCode::Unavailable));
            self.actions.push_back(Action::FinishReset { key, result });
        }
        self.counters.identity_mismatches += u64::from(reason == FailureReason::IdentityMismatch);
        let reply = match reason {
            // The suspended claim has not shown that the identity is new.
            FailureReason::ClaimsSuspended if self.find_refusal(now).is_some() => {
                return self.advance_job(now, key, Lookup::Needed, out);
            }
            FailureReason::Exhausted => {
                Reply::Failure(create_failure(ErrorCode::AttemptsExhausted))
            }
            FailureReason::DiskFull => Reply::Busy(Refusal::ReplicaDiskFull),
            FailureReason::ClaimsSuspended => {
                Reply::Busy(self.find_refusal(now).unwrap_or(Refusal::LeaseLow))
            }
            FailureReason::Unavailable
            | FailureReason::InDoubt
            | FailureReason::IdentityMismatch => {
                Reply::Failure(create_failure(ErrorCode::Unavailable))
            }
        };
        self.finish_job(now, key, reply, out);
    }
}
