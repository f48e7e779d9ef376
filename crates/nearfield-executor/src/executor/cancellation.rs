//! What each round of a cancellation does on one node.
//!
//! *Prepare* locks the identity, so that no run starts, and names its jobs. *Stop*
//! kills the run, if there is one. *Commit* ends what was named, and records the fence.

use nearfield_replication::{MAX_ATTEMPTS, Storage};
use nearfield_wire::{Key, Outbox, Source, Time};

use super::Executor;
use crate::Action;
use crate::job::{Job, Phase, RunnableJob};
use crate::peer_message::{Answer, Cancellation, JobQuery, LockedJob, QueryResult};
use crate::queries::Requester;

impl<S: Storage> Executor<S> {
    /// Describes this node's work, and changes nothing. `caller` is as in a fence.
    pub(super) fn inspect_work(&self, now: Time, key: Key, caller: Option<u64>) -> QueryResult {
        let mut result = self.inspect_replica(key);
        if let Some(job) = self.jobs.find_job(key) {
            result.answer = match classify_job(job) {
                Answer::Queued
                    if caller.is_some_and(|id| !job.waiters.is_requested_only_by(id)) =>
                {
                    Answer::Shared
                }
                answer => answer,
            };
            result.jobs.push(LockedJob {
                id: job.id,
                locked_at_ns: now.as_nanos(),
            });
        }
        result
    }

    fn inspect_replica(&self, key: Key) -> QueryResult {
        QueryResult {
            epoch: self.cancellations.get_epoch(key),
            has_outcome: self.engine.has_local_outcome(key),
            claim_holders: self.engine.iter_claim_holders(key).collect(),
            ..QueryResult::default()
        }
    }

    /// A node that refuses keeps no lock, so that a device cannot delay the work of others.
    pub(super) fn prepare_cancellation(
        &mut self,
        now: Time,
        query: &JobQuery,
        out: &mut impl Outbox,
    ) -> QueryResult {
        let (key, cancellation) = (query.key, &query.cancellation);
        if cancellation.is_for_orphan && self.refuse_orphan_cancellation(now, key) {
            return QueryResult {
                has_caller: true,
                ..QueryResult::default()
            };
        }
        let mut result = self.inspect_work(now, key, cancellation.fence.caller);
        // The commit returns this time only if it preceded the canceller's confirmation.
        result.jobs.push(LockedJob {
            id: self.jobs.get_process_id(),
            locked_at_ns: now.as_nanos(),
        });
        (self.cancellations).acquire_lock(now, key, cancellation.id, query.includes_directory);
        if result.answer <= Answer::Queued || cancellation.is_privileged() {
            self.update_suspension(now, key, out);
        } else {
            self.cancellations.release_lock(key, cancellation.id);
        }
        result
    }

    /// Returns `None` if the end of the run, or a sweep, will answer.
    pub(super) fn stop_run(
        &mut self,
        now: Time,
        key: Key,
        cancellation: &Cancellation,
        requester: Requester,
    ) -> Option<QueryResult> {
        self.cancellations.renew_locks(now, cancellation.id);
        let is_needed = cancellation.is_for_orphan && self.has_caller(key);
        let job = self.jobs.find_job_mut(key);
        let Some(job) = job.filter(|job| cancellation.find_lock_time(job.id).is_some()) else {
            return Some(self.inspect_replica(key));
        };
        let is_finished = classify_job(job) == Answer::Finished;
        let answer = match &mut job.phase {
            Phase::Running(running) if running.epoch < cancellation.fence.epoch => {
                let (index, run_id) = (running.work.function_index, running.run_id);
                if (running.cancellations.iter()).all(|other| other.id != cancellation.id) {
                    if is_needed
                        || !cancellation.is_privileged()
                        || self.scheduler.has_batch_mates(index, run_id)
                    {
                        return Some(Answer::Started.into());
                    } else if running.cancellations.is_empty() {
                        (self.actions).push_back(Action::CancelExecution(running.execution_id));
                    }
                    running.cancellations.push(cancellation.clone());
                }
                running.cancellers.push(requester);
                return None;
            }
            _ if is_finished => Answer::Finished,
            _ => Answer::Absent,
        };
        Some(answer.into())
    }

    /// Tells the coordinators of the runs whose workers have not exited that this node is not silent.
    pub(super) fn report_stopping_runs(&mut self, out: &mut impl Outbox) {
        // Release 0.7.0 takes this answer for a failure.
        if self.engine.get_map().get_protocol_version() < 2 {
            return;
        }
        for job in self.jobs.iter_jobs_mut() {
            if let Phase::Running(running) = &mut job.phase {
                for requester in running.cancellers.drain(..) {
                    let answer = Answer::Running { fraction: None };
                    self.queries.send_answer(requester, answer.into(), out);
                }
            }
        }
    }

    /// Answers `Started` or `Finished` if a run has escaped the cancellation.
    pub(super) fn commit_cancellation(
        &mut self,
        now: Time,
        key: Key,
        cancellation: &Cancellation,
        out: &mut impl Outbox,
    ) -> QueryResult {
        let (fence, mut result) = (cancellation.fence, self.inspect_replica(key));
        let mut lock_time = None;
        if let Some(job) = self.jobs.find_job(key) {
            match (&job.phase, classify_job(job)) {
                (Phase::Running(running), _) if running.epoch >= fence.epoch => {}
                (_, answer @ (Answer::Started | Answer::Finished)) => result.answer = answer,
                _ => lock_time = cancellation.find_lock_time(job.id),
            }
        }
        if let Some(lock_time) = lock_time.filter(|_| !cancellation.is_for_orphan) {
            self.cancel_waiters(now, key, cancellation, lock_time, out);
        }
        let process_id = self.jobs.get_process_id();
        let fence = self.cancellations.widen_fence(key, fence);
        let is_new_fence = (self.cancellations).record_fence(now, key, cancellation, process_id);
        if is_new_fence || lock_time.is_some() {
            // A cancelled rerun that is still queued has no execution whose end would discard it.
            self.checkpoints.take_checkpoint(key);
            self.apply_fence(now, key, fence, out);
        }
        self.release_cancellation_lock(now, key, cancellation, out);
        result
    }

    /// The worker of `key` is dead. Calls that came after the cancellation get a new run.
    pub(super) fn end_stopped_run(
        &mut self,
        now: Time,
        key: Key,
        work: Box<RunnableJob>,
        cancellations: &[Cancellation],
        out: &mut impl Outbox,
    ) {
        self.engine.cancel_operation(now, key);
        let job = self.jobs.get_job_mut(key);
        (job.source, job.fraction) = (Source::Stored, None);
        self.set_phase(key, Phase::Suspended(Some(work)));
        // The coordinator may fail before its commit.
        for cancellation in cancellations {
            self.commit_cancellation(now, key, cancellation, out);
        }
    }

    pub(super) fn release_cancellation_lock(
        &mut self,
        now: Time,
        key: Key,
        cancellation: &Cancellation,
        out: &mut impl Outbox,
    ) {
        self.cancellations.release_lock(key, cancellation.id);
        self.update_suspension(now, key, out);
    }
}

fn classify_job(job: &Job) -> Answer {
    match job.phase {
        Phase::Running(_) => Answer::Started,
        Phase::Saving
        | Phase::Hashing { .. }
        | Phase::Crashed {
            attempt: MAX_ATTEMPTS..,
            ..
        } => Answer::Finished,
        _ if job.waiters.has_call() => Answer::Queued,
        _ => Answer::Absent,
    }
}
