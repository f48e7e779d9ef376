//! Takes granted jobs through the function's run to a saved outcome.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use nearfield_replication::{MAX_ATTEMPTS, Notice, Outcome, Storage};
use nearfield_wire::binding::list_callees;
use nearfield_wire::{ErrorCode, Key, Outbox, Source, Stage, Time};
use smallvec::SmallVec;

use super::Executor;
use super::admission::Preparation;
use crate::checkpoints::Checkpoint;
use crate::job::{Phase, Running};
use crate::peer_message::{Answer, CheckpointHeader, PeerMessage};
use crate::reply::{Refusal, Reply};
use crate::scheduler::{RunId, Succession};
use crate::{Action, Execution, ExecutionResult};

/// Other nodes are told of a first measurement that is at least this long. They measure a faster
/// function themselves before it matters.
const MIN_SHARED_RUNTIME: Duration = Duration::from_secs(1);

/// A request is not run again for this long after a transient error, or for its run's duration.
const MIN_TRANSIENT_RETRY_DELAY: Duration = Duration::from_secs(1);

/// A checkpoint outlasts its run's `max_runtime` by this much, for the crash's proof and the rerun's queue.
const RERUN_PERIOD: Duration = Duration::from_mins(10);

impl<S: Storage> Executor<S> {
    /// The function of execution `id` has advanced.
    pub fn handle_execution_progress(&mut self, now: Time, id: u64, fraction: Option<f32>) {
        if let Some(key) = self.jobs.find_execution_key(id) {
            self.jobs.get_job_mut(key).record_advance(now, fraction);
            self.engine.report_progress(key, fraction);
        }
    }

    /// The function of execution `id` has reported `content`, which has at most
    /// [`MAX_CHECKPOINT_BYTES`](nearfield_wire::limits::MAX_CHECKPOINT_BYTES).
    pub fn handle_execution_checkpoint(&mut self, now: Time, id: u64, content: Bytes) {
        let Some(key) = self.jobs.find_execution_key(id) else {
            return;
        };
        let job = self.jobs.get_job_mut(key);
        if let Phase::Running(running) = &mut job.phase
            && running.attempt < MAX_ATTEMPTS
        {
            running.has_checkpoint = true;
            let config = self.catalog.get_installed(running.work.function_index);
            let header = CheckpointHeader {
                identity: job.identity.clone(),
                map_version: self.engine.get_map_version(),
                runtime: now - job.phase_started_at,
                lifetime: config.max_runtime + RERUN_PERIOD,
            };
            (self.checkpoints).insert_checkpoint(now, key, Checkpoint { header, content }, true);
        }
    }

    /// The function has stopped working on execution `id`.
    pub fn handle_execution_ended(
        &mut self,
        now: Time,
        id: u64,
        result: ExecutionResult,
        out: &mut impl Outbox,
    ) {
        let Some(key) = self.jobs.remove_execution(id) else {
            return;
        };
        let duration = now - self.jobs.get_job(key).phase_started_at;
        let Phase::Running(running) = self.leave_phase(now, key, out) else {
            unreachable!("only the end of its execution ends a running phase");
        };
        if !(self.scheduler).remove_successor(running.work.function_index, running.run_id) {
            self.release_slot(now, &running, &result, out);
        } else if !matches!(result, ExecutionResult::NotStarted(_)) {
            self.count_started_execution(running.attempt);
        } else if running.cancellations.is_empty() {
            // Its predecessor is late, so it queues again, as after an expired grant.
            self.engine.cancel_operation(now, key);
            self.jobs.get_job_mut(key).source = Source::Stored;
            self.admit_job(now, key, Some(running.work), Preparation::None, out);
            return self.process_events(now, out);
        }
        self.jobs.get_job_mut(key).record_advance(now, None);
        let Running {
            mut work,
            attempt,
            cancellations,
            cancellers,
            has_checkpoint,
            ..
        } = *running;
        let function = self.catalog.get_installed(work.function_index);
        let (retention, error_retention) = (function.retention, function.get_error_retention());
        let attempt_retention = function.get_attempt_retention();
        // An outcome that has won the race with a cancellation is saved.
        let is_cancelled = !cancellations.is_empty() && !result.is_outcome();
        if has_checkpoint && (is_cancelled || !matches!(result, ExecutionResult::Crashed(_))) {
            self.checkpoints.discard_checkpoint(key, &self.engine, out);
        }
        for canceller in &cancellers {
            let answer = if is_cancelled {
                Answer::Cancelled
            } else {
                Answer::Finished
            };
            (self.queries).send_answer(*canceller, answer.into(), out);
        }
        match result {
            _ if is_cancelled => self.end_stopped_run(now, key, work, &cancellations, out),
            ExecutionResult::Result(content) => {
                self.set_phase(key, Phase::Saving);
                let outcome = Outcome::Result(content);
                self.engine.save_outcome(now, key, outcome, retention);
            }
            ExecutionResult::Error(message) => {
                self.set_phase(key, Phase::Saving);
                let outcome = Outcome::Error(message);
                self.engine.save_outcome(now, key, outcome, error_retention);
            }
            ExecutionResult::Transient(message) => {
                let retry_after = duration.max(MIN_TRANSIENT_RETRY_DELAY);
                let notice = Notice::TransientError {
                    message,
                    retry_after,
                };
                self.engine.release_claim(now, key, notice.clone());
                self.set_phase(key, Phase::Parked(work));
                self.finish_job(now, key, notice.into(), out);
            }
            ExecutionResult::Crashed(message) => {
                work.exempted_at = Some(now);
                self.set_phase(
                    key,
                    Phase::Crashed {
                        work,
                        attempt,
                        message,
                    },
                );
                self.engine.report_crash(now, key, attempt_retention);
            }
            // The router tries another node.
            ExecutionResult::NotStarted(message) => {
                let reply = Reply::new_failure(ErrorCode::Unavailable, message);
                self.abort_job(now, key, reply, out);
            }
            ExecutionResult::DiskFull => {
                self.abort_job(now, key, Refusal::BlobDiskFull.into(), out)
            }
            ExecutionResult::Cancelled => {
                unreachable!("only a cancellation ends an execution this way")
            }
        }
        self.process_events(now, out);
    }

