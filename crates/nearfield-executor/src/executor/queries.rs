//! Answers lookups and cancellations. Neither ever starts work.

use nearfield_replication::Storage;
use nearfield_wire::link::{LinkMessage, RequestState};
use nearfield_wire::{
    Attachments, ErrorCode, Identity, IdentityRef, InterestFlags, Key, Method, Outbox, Time,
};

use super::Executor;
use crate::job::Phase;
use crate::queries::{Answer, Purpose, Query, QueryKind, QueryResult, Round};
use crate::reply::{Refusal, Reply};
use crate::waiters::Waiter;

impl<S: Storage> Executor<S> {
    /// Answers from this node's job if there is one. Otherwise the lookup asks the replicas, for
    /// an outcome, then for a job, and then for an outcome again, in case the work has finished in between.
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
            Some(reply) => self.answer_waiter(now, identity, waiter, &reply, out),
            None => self.add_waiter(now, (key, identity), waiter, Attachments::default(), out),
        }
    }

    /// Continues the lookups of a job for which the replicas have no outcome.
    pub(super) fn continue_lookups(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let is_new_lookup = |waiter: &Waiter| !waiter.is_call() && !waiter.has_queried_peers;
        for waiter in self.jobs.remove_waiters(key, is_new_lookup) {
            let identity = self.jobs.get_job(key).identity.clone();
            self.start_request_query(now, identity, waiter, out);
        }
        let job = self.jobs.get_job(key);
        if job.waiters.has_lookup() && !matches!(job.phase, Phase::Attached(_)) {
            let message = "the request has no saved outcome, and is neither queued nor running";
            let reply = Reply::new_failure(ErrorCode::NotFound, message);
            self.answer_waiters(now, key, |waiter| !waiter.is_call(), &reply, out);
        }
    }

    pub(super) fn answer_lookups_with_progress(
        &mut self,
        now: Time,
        key: Key,
        out: &mut impl Outbox,
    ) {
        let reply = Reply::Status(RequestState::Running, self.jobs.get_job(key).fraction);
        self.answer_waiters(now, key, |waiter| !waiter.is_call(), &reply, out);
    }

    /// Asks which nodes have a job for the lookup or the cancellation `waiter`.
    pub(super) fn start_request_query(
        &mut self,
        now: Time,
        identity: Identity,
        waiter: Waiter,
        out: &mut impl Outbox,
    ) {
        if self.queries.is_full() {
            let reply = Refusal::TooManyQueries.into();
            return self.answer_waiter(now, identity.as_ref(), waiter, &reply, out);
        }
        self.query_replicas(now, identity, waiter, Round::Search, out);
    }

    /// A cancellation that was delayed until after its reply would end the work of a later call. So
    /// the device must still be waiting once the jobs `job_ids` are known.
    fn request_confirmation(
        &mut self,
        now: Time,
        identity: Identity,
        waiter: Waiter,
        job_ids: Vec<u64>,
        out: &mut impl Outbox,
    ) {
        let (face, token) = (waiter.face, waiter.token);
        let purpose = Purpose::Request(identity, waiter, Round::Confirmation);
        let id = (self.queries).start_query(now, purpose, QueryKind::Lookup, [face].into_iter());
        let query_result = QueryResult {
            job_ids,
            ..QueryResult::default()
        };
        self.queries.record_answer(id, None, query_result);
        match self.queries.legacy_faces.contains(&face) {
            true => self.queries.record_confirmation(face, token),
            false => LinkMessage::CheckWaiter(token).send(face, out),
        }
    }

    pub(super) fn finish_query(&mut self, now: Time, query: Query, out: &mut impl Outbox) {
        let (mut identity, mut waiter, round) = match query.purpose {
            Purpose::Relay(requester) => {
                return self.send_answer(requester, query.query_result, out);
            }
            Purpose::OrphanSearch(identity) => {
                return self.stop_orphan(now, &identity, query.query_result, out);
            }
            Purpose::OrphanStop => return,
            Purpose::Request(identity, waiter, round) => (identity, waiter, round),
        };
        let QueryResult {
            mut answer,
            job_ids,
            other_version,
            has_silent_node,
            has_submission,
        } = query.query_result;
        let is_absent = matches!(answer, Answer::Absent | Answer::Silent);
        match (round, other_version) {
            (Round::Search, Some((state, version))) if is_absent => {
                identity = IdentityRef {
                    version: &version,
                    ..identity.as_ref()
                }
                .to_identity();
                answer = state;
                if waiter.method == Method::Cancel {
                    waiter.flags.remove(InterestFlags::ANY_VERSION);
                    return self.start_request_query(now, identity, waiter, out);
                }
            }
            (Round::Search, _) if is_absent && waiter.method == Method::Lookup => {
                waiter.has_queried_peers = true;
                return self.handle_lookup(now, identity.as_ref(), waiter, out);
            }
            // A silent holder may have a job of its own, which it would start on its return.
            (Round::Search | Round::Suspension { .. }, _) if has_silent_node && has_submission => {
                answer = Answer::Silent;
            }
            (Round::Search, _) if is_cancellable(&waiter, answer) => {
                return self.request_confirmation(now, identity, waiter, job_ids, out);
            }
            (Round::Confirmation, _) if answer == Answer::Queued => {
                return self.query_replicas(
                    now,
                    identity,
                    waiter,
                    Round::Suspension { job_ids },
                    out,
                );
            }
            // The named jobs have ended, or have moved to another node.
            (Round::Suspension { .. }, _) if answer == Answer::Absent => {
                return self.start_request_query(now, identity, waiter, out);
            }
            (Round::Suspension { job_ids: named_ids }, _) if answer == Answer::Cancelled => {
                let round = Round::Completion {
                    job_ids: named_ids,
                    suspended_ids: job_ids,
                };
                return self.query_replicas(now, identity, waiter, round, out);
            }
            // Some of the suspended work has resumed, or its node has fallen silent.
            (Round::Completion { .. }, _) if answer != Answer::Cancelled => {
                return self.start_request_query(now, identity, waiter, out);
            }
            _ => {}
        }
        let reply = match answer {
            Answer::Queued => Reply::Status(RequestState::Queued, None),
            Answer::Running { fraction } => Reply::Status(RequestState::Running, fraction),
            Answer::Cancelled => Reply::Status(RequestState::Cancelled, None),
            Answer::Absent => Reply::new_failure(
                ErrorCode::NotFound,
                "the request is neither queued nor running",
            ),
            Answer::Finished => Reply::new_failure(
                ErrorCode::NotFound,
                "the request has finished, and its outcome is being saved",
            ),
            Answer::Silent => Reply::new_failure(
                ErrorCode::Unavailable,
                "a compute node that may have the request has not answered",
            ),
            Answer::Shared => Reply::new_failure(
                ErrorCode::Forbidden,
                "other devices have requested the same work; this token may not cancel it",
            ),
            Answer::Started if waiter.may_cancel_running() => Reply::new_failure(
                ErrorCode::Forbidden,
                "the request is running in a batch, which cannot stop without its other requests",
            ),
            Answer::Started => Reply::new_failure(
                ErrorCode::Forbidden,
                "the request is running; this token may cancel only queued work",
            ),
        };
        self.answer_waiter(now, identity.as_ref(), waiter, &reply, out);
    }
}

/// Returns whether `answer` to [`QueryKind::MayCancel`] lets the cancellation `waiter` proceed.
fn is_cancellable(waiter: &Waiter, answer: Answer) -> bool {
    let needs_privilege = matches!(answer, Answer::Shared | Answer::Started);
    waiter.method == Method::Cancel
        && (answer == Answer::Queued || needs_privilege && waiter.may_cancel_running())
}
