//! Answers lookups and cancellations. Neither ever starts work.

use std::time::Duration;

use nearfield_replication::{FailureReason, JobRecord, JobState, Storage};
use nearfield_wire::link::RequestState;
use nearfield_wire::{
    Attachments, ErrorCode, Identity, IdentityRef, InterestFlags, Key, Method, Outbox, Time,
};

use super::Executor;
use crate::job::{Job, Phase};
use crate::peer_message::{Answer, JobQuery, QueryKind, QueryResult};
use crate::queries::{Query, QueryContinuation, has_replica_quorum, may_miss_submission};
use crate::reply::{Refusal, Reply};
use crate::submissions::Continuation;
use crate::waiters::Waiter;

/// A lookup that is younger than this repeats a query that fewer than two replicas have answered.
const QUERY_RETRY_PERIOD: Duration = Duration::from_secs(2);

impl<S: Storage> Executor<S> {
    /// A lookup asks the replicas for an outcome, then for a job in memory or a submitted one, and then for an outcome again, in
    /// case the work has finished in between. If this node has a job, it starts with the second
    /// step, because the job may not yet know that another node has saved an outcome.
    pub(super) fn handle_lookup(
        &mut self,
        now: Time,
        identity: IdentityRef<'_>,
        waiter: Waiter,
        out: &mut impl Outbox,
    ) {
        let key = identity.compute_key();
        let job = self.jobs.find_job(key);
        let job = job.filter(|job| job.identity.as_ref() == identity);
        match job.and_then(|job| Some(Reply::Status(job.get_request_state()?, job.fraction))) {
            Some(reply) if waiter.was_found_unsaved || self.is_executing(now, key) => {
                self.answer_waiter(now, identity, waiter, &reply, out)
            }
            Some(_) => self.start_request_query(now, identity.to_identity(), waiter, out),
            None => self.add_waiter(now, (key, identity), waiter, Attachments::default(), out),
        }
    }

    /// Repeats the queries of the lookups that have waited to learn whether an outcome is saved.
    pub(super) fn resume_lookups(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let job = self.jobs.get_job_mut(key);
        for waiter in job.waiters.iter_mut().filter(|waiter| !waiter.is_call()) {
            waiter.has_queried_peers &= waiter.was_found_unsaved;
            waiter.was_found_unsaved |= waiter.has_arrived_by(job.unsaved_at);
        }
        self.query_peers_for_lookups(now, key, out);
    }

    /// A lookup waits in a job while an outcome may be saved. That must not last as long as the work.
    pub(super) fn repeat_inconclusive_queries(&mut self, now: Time, out: &mut impl Outbox) {
        let is_due = |job: &Job| job.waiters.has_lookup() && job.get_request_state().is_some();
        for key in self.jobs.list_keys(is_due) {
            self.resume_lookups(now, key, out);
        }
    }

    /// Removes the job's lookups that have not yet asked the other nodes for a job, and asks them.
    pub(super) fn query_peers_for_lookups(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let is_new_lookup = |waiter: &Waiter| !waiter.is_call() && !waiter.has_queried_peers;
        for waiter in self.jobs.remove_waiters(key, is_new_lookup) {
            let identity = self.jobs.get_job(key).identity.clone();
            self.start_request_query(now, identity, waiter, out);
        }
    }

    /// Continues the lookups of a job for which the replicas have no outcome.
    pub(super) fn continue_lookups(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        self.query_peers_for_lookups(now, key, out);
        let job = self.jobs.get_job(key);
        if job.waiters.has_lookup() && !matches!(job.phase, Phase::Attached(_)) {
            let message = "the request has no saved outcome, and is neither queued nor running";
            let not_found = Reply::new_failure(ErrorCode::NotFound, message);
            let identity = job.identity.clone();
            for mut waiter in self.jobs.remove_waiters(key, |waiter| !waiter.is_call()) {
                let job_reply = waiter.job_reply.take();
                let reply = job_reply.as_deref().unwrap_or(&not_found);
                self.answer_waiter(now, identity.as_ref(), waiter, reply, out);
            }
        }
    }

    pub(super) fn answer_lookups_with_progress(
        &mut self,
        now: Time,
        key: Key,
        out: &mut impl Outbox,
    ) {
        let reply = Reply::Status(RequestState::Running, self.jobs.get_job(key).fraction);
        self.answer_waiters(now, key, |waiter| waiter.was_found_unsaved, &reply, out);
    }

    /// Asks which nodes have a job for the lookup or the cancellation `waiter`.
    pub(super) fn start_request_query(
        &mut self,
        now: Time,
        identity: Identity,
        waiter: Waiter,
        out: &mut impl Outbox,
    ) {
        if self
            .queries
            .is_full(self.submissions.register.count_lookups())
        {
            let reply = Refusal::TooManyQueries.into();
            return self.answer_waiter(now, identity.as_ref(), waiter, &reply, out);
        }
        if waiter.method == Method::Cancel {
            // This node may have begun to exit. Its router can still move the cancellation.
            if self.announcer.is_draining() && self.has_finished_work() {
                let reply = Refusal::Draining.into();
                return self.answer_waiter(now, identity.as_ref(), waiter, &reply, out);
            }
            return self.start_cancellation(now, identity, Some(waiter), out);
        }
        let mut query = JobQuery::new(&identity, QueryKind::Lookup, Default::default());
        query.includes_other_versions = waiter.flags.contains(InterestFlags::ANY_VERSION);
        self.query_replicas(now, QueryContinuation::Lookup(identity, waiter), query, out);
    }

