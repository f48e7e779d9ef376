//! Keeps cancelled work from starting.
//!
//! A job is *blocked* while a cancellation locks its identity, and after one until a device
//! has confirmed that a later call is pending. A replica sends its [`Fence`] ahead of each vote, so a
//! node that has missed a cancellation learns of it before it is granted a claim.

use std::time::Duration;

use nearfield_replication::Storage;
use nearfield_wire::link::LinkMessage;
use nearfield_wire::{ErrorCode, FaceId, Key, Outbox, Time};

use super::Executor;
use super::admission::Preparation;
use crate::cancellations::Cutoff;
use crate::job::{Phase, RunnableJob};
use crate::peer_message::{Cancellation, Fence};
use crate::reply::Reply;

/// A call of cancelled work fails if its device has not confirmed it within this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

impl<S: Storage> Executor<S> {
    /// Must precede the engine's batch end, which sends the votes.
    pub(super) fn inform_requesters(&mut self, now: Time, out: &mut impl Outbox) {
        while let Some((key, node, is_rerun)) = self.engine.poll_requester() {
            if let Some(face) = self.engine.find_face(node) {
                self.cancellations.relay_locks(now, key, face, out);
                self.cancellations.send_fence(key, face, out);
                if is_rerun {
                    (self.checkpoints).send_checkpoint_to_rerun(key, node, face, out);
                }
            }
        }
    }

    pub(super) fn handle_fence(
        &mut self,
        now: Time,
        key: Key,
        cancellation: &Cancellation,
        out: &mut impl Outbox,
    ) {
        let process_id = self.jobs.get_process_id();
        let fence = self.cancellations.widen_fence(key, cancellation.fence);
        if (self.cancellations).record_fence(now, key, cancellation, process_id) {
            self.apply_fence(now, key, fence, out);
        }
    }

    /// Any call that this node has of `key` may predate the cancellation of `fence`.
    pub(super) fn apply_fence(&mut self, now: Time, key: Key, fence: Fence, out: &mut impl Outbox) {
        let Some(job) = self.jobs.find_job_mut(key) else {
            return;
        };
        let may_run = !matches!(
            job.phase,
            Phase::Running(_) | Phase::Saving | Phase::Hashing { .. }
        );
        // A submitter's device may have timed out, and a replica restarts a job that is still pending.
        job.has_confirmed_caller = !may_run
            || job.waiters.has_detached_call()
                && job.waiters.has_other_detached_caller(fence.caller);
        if job.has_confirmed_caller {
            return self.update_suspension(now, key, out);
        }
        job.waiters.reset_detached_flow();
        job.generation = None;
        (job.waiters.iter_mut()).for_each(|waiter| waiter.checked_at = None);
        self.check_callers(now, key, out);
    }

    pub(super) fn is_blocked(&self, now: Time, key: Key) -> bool {
        self.cancellations.is_locked(now, key) || self.needs_confirmation(key)
    }

    fn needs_confirmation(&self, key: Key) -> bool {
        self.cancellations.find_fence(key).is_some()
            && !self.jobs.get_job(key).has_confirmed_caller
            && !self.engine.has_local_outcome(key)
    }

    /// Asks whether the calls of a cancelled identity, or delayed ones, are still pending. A copy of a
    /// call that has had its reply would otherwise restart the work.
    pub(super) fn check_callers(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let Some(job) = self.jobs.find_job_mut(key) else {
            return;
        };
        let is_delayed =
            job.waiters.has_only_delayed_calls() && matches!(job.phase, Phase::Suspended(_));
        let cutoff = self.cancellations.find_cutoff(key);
        if is_delayed || cutoff.is_some() && !self.engine.has_local_outcome(key) {
            job.callers_checked_at = now;
            match cutoff {
                Some((fence, Cutoff::Unknown)) => self.start_cutoff_query(now, key, fence, out),
                Some((_, Cutoff::Requested)) => {}
                _ => self.send_checks(now, key, out),
            }
        }
        self.update_suspension(now, key, out);
    }

    /// A job that is already confirmed asks only about new calls, which may be cancelled ones.
    fn send_checks(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let job = self.jobs.get_job_mut(key);
        let was_confirmed = job.has_confirmed_caller && job.waiters.has_recent_call;
        let mut checks = Vec::new();
        for waiter in job.waiters.iter_mut().filter(|waiter| waiter.is_call()) {
            if !was_confirmed || waiter.checked_at.is_none() && !waiter.is_handoff {
                let check_id = waiter.checked_at.get_or_insert(now).as_nanos();
                checks.push((waiter.face, waiter.token, waiter.is_handoff, check_id));
            }
        }
        for (face, token, is_handoff, check_id) in checks {
            if is_handoff {
                self.cancellations.send_fence(key, face, out);
                LinkMessage::CheckWaiter(token).send(face, out);
            } else {
                LinkMessage::CheckCall(token, check_id).send(face, out);
            }
        }
    }