    pub(crate) fn has_executions(&self) -> bool {
        self.jobs.has_executions()
    }

    /// Returns the functions that have started a run without a saved outcome since the last call.
    pub(crate) fn take_unsaved_functions(&mut self) -> BTreeSet<usize> {
        let jobs = self.jobs.iter_jobs_mut();
        BTreeSet::from_iter(jobs.filter_map(|job| job.run_function_index.take()))
    }

    fn release_slot(
        &mut self,
        now: Time,
        running: &Running,
        result: &ExecutionResult,
        out: &mut impl Outbox,
    ) {
        let index = running.work.function_index;
        let has_completed = result.is_outcome();
        let completed_flow = has_completed.then_some(running.work.get_queue_position().flow);
        let was_measured = self.scheduler.get_reliable_runtime(index).is_some();
        if let Some(key) =
            (self.scheduler).end_execution(now, index, running.run_id, completed_flow)
        {
            self.handle_successor_started(now, key);
        }
        if let Some(runtime) = self.scheduler.get_reliable_runtime(index)
            && !was_measured
            && runtime >= MIN_SHARED_RUNTIME
        {
            let name = self.catalog.get_version_name(index);
            let message = PeerMessage::Runtime { name, runtime };
            (self.work_stealer.iter_peers()).for_each(|face| message.send(face, out));
        }
    }

    /// Gives the granted jobs `members` to one worker.
    pub(super) fn start_executions(
        &mut self,
        now: Time,
        run_id: RunId,
        members: &[Key],
        out: &mut impl Outbox,
    ) {
        let executions = members.iter().map(|key| {
            let execution = self.create_execution(now, *key, run_id, out);
            self.count_started_execution(execution.attempt);
            execution
        });
        let action = match SmallVec::<[_; 1]>::from_iter(executions).into_inner() {
            Ok([execution]) => Action::StartExecution(execution),
            Err(executions) => Action::StartBatch(executions.into_vec()),
        };
        self.actions.push_back(action);
    }

    /// Gives a granted job to the worker of a run that is about to end.
    pub(super) fn start_successor(
        &mut self,
        now: Time,
        succession: Succession,
        out: &mut impl Outbox,
    ) {
        let Phase::Running(running) = &self.jobs.get_job(succession.predecessor).phase else {
            unreachable!("the only member of a run is running");
        };
        let predecessor = Some((running.execution_id, succession.expires_at - now));
        let execution = Execution {
            predecessor,
            ..self.create_execution(now, succession.key, succession.run_id, out)
        };
        self.actions.push_back(Action::StartExecution(execution));
    }

    fn handle_successor_started(&mut self, now: Time, key: Key) {
        let job = self.jobs.get_job_mut(key);
        (job.stage_times).add_duration(Stage::Queue, now - job.phase_started_at);
        job.phase_started_at = now;
        // A second attempt is never a successor.
        self.count_started_execution(1);
    }

    fn count_started_execution(&mut self, attempt: u8) {
        let counters = &mut self.replier.counters;
        counters.executions_started += 1;
        counters.reruns += u64::from(attempt > 1);
    }

    /// Returns whether the job is bound to a version of a callee that this node cannot run.
    fn has_remote_callee(&self, key: Key) -> bool {
        let binding = String::from_utf8_lossy(self.jobs.get_job(key).identity.as_ref().version);
        list_callees(&binding).any(|(name, version)| {
            !self.catalog.iter_served().any(|index| {
                let config = self.catalog.get_installed(index);
                config.version == version
                    && config.name.to_string() == name
                    && self.catalog.is_runnable(index)
            })
        })
    }

    fn create_execution(
        &mut self,
        now: Time,
        key: Key,
        run_id: RunId,
        out: &mut impl Outbox,
    ) -> Execution {
        let Phase::Granted { work, attempt } = self.leave_phase(now, key, out) else {
            unreachable!("the scheduler starts only granted jobs");
        };
        self.engine.leave_upload_election(key, true);
        if self.has_remote_callee(key) {
            self.engine.record_remote_callee(key);
        }
        let id = self.jobs.add_execution(key);
        // No attempt follows a rerun, and a first attempt supersedes whatever an earlier one has left.
        let checkpoint = match attempt {
            1 => self.checkpoints.take_checkpoint(key).and(None),
            _ => self.checkpoints.discard_checkpoint(key, &self.engine, out),
        };

        let job = self.jobs.get_job_mut(key);
        (job.source, job.fraction) = (Source::Run, None);
        job.run_function_index = Some(work.function_index);
        job.record_advance(now, None);
        let execution = Execution {
            id,
            function_index: work.function_index,
            identity: job.identity.clone(),
            params: work.inputs.params.clone(),
            blobs: work.inputs.blobs.clone(),
            attempt,
            checkpoint,
            predecessor: None,
            lineage: job
                .waiters
                .compute_lineage(work.inputs.are_private(&job.waiters)),
        };
        let running = Running {
            work,
            attempt,
            execution_id: id,
            run_id,
            has_checkpoint: false,
            epoch: self.cancellations.get_epoch(key),
            cancellations: Vec::new(),
            cancellers: Vec::new(),
        };
        self.set_phase(key, Phase::Running(Box::new(running)));
        execution
    }
}
