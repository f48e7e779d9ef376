//! What the three rounds of a cancellation do on one node, and what keeps the work from restarting.
//!
//! The first round names the jobs and submissions. The second stops a run, but only suspends the
//! rest, because another node may yet refuse. The third ends what was suspended.

use std::time::Duration;

use nearfield_replication::Storage;
use nearfield_wire::link::LinkMessage;
use nearfield_wire::{ErrorCode, FaceId, Key, Outbox, Time};

use super::Executor;
use crate::Action;
use crate::job::{Phase, Suspension};
use crate::queries::{Answer, CANCEL_TIMEOUT, JobQuery, QueryKind, QueryResult, Requester};
use crate::reply::Reply;
use crate::waiters::Waiter;

/// Work resumes after this long if the third round of its cancellation does not follow.
const SUSPENSION_TIMEOUT: Duration = CANCEL_TIMEOUT.saturating_add(Duration::from_secs(1));

/// A call of cancelled work fails if its edge router has not confirmed it within this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

impl<S: Storage> Executor<S> {
    /// Answers the first or the second round. Returns `None` if the end of a run will answer.
    pub(super) fn prepare_cancellation(
        &mut self,
        now: Time,
        query: &JobQuery,
        (caller, is_privileged): (u64, bool),
        requester: Requester,
        out: &mut impl Outbox,
    ) -> Option<QueryResult> {
        let is_first_round = matches!(query.kind, QueryKind::MayCancel { .. });
        let mut query_result = self.prepare_submissions(now, query, (caller, is_privileged));
        let job = self.jobs.find_job_mut(query.key);
        let Some(job) = job.filter(|job| query.covers_id(job.id)) else {
            if !is_first_round {
                self.cancelled_keys.insert(query.key);
                self.check_callers(now, query.key, out);
            }
            return Some(query_result);
        };
        let job_id = job.id;
        let answer = match &mut job.phase {
            Phase::Running(running)
                if is_privileged
                    && !(self.scheduler)
                        .has_batch_mates(running.work.function_index, running.run_id) =>
            {
                if running.cancellers.is_empty() {
                    (self.actions).push_back(Action::CancelExecution(running.execution_id));
                }
                running.cancellers.push(requester);
                return None;
            }
            Phase::Running(_) => Answer::Started,
            // The caller may repeat the cancellation once the crash has been recorded.
            Phase::Crashed { .. } => Answer::Silent,
            Phase::Saving | Phase::Hashing { .. } => Answer::Finished,
            // The node that runs the work answers, and tells this one.
            Phase::Attached(_) | Phase::HandedOff { .. } | Phase::Resetting => Answer::Absent,
            Phase::LookingUp(None) if !job.waiters.has_call() => Answer::Absent,
            _ if query_result.answer == Answer::Shared => Answer::Shared,
            _ if !is_privileged && !job.waiters.is_requested_only_by(caller) => Answer::Shared,
            _ if is_first_round => Answer::Queued,
            _ => {
                self.suspend_job(now, query.key, Suspension::Cancellation, out);
                Answer::Cancelled
            }
        };
        query_result.merge(answer.into());
        if is_first_round || answer == Answer::Cancelled {
            query_result.job_ids.push(job_id);
        }
        Some(query_result)
    }

    fn prepare_submissions(
        &mut self,
        now: Time,
        query: &JobQuery,
        (caller, is_privileged): (u64, bool),
    ) -> QueryResult {
        let mut query_result = QueryResult::default();
        let mut ids = self.submissions.list_ids(query.key);
        ids.retain(|id| query.covers_id(*id) && !self.engine.has_local_outcome(query.key));
        let is_first_round = matches!(query.kind, QueryKind::MayCancel { .. });
        let has_job = (self.jobs.find_job(query.key)).is_some_and(|job| job.waiters.has_call());
        for &id in &ids {
            let submission = self
                .submissions
                .find_submission(id)
                .expect("the copy exists");
            if !is_first_round {
                submission.postpone_start(now + SUSPENSION_TIMEOUT);
            }
            // Only the node that has the job knows whether it can be cancelled.
            let answer = match (has_job || submission.has_recent_job(now), is_first_round) {
                _ if !is_privileged && !submission.is_requested_only_by(caller) => Answer::Shared,
                (true, true) => Answer::Silent,
                (true, false) => Answer::Absent,
                (false, true) => Answer::Queued,
                (false, false) => Answer::Cancelled,
            };
            query_result.merge(answer.into());
        }
        QueryResult {
            answer: query_result.answer,
            has_submission: !ids.is_empty(),
            job_ids: ids,
            ..QueryResult::default()
        }
    }