    /// The node behind `face` has confirmed that its Interest with `token` is still pending.
    pub(super) fn handle_confirmation(
        &mut self,
        now: Time,
        face: FaceId,
        token: u64,
        out: &mut impl Outbox,
    ) {
        self.interest_ages.record_confirmation(now, face);
        match self.jobs.find_key(face, token) {
            Some(key) => {
                let job = self.jobs.get_job_mut(key);
                (job.has_confirmed_caller, job.waiters.has_recent_call) = (true, true);
                (self.submissions.acceptances).record_confirmation(key, face, token);
                self.update_suspension(now, key, out);
            }
            None => self.queries.record_confirmation(face, token),
        }
    }

    /// Suspends a blocked job that has reached its queue, or resumes one that is no longer blocked.
    pub(super) fn update_suspension(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let Some(job) = self.jobs.find_job(key) else {
            return;
        };
        let is_suspended = matches!(job.phase, Phase::Suspended(_));
        if is_suspended && !job.waiters.has_call() {
            self.leave_phase(now, key, out);
            self.admit_job(now, key, None, Preparation::None, out);
        } else if is_suspended && job.waiters.has_recent_call && !self.is_blocked(now, key) {
            self.readmit_job(now, key, out);
        } else if !is_suspended && self.suspend_blocked_job(now, key, out) {
            self.update_suspension(now, key, out);
        }
    }

    /// Returns whether the job was blocked and about to run. Earlier phases lead to the queue.
    pub(super) fn suspend_blocked_job(
        &mut self,
        now: Time,
        key: Key,
        out: &mut impl Outbox,
    ) -> bool {
        let is_blocked = self.is_blocked(now, key)
            && matches!(
                self.jobs.get_job(key).phase,
                Phase::Queued(_)
                    | Phase::Overflowing { .. }
                    | Phase::Parked(_)
                    | Phase::HandedOff { .. }
                    | Phase::Claiming(_)
                    | Phase::Granted { .. }
            );
        if is_blocked {
            let work = self.interrupt_job(now, key, out);
            self.set_phase(key, Phase::Suspended(work));
        }
        is_blocked
    }

    /// Ends the operation and the phase of a job that has not started, and returns its inputs.
    pub(super) fn interrupt_job(
        &mut self,
        now: Time,
        key: Key,
        out: &mut impl Outbox,
    ) -> Option<Box<RunnableJob>> {
        self.engine.cancel_operation(now, key);
        self.engine.leave_upload_election(key, false);
        self.jobs.get_job_mut(key).end_lookup();
        self.leave_phase(now, key, out).into_work()
    }

    /// A detached call may outlive its caller, so its timestamp must replace the confirmation. That is
    /// sound only if no work was cancelled, since progress renews the timestamp of an earlier call.
    fn has_later_detached_call(&self, key: Key) -> bool {
        let cutoff = self.cancellations.find_cutoff_of_absent_work(key);
        let mut calls = self.jobs.get_job(key).waiters.iter_calls();
        cutoff.is_some_and(|cutoff| {
            calls.any(|call| call.is_detached_call() && !call.is_handoff && call.timestamp > cutoff)
        })
    }

    pub(super) fn revalidate_suspended_job(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let is_locked = self.cancellations.is_locked(now, key);
        let is_unconfirmed = self.needs_confirmation(key);
        let job = self.jobs.get_job_mut(key);
        if is_locked {
            job.record_advance(now, None);
        } else if job.waiters.has_only_delayed_calls() {
            self.revalidate_delayed_job(now, key, out);
        } else if is_unconfirmed && now - job.callers_checked_at >= CONFIRMATION_TIMEOUT {
            if self.has_later_detached_call(key) {
                self.jobs.get_job_mut(key).has_confirmed_caller = true;
                return self.update_suspension(now, key, out);
            }
            let message = "the work was cancelled, and no device has confirmed a later call";
            let reply = Reply::new_failure(ErrorCode::Unavailable, message);
            self.finish_job(now, key, reply, out);
        } else {
            self.update_suspension(now, key, out);
        }
    }
}
