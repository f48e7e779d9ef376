//! Answers lookups and cancellations. Neither ever starts work.

use nearfield_claims::Storage;
use nearfield_wire::link::RequestState;
use nearfield_wire::{Attachments, ErrorCode, Identity, IdentityRef, Key, Method, Outbox, Time};

use super::Executor;
use crate::Action;
use crate::job::Phase;
use crate::peer_message::PeerMessage;
use crate::queries::{Answer, Query, Question, Requester};
use crate::reply::{Refusal, Reply};
use crate::waiters::Waiter;

impl<S: Storage> Executor<S> {
    /// Answers from this node's job if there is one. Otherwise the lookup asks the replicas, then
    /// the other nodes, and then the replicas again, in case the work has finished in between.
    pub(super) fn handle_lookup(
        &mut self,
        now: Time,
        identity: IdentityRef<'_>,
        waiter: Waiter,
        out: &mut impl Outbox,
    ) {
        let job = self.jobs.find_job(identity.compute_key());
        let job = job.filter(|job| job.identity.as_ref() == identity);
        match job.and_then(|job| Some(Reply::Status(job.get_request_state()?, job.fraction))) {
            Some(reply) => self.answer_waiter(now, identity, waiter, &reply, out),
            None => self.add_waiter(now, identity, waiter, Attachments::default(), out),
        }
    }

    /// Continues the lookups of a job for which the replicas have no outcome.
    pub(super) fn continue_lookups(&mut self, now: Time, key: Key, out: &mut impl Outbox) {
        let is_new_lookup = |waiter: &Waiter| !waiter.is_call() && !waiter.has_asked_peers;
        for waiter in self.jobs.remove_waiters(key, is_new_lookup) {
            let identity = self.jobs.get_job(key).identity.clone();
            self.start_query(now, identity, waiter, out);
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

    /// Puts the question of `waiter` to every compute node, this one included.
    pub(super) fn start_query(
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
        let (key, question) = (identity.compute_key(), Question::new(&waiter));
        let id = (self.queries).start_query(now, identity, waiter, self.work_stealer.iter_peers());
        let message = PeerMessage::Query { id, key, question };
        (self.work_stealer.iter_peers()).for_each(|face| message.send(face, out));
        let requester = Requester {
            face: None,
            query_id: id,
        };
        self.answer_question(now, key, question, requester, out);
    }

    /// The answer to the cancellation of a running job follows the end of its execution.
    pub(super) fn answer_question(
        &mut self,
        now: Time,
        key: Key,
        question: Question,
        requester: Requester,
        out: &mut impl Outbox,
    ) {
        let Some(job) = self.jobs.find_job_mut(key) else {
            return self.send_answer(requester, Answer::Absent, out);
        };
        let (caller, is_privileged) = match question {
            Question::Lookup => {
                let answer = Answer::from_state(job.get_request_state(), job.fraction);
                return self.send_answer(requester, answer, out);
            }
            Question::MayCancel { caller } => (caller, false),
            Question::Cancel {
                caller,
                is_privileged,
            } => (caller, is_privileged),
        };
        let answer = match &mut job.phase {
            Phase::Running(running) if is_privileged => {
                if running.cancellers.is_empty() {
                    (self.actions).push_back(Action::CancelExecution(running.execution_id));
                }
                return running.cancellers.push(requester);
            }
            Phase::Running(_) => Answer::Started,
            // The caller may repeat the cancellation once the crash has been recorded.
            Phase::Crashed { .. } => Answer::Silent,
            Phase::Saving | Phase::Hashing { .. } => Answer::Finished,
            // The node that runs the work answers, and tells this one.
            Phase::Attached(_) | Phase::HandedOff { .. } | Phase::Resetting => Answer::Absent,
            Phase::LookingUp(None) if !job.waiters.has_call() => Answer::Absent,
            _ if !is_privileged && !job.waiters.is_requested_only_by(caller) => Answer::Shared,
            _ if matches!(question, Question::MayCancel { .. }) => Answer::Queued,
            _ => {
                self.abort_job(now, key, Reply::new_cancelled(), out);
                Answer::Cancelled
            }
        };
        self.send_answer(requester, answer, out);
    }

    pub(super) fn send_answer(
        &mut self,
        requester: Requester,
        answer: Answer,
        out: &mut impl Outbox,
    ) {
        let id = requester.query_id;
        match requester.face {
            Some(face) => PeerMessage::Answer { id, answer }.send(face, out),
            None => self.queries.record_answer(id, None, answer),
        }
    }

    pub(super) fn finish_query(&mut self, now: Time, query: Query, out: &mut impl Outbox) {
        let Query {
            identity,
            mut waiter,
            answer,
            ..
        } = query;
        let reply = match answer {
            Answer::Absent | Answer::Silent if waiter.method == Method::Lookup => {
                waiter.has_asked_peers = true;
                return self.handle_lookup(now, identity.as_ref(), waiter, out);
            }
            Answer::Queued if waiter.method == Method::Cancel => {
                waiter.has_asked_peers = true;
                return self.start_query(now, identity, waiter, out);
            }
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
            Answer::Started => Reply::new_failure(
                ErrorCode::Forbidden,
                "the request is running; this token may cancel only queued work",
            ),
        };
        self.answer_waiter(now, identity.as_ref(), waiter, &reply, out);
    }
}
