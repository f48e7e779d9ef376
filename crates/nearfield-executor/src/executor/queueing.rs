//! Decides whether a queued job still waits: its callers may leave, and its deadline comes closer.

use std::time::Duration;

use nearfield_membership::function::FunctionClass;
use nearfield_replication::Storage;
use nearfield_wire::{ErrorCode, Key, Outbox, Time};

use super::Executor;
use crate::job::Phase;
use crate::reply::{Refusal, Reply};

/// A function of the short class counts as long work if it runs for this long.
const MIN_LONG_RUNTIME: Duration = Duration::from_secs(1);

impl<S: Storage> Executor<S> {
    /// Moves a waiting job after a waiter has joined it, left it or changed its options.
    pub(super) fn handle_options_change(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let job = self.jobs.get_job(key);
        let must_enqueue = match &job.phase {
            Phase::Parked(_) => !job.waiters.is_abandoned(now),
            Phase::Queued(work) => {
                let rank = job.waiters.compute_options().flow.rank;
                work.queue_position
                    .is_some_and(|queue_position| !queue_position.flow.rank.covers(rank))
            }
            Phase::HandedOff { face, token, .. } => {
                return self.update_handoff(now, key, *face, *token, out);
            }
            _ => false,
        };
        if must_enqueue {
            let work = self.take_work(now, key, out);
            self.enqueue_job(now, key, work);
        } else if matches!(job.phase, Phase::Queued(_)) {
            self.revalidate_queued_job(now, key, out);
        }
    }

    /// Returns whether a queued job should still run here. Otherwise it has left the queue.
    pub(super) fn revalidate_queued_job(
        &mut self,
        now: Time,
        key: Key,
        out: &mut impl Outbox,
    ) -> bool {
        if self.suspend_blocked_job(now, key, out) {
            return false;
        }
        let job = self.jobs.get_job(key);
        let index = (self.find_function_for_work(now, key, job.phase.get_work())).ok();
        let Some(index) = index.filter(|_| index == job.phase.get_function_index()) else {
            // Its router then finds another node.
            self.readmit_job(now, key, out);
            return false;
        };
        let deadline = job.waiters.get_deadline();
        if job
            .phase
            .get_work()
            .is_some_and(|work| work.is_exempt_from_deadline(now))
            || !self.scheduler.would_finish_late(now, index, deadline)
        {
            return true;
        }
        self.scaler.record_miss(index);
        let runtime = self.scheduler.get_runtime(index).unwrap_or_default();
        let is_long = self.catalog.get_installed(index).class == FunctionClass::Long
            || runtime >= MIN_LONG_RUNTIME;
        if !job.waiters.is_abandoned(now) && !job.was_found_unsaved() {
            // A saved outcome needs no worker. Without one, the job is admitted or refused anew.
            let mut work = self.take_work(now, key, out);
            work.queue_position = None;
            self.enter_lookup_phase(now, key, Some(work));
        } else if !job.waiters.is_abandoned(now) {
            let retry_after = self.scheduler.predict_retry_delay(now, index);
            self.abort_job(now, key, Refusal::TooLate { retry_after }.into(), out);
        } else if is_long {
            self.engine.cancel_operation(now, key);
            self.engine.leave_upload_election(key, false);
            let work = self.take_work(now, key, out);
            self.set_phase(key, Phase::Parked(work));
        } else {
            self.drop_abandoned_job(now, key, out);
        }
        false
    }

    /// Ends a job with `reply` to a fault that may pass. An admitted job that is detached has no
    /// caller to retry it, so only its waiters get the reply, and the job is parked.
    pub(super) fn fail_or_park_job(
        &mut self,
        now: Time,
        key: Key,
        reply: Reply,
        out: &mut impl Outbox,
    ) {
        let job = self.jobs.get_job(key);
        let is_admitted = (job.phase.get_work()).is_some_and(|work| work.queue_position.is_some());
        if !is_admitted || !job.waiters.is_detached() {
            return self.finish_job(now, key, reply, out);
        }
        self.engine.leave_upload_election(key, false);
        let work = self.take_work(now, key, out);
        self.set_phase(key, Phase::Parked(work));
        self.answer_waiters(now, key, |_| true, &reply, out);
    }

    pub(super) fn drop_abandoned_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        self.replier.counters.abandoned += 1;
        let message = "the queued request was dropped, because no caller was waiting for it";
        let reply = Reply::new_failure(ErrorCode::DeadlineExceeded, message);
        self.abort_job(now, key, reply, out);
    }
}