    pub(super) fn finish_query(&mut self, now: Time, query: Query, out: &mut impl Outbox) {
        let result = query.query_result;
        match query.continuation {
            QueryContinuation::Relay(requester) => {
                (self.queries).send_answer(requester, result, out)
            }
            QueryContinuation::Notification => {}
            QueryContinuation::Cutoff(key, fence) => {
                self.finish_cutoff_query(now, key, fence, &result, out)
            }
            QueryContinuation::Lookup(identity, waiter) => {
                self.finish_lookup(now, identity, waiter, result, out)
            }
            QueryContinuation::Retry(identity, waiter) => {
                self.start_request_query(now, identity, waiter, out)
            }
            QueryContinuation::Submit(key, time) => {
                self.finish_outcome_query(now, key, time, &result, out)
            }
            QueryContinuation::Cancellation(request, round) => {
                self.finish_round(now, request, round, result, out)
            }
        }
    }

    /// Returns whether the answers to a lookup show that no outcome was saved when it was sent.
    pub(super) fn is_proven_unsaved(&self, key: Key, result: &QueryResult) -> bool {
        !result.claim_holders.is_empty()
            || !result.has_outcome && has_replica_quorum(&self.engine, key, result)
    }

    /// Makes the job of `key` read an outcome that a replica has, unless it is about to get one.
    pub(super) fn fetch_outcome(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        match self.jobs.find_job(key).map(|job| &job.phase) {
            Some(Phase::Queued(_)) => self.start_lookup(now, key),
            Some(
                Phase::Reading { .. }
                | Phase::Uploading { .. }
                | Phase::Overflowing { .. }
                | Phase::Parked(_)
                | Phase::HandedOff { .. }
                | Phase::Deferred(_),
            ) => self.restart_with_lookup(now, key, out),
            _ => {}
        }
    }

    fn finish_lookup(
        &mut self,
        now: Time,
        identity: Identity,
        mut waiter: Waiter,
        result: QueryResult,
        out: &mut impl Outbox,
    ) {
        let key = identity.compute_key();
        waiter.was_found_unsaved |= self.is_proven_unsaved(key, &result);
        if !waiter.was_found_unsaved {
            waiter.has_queried_peers = true;
            if result.has_outcome {
                self.fetch_outcome(now, key, out);
            }
            return self.add_waiter(
                now,
                (key, identity.as_ref()),
                waiter,
                Attachments::default(),
                out,
            );
        }
        let Some(reply) = describe_state(result.answer) else {
            // A queued call is on one node only, and the others have answered before it could move.
            if result.has_silent_node && !std::mem::replace(&mut waiter.has_repeated_query, true) {
                let time = now.max(self.queries.failover_deadline);
                return (self.queries)
                    .start_timer(time, QueryContinuation::Retry(identity, waiter));
            }
            let (continuation, register) = (
                Continuation::Lookup(waiter, result),
                &mut self.submissions.register,
            );
            return register.start_read(now, identity, continuation, &mut self.engine);
        };
        self.answer_waiter(now, identity.as_ref(), waiter, &reply, out);
    }

    /// Continues a lookup whose query has had `result` with the `record` of its submitted job.
    pub(super) fn finish_job_lookup(
        &mut self,
        now: Time,
        mut identity: Identity,
        mut waiter: Waiter,
        result: QueryResult,
        record: Result<Option<JobRecord>, FailureReason>,
        out: &mut impl Outbox,
    ) {
        let key = identity.compute_key();
        let is_inconclusive = record.is_err()
            || !result.has_outcome && may_miss_submission(&self.engine, key, &result);
        let should_repeat = !has_replica_quorum(&self.engine, key, &result)
            && now - waiter.received_at < QUERY_RETRY_PERIOD;
        let other_work = (result.other_version)
            .and_then(|(answer, version)| Some((describe_state(answer)?, version)));
        let state = record.ok().flatten().map(|record| record.state);
        let reply = match (state, other_work) {
            (Some(JobState::Pending(_)), _) if !result.has_outcome => {
                Reply::Status(RequestState::Queued, None)
            }
            (state, Some((reply, version))) if !matches!(state, Some(JobState::Pending(_))) => {
                identity = identity.with_version(&version);
                reply
            }
            _ if is_inconclusive && !should_repeat => {
                let message =
                    "two nodes that may have the request as a submitted job have not answered";
                Reply::new_failure(ErrorCode::Unavailable, message)
            }
            (state, _) => {
                waiter.has_queried_peers = !is_inconclusive;
                waiter.job_reply = match state {
                    Some(JobState::Pending(_)) => describe_state(Answer::Queued).map(Box::new),
                    Some(JobState::Failed(message)) => {
                        Some(Reply::new_failure(ErrorCode::FunctionError, message).into())
                    }
                    _ => None,
                };
                return self.handle_lookup(now, identity.as_ref(), waiter, out);
            }
        };
        self.answer_waiter(now, identity.as_ref(), waiter, &reply, out);
    }
}

fn describe_state(answer: Answer) -> Option<Reply> {
    match answer {
        Answer::Queued => Some(Reply::Status(RequestState::Queued, None)),
        Answer::Running { fraction } => Some(Reply::Status(RequestState::Running, fraction)),
        _ => None,
    }
}
