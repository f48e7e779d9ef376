//! The transitions that every phase shares: leaving a phase, queueing, and ending the job.

use bytes::Bytes;
use nearfield_replication::Storage;
use nearfield_wire::limits::PROGRESS_TIMEOUT;
use nearfield_wire::link::MAX_INLINE_RESULT_BYTES;
use nearfield_wire::transfer::send_to;
use nearfield_wire::{BlobReference, ErrorCode, IdentityRef, Key, Outbox, Sha256Digest, Time};

use super::Executor;
use crate::job::{Phase, RunnableJob};
use crate::replier::ReplyHeader;
use crate::reply::Reply;
use crate::task::{Task, TaskKind};
use crate::waiters::Waiter;

impl<S: Storage> Executor<S> {
    /// Ends a job's phase, and frees what the other parts hold for it. The caller sets the next
    /// phase or ends the job. An operation in the claims engine continues.
    pub(super) fn leave_phase(&mut self, now: Time, key: Key, out: &mut impl Outbox) -> Phase {
        let phase = self.jobs.get_job_mut(key).take_phase(now);
        match &phase {
            Phase::Uploading { .. } => self.inputs.fetcher.cancel(&key, &mut send_to(out)),
            Phase::Reading { .. } => self.end_reads(key),
            Phase::Overflowing { function_index, .. } => {
                let overflow = &mut self.work_stealer.get_donor(*function_index).overflow;
                let position = overflow.iter().position(|other| *other == key);
                overflow.remove(position.expect("the job is in overflow"));
            }
            Phase::Queued(work)
                if work.was_deferred
                    && (self.isolated_reruns).remove_waiting_rerun(work.function_index, key) => {}
            Phase::Queued(work) => {
                (self.scheduler).remove_queued_job(work.function_index, work.get_queue_position());
            }
            Phase::HandedOff { token, .. } => self.work_stealer.end_handoff(*token),
            Phase::Claiming(work) => {
                self.scheduler
                    .end_claim(work.function_index, key, work.get_queue_position())
            }
            Phase::Granted { work, .. } => self.scheduler.remove_grant(work.function_index, key),
            Phase::Deferred(_) => self.rerun_gate.remove_rerun(key),
            _ => {}
        }
        phase
    }

    /// Like [`Self::leave_phase`], for a phase that has the job's inputs.
    pub(super) fn take_work(
        &mut self,
        now: Time,
        key: Key,
        out: &mut impl Outbox,
    ) -> Box<RunnableJob> {
        let work = self.leave_phase(now, key, out).into_work();
        work.expect("the phase has the job's inputs")
    }

    pub(super) fn set_phase(&mut self, key: Key, phase: Phase) {
        let job = self.jobs.get_job_mut(key);
        if matches!(phase, Phase::Saving | Phase::Crashed { .. }) {
            job.operation_started_at = job.phase_started_at;
        }
        let previous = std::mem::replace(&mut job.phase, phase);
        assert!(
            matches!(previous, Phase::Changing),
            "{previous:?} has not been left"
        );
    }

    pub(super) fn enqueue_job(&mut self, now: Time, key: Key, mut work: Box<RunnableJob>) {
        let options = self.jobs.get_job(key).waiters.compute_options();
        let index = work.function_index;
        work.queue_position =
            Some((self.scheduler).enqueue_job(now, index, key, &options, work.queue_position));
        if work.was_deferred
            && self.catalog.get_installed(index).is_multiplexed()
            && !self.isolated_reruns.admit_rerun(index, key)
        {
            self.scheduler
                .remove_queued_job(index, work.get_queue_position());
            self.isolated_reruns.add_waiting_rerun(index, key);
        }
        self.set_phase(key, Phase::Queued(work));
    }

    pub(super) fn enter_lookup_phase(
        &mut self,
        now: Time,
        key: Key,
        work: Option<Box<RunnableJob>>,
    ) {
        self.set_phase(key, Phase::LookingUp(work));
        self.start_lookup(now, key);
    }

    /// Interrupts a job that has not started. It is admitted again unless the lookup finds something.
    pub(super) fn restart_with_lookup(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let work = self.interrupt_job(now, key, out);
        self.enter_lookup_phase(now, key, work);
    }

    /// Does nothing if the job has an operation in the claims engine.
    pub(super) fn start_lookup(&mut self, now: Time, key: Key) {
        let job = self.jobs.get_job_mut(key);
        if self.engine.start_lookup(now, key, job.identity.clone()) {
            (job.is_looking_up, job.operation_started_at) = (true, now);
        }
    }

