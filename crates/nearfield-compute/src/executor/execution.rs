//! Takes granted jobs through the function's run to a saved outcome.

use std::time::Duration;

use nearfield_claims::{Notice, Outcome, Storage};
use nearfield_wire::{ErrorCode, Key, Outbox, Source, Time};
use smallvec::SmallVec;

use super::Executor;
use crate::job::{Phase, Running};
use crate::peer_message::{PeerMessage, VersionName};
use crate::queries::Answer;
use crate::reply::{Refusal, Reply};
use crate::scheduler::RunId;
use crate::{Action, Ending, Execution};

/// Other nodes are told of a first measurement that is at least this long. They measure a faster
/// function themselves before it matters.
const MIN_SHARED_RUNTIME: Duration = Duration::from_secs(1);

/// A request is not run again for this long after a transient error, or for its run's duration.
const MIN_TRANSIENT_RETRY_DELAY: Duration = Duration::from_secs(1);

impl<S: Storage> Executor<S> {
    /// The function of execution `id` has advanced.
    pub fn handle_execution_progress(&mut self, now: Time, id: u64, fraction: Option<f32>) {
        if let Some(&key) = self.executions.get(&id) {
            self.jobs.get_job_mut(key).record_advance(now, fraction);
            self.engine.report_progress(key, fraction);
        }
    }

    /// The function has stopped working on execution `id`.
    pub fn handle_execution_ended(
        &mut self,
        now: Time,
        id: u64,
        ending: Ending,
        out: &mut impl Outbox,
    ) {
        let Some(key) = self.executions.remove(&id) else {
            return;
        };
        let duration = now - self.jobs.get_job(key).phase_started_at;
        let Phase::Running(running) = self.leave_phase(now, key, out) else {
            unreachable!("only the end of its execution ends a running phase");
        };
        self.release_slot(now, &running, &ending, out);
        self.jobs.get_job_mut(key).record_advance(now, None);
        let Running {
            mut work,
            attempt,
            cancellers,
            ..
        } = *running;
        let function = self.catalog.get_installed(work.function_index);
        let (retention, error_retention) = (function.retention, function.get_error_retention());
        // An outcome that has won the race with a cancellation is saved.
        let is_cancelled = !cancellers.is_empty() && !ending.is_outcome();
        for canceller in cancellers {
            let answer = if is_cancelled {
                Answer::Cancelled
            } else {
                Answer::Finished
            };
            self.send_answer(canceller, answer, out);
        }
        match ending {
            _ if is_cancelled => self.release_claim(now, key, Notice::Cancelled, out),
            Ending::Result(content) => {
                self.set_phase(key, Phase::Saving);
                (self.engine).save_outcome(now, key, Outcome::Result(content), retention);
            }
            Ending::Error(message) => {
                self.set_phase(key, Phase::Saving);
                (self.engine).save_outcome(now, key, Outcome::Error(message), error_retention);
            }
            Ending::Transient(message) => {
                let retry_after = duration.max(MIN_TRANSIENT_RETRY_DELAY);
                self.release_claim(
                    now,
                    key,
                    Notice::TransientError {
                        message,
                        retry_after,
                    },
                    out,
                );
            }
            Ending::Crashed(message) => {
                work.exempted_at = Some(now);
                self.set_phase(
                    key,
                    Phase::Crashed {
                        work,
                        attempt,
                        message,
                    },
                );
                self.engine.report_crash(now, key, error_retention);
            }
            // The router tries another node.
            Ending::NotStarted(message) => {
                let reply = Reply::new_failure(ErrorCode::Unavailable, message);
                self.abort_job(now, key, reply, out);
            }
            Ending::DiskFull => self.abort_job(now, key, Refusal::BlobDiskFull.into(), out),
            Ending::Cancelled => unreachable!("only a cancellation ends an execution this way"),
        }
        self.process_events(now, out);
    }

    /// Ends a job without an outcome and without an attempt, and tells the nodes that follow it.
    fn release_claim(&mut self, now: Time, key: Key, notice: Notice, out: &mut impl Outbox) {
        self.engine.release_claim(now, key, notice.clone());
        self.finish_job(now, key, notice.into(), out);
    }

    fn release_slot(
        &mut self,
        now: Time,
        running: &Running,
        ending: &Ending,
        out: &mut impl Outbox,
    ) {
        let index = running.work.function_index;
        let has_completed = ending.is_outcome();
        let completed_flow = has_completed.then_some(running.work.get_ticket().flow);
        let was_measured = self.scheduler.get_runtime(index).is_some();
        (self.scheduler).end_execution(now, index, running.run_id, completed_flow);
        if let Some(runtime) = self.scheduler.get_runtime(index)
            && !was_measured
            && runtime >= MIN_SHARED_RUNTIME
        {
            let name = VersionName::new(self.catalog.get_installed(index));
            let message = PeerMessage::Runtime { name, runtime };
            (self.balancer.iter_peers()).for_each(|face| message.send(face, out));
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
        let executions = members
            .iter()
            .map(|key| self.create_execution(now, *key, run_id, out));
        let action = match SmallVec::<[_; 1]>::from_iter(executions).into_inner() {
            Ok([execution]) => Action::StartExecution(execution),
            Err(executions) => Action::StartBatch(executions.into_vec()),
        };
        self.actions.push_back(action);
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
        let counters = &mut self.replier.counters;
        counters.executions_started += 1;
        counters.reruns += u64::from(attempt > 1);
        let id = counters.executions_started;
        self.executions.insert(id, key);

        let job = self.jobs.get_job_mut(key);
        (job.source, job.fraction) = (Source::Run, None);
        job.record_advance(now, None);
        let execution = Execution {
            id,
            function_index: work.function_index,
            identity: job.identity.clone(),
            params: work.inputs.params.clone(),
            blobs: work.inputs.blobs.clone(),
            attempt,
        };
        let running = Running {
            work,
            attempt,
            execution_id: id,
            run_id,
            cancellers: Vec::new(),
        };
        self.set_phase(key, Phase::Running(Box::new(running)));
        execution
    }
}