    /// Answers the third round with those of `job_ids` that have ended.
    pub(super) fn complete_cancellation(
        &mut self,
        now: Time,
        key: Key,
        job_ids: &[u64],
        out: &mut impl Outbox,
    ) -> QueryResult {
        self.cancelled_keys.insert(key);
        for id in self.submissions.list_ids(key) {
            if job_ids.contains(&id) {
                self.end_submission(now, id, out);
            }
        }
        let mut query_result = QueryResult::default();
        (query_result.job_ids).extend(job_ids.iter().filter(|id| self.submissions.has_ended(**id)));
        if !query_result.job_ids.is_empty()
            && (self.jobs.find_job(key)).is_some_and(|job| job_ids.contains(&job.id))
        {
            self.abort_submitted_job(now, key, out);
        }
        if let Some(job) = self.jobs.find_job(key)
            && job_ids.contains(&job.id)
            && matches!(job.phase, Phase::Suspended(Suspension::Cancellation, _))
        {
            query_result.job_ids.push(job.id);
            // The second round has not checked the caller's right to cancel later calls.
            let suspended_at = job.phase_started_at;
            let is_cancelled = |waiter: &Waiter| waiter.received_at <= suspended_at;
            if job.waiters.iter_all().all(is_cancelled) {
                self.finish_job(now, key, Reply::new_cancelled(), out);
            } else {
                self.answer_waiters(now, key, is_cancelled, &Reply::new_cancelled(), out);
                let job = self.jobs.get_job_mut(key);
                job.waiters.reset_detached_flow();
                job.has_confirmed_caller = false;
                self.readmit_job(now, key, out);
            }
        }
        self.check_callers(now, key, out);
        query_result
    }

    /// Suspends a job of work that has been cancelled before, until an edge router confirms one of
    /// its calls. A copy of a cancelled call that a router has delayed would otherwise restart it.
    pub(super) fn check_callers(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let Some(job) = self.jobs.find_job(key) else {
            return;
        };
        let is_checked = matches!(job.phase, Phase::Suspended(Suspension::Confirmation, _));
        let can_ask = |waiter: &Waiter| {
            !waiter.is_handoff && !self.queries.legacy_faces.contains(&waiter.face)
        };
        if job.has_confirmed_caller
            || !is_checked && !job.phase.is_waiting()
            || job.waiters.iter_calls().next().is_none()
        {
            return;
        } else if !job.waiters.iter_calls().all(can_ask) || self.engine.has_local_outcome(key) {
            return self.confirm_caller(now, key, out);
        }
        for waiter in job.waiters.iter_calls() {
            LinkMessage::CheckWaiter(waiter.token).send(waiter.face, out);
        }
        if !is_checked {
            self.suspend_job(now, key, Suspension::Confirmation, out);
        }
    }

    /// The router behind `face` has confirmed that its Interest with `token` is still pending.
    pub(super) fn handle_confirmation(
        &mut self,
        now: Time,
        face: FaceId,
        token: u64,
        out: &mut impl Outbox,
    ) {
        match self.jobs.find_key(face, token) {
            Some(key) => self.confirm_caller(now, key, out),
            None => self.queries.record_confirmation(face, token),
        }
    }

    pub(super) fn review_suspended_job(
        &mut self,
        now: Time,
        key: Key,
        suspension: Suspension,
        out: &mut impl Outbox,
    ) {
        let job = self.jobs.get_job_mut(key);
        let duration = now - job.phase_started_at;
        match suspension {
            Suspension::Cancellation if duration < SUSPENSION_TIMEOUT => {
                job.record_advance(now, None)
            }
            Suspension::Cancellation => self.readmit_job(now, key, out),
            Suspension::Confirmation if duration < CONFIRMATION_TIMEOUT => {}
            Suspension::Confirmation => {
                let message =
                    "the work was cancelled, and no edge router has confirmed a later call";
                let reply = Reply::new_failure(ErrorCode::Unavailable, message);
                self.finish_job(now, key, reply, out);
            }
        }
    }

    fn confirm_caller(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let job = self.jobs.get_job_mut(key);
        job.has_confirmed_caller = true;
        if matches!(job.phase, Phase::Suspended(Suspension::Confirmation, _)) {
            self.readmit_job(now, key, out);
        }
    }

    fn suspend_job(&mut self, now: Time, key: Key, suspension: Suspension, out: &mut impl Outbox) {
        self.engine.cancel_operation(now, key);
        self.engine.leave_upload_election(key, false);
        let work = self.leave_phase(now, key, out).into_work();
        self.jobs.get_job_mut(key).end_lookup();
        self.set_phase(key, Phase::Suspended(suspension, work));
    }
}