    /// Ends a job with a saved result. A large one is hashed first, unless its `sha256` is known.
    pub(super) fn deliver_result(
        &mut self,
        now: Time,
        key: Key,
        content: Bytes,
        sha256: Option<Sha256Digest>,
        out: &mut impl Outbox,
    ) {
        if content.len() <= MAX_INLINE_RESULT_BYTES {
            return self.finish_job(now, key, Reply::Result(content), out);
        } else if let Some(sha256) = sha256 {
            let length = content.len() as u32;
            let reply = Reply::LargeResult(BlobReference { sha256, length }, content);
            return self.finish_job(now, key, reply, out);
        } else if let Err(refusal) = self.replier.begin_hashing(&content) {
            return self.finish_job(now, key, refusal.into(), out);
        }
        self.leave_phase(now, key, out);
        self.engine.leave_upload_election(key, false);
        self.set_phase(
            key,
            Phase::Hashing {
                may_be_deleted: false,
            },
        );
        self.jobs.get_job_mut(key).record_advance(now, None);
        let kind = TaskKind::HashResult;
        self.start_task(now, Task { key, content, kind }, out);
    }

    /// Ends a job that has not started to run, together with its operation in the claims engine.
    pub(super) fn abort_job(&mut self, now: Time, key: Key, reply: Reply, out: &mut impl Outbox) {
        self.engine.cancel_operation(now, key);
        self.finish_job(now, key, reply, out);
    }

    /// Removes a job that has no operation in the claims engine, and answers its waiters. A transient
    /// error is no answer to a `submit`, so the job is then parked until its acceptance has ended.
    pub(super) fn finish_job(&mut self, now: Time, key: Key, reply: Reply, out: &mut impl Outbox) {
        let job = self.jobs.get_job(key);
        if matches!(&reply, Reply::Failure(failure)
            if failure.code == ErrorCode::Unavailable && failure.retry_after_ms.is_some())
            && job.waiters.has_submitter()
            && job
                .phase
                .get_work()
                .is_some_and(|work| work.queue_position.is_some())
        {
            let work = self.take_work(now, key, out);
            self.set_phase(key, Phase::Parked(work));
            return self.answer_waiters(now, key, |waiter| !waiter.is_submitter(), &reply, out);
        }
        if job.waiters.has_submitter()
            && reply.is_permanent()
            && let Some(deferred) = self.submissions.acceptances.find_deferred_submitters(key)
        {
            deferred.extend(self.jobs.remove_waiters(key, Waiter::is_submitter));
        }
        self.complete_submitted_job(now, key, &reply);
        self.leave_phase(now, key, out);
        self.engine.leave_upload_election(key, false);
        self.rerun_gate.handle_job_finished(key);
        let (job, waiters) = self.jobs.remove_job(key);
        let identity = job.identity.as_ref();
        let index = self.catalog.find_installed(identity);
        let header = ReplyHeader {
            load: index.map(|index| self.compute_delay_ms(now, index)),
            source: job.source,
            executor: job.remote_executor.as_deref(),
            stage_times: job.stage_times,
            age_seconds: job.result_age_seconds,
        };
        (self.replier).send_replies(now, identity, waiters, &reply, header, out);
    }

    /// Answers a waiter that belongs to no job.
    pub(super) fn answer_waiter(
        &mut self,
        now: Time,
        identity: IdentityRef<'_>,
        waiter: Waiter,
        reply: &Reply,
        out: &mut impl Outbox,
    ) {
        let header = ReplyHeader::default();
        (self.replier).send_replies(now, identity, [waiter], reply, header, out);
    }

    /// Answers the selected waiters of a job that continues.
    pub(super) fn answer_waiters(
        &mut self,
        now: Time,
        key: Key,
        is_selected: impl FnMut(&Waiter) -> bool,
        reply: &Reply,
        out: &mut impl Outbox,
    ) {
        let waiters = self.jobs.remove_waiters(key, is_selected);
        let (identity, header) = (
            self.jobs.get_job(key).identity.as_ref(),
            ReplyHeader::default(),
        );
        (self.replier).send_replies(now, identity, waiters, reply, header, out);
    }
}

/// Only routers send `progress-timeout`: one that still has the entry is getting progress from
/// another node, and `unavailable` lets it keep waiting for that node.
pub(super) fn create_timeout_reply() -> Reply {
    let message = format!("the work has made no progress for {PROGRESS_TIMEOUT:?}");
    Reply::new_failure(ErrorCode::Unavailable, message)
}
