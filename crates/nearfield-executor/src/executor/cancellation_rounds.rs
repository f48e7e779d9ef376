//! Coordinates a cancellation. No round is ever repeated, so it kills at most one run.
//!
//! A refusal precedes every effect. Once there may be one, the reply is `cancelled` or `unavailable`.

use nearfield_replication::{Event, FailureReason, JobRecord, JobUpdate, Storage};
use nearfield_wire::link::{LinkMessage, RequestState};
use nearfield_wire::{ErrorCode, Identity, InterestFlags, Key, Outbox, Time};

use super::Executor;
use crate::job::Phase;
use crate::peer_message::{Answer, JobQuery, QueryKind, QueryResult};
use crate::queries::{CancellationRequest, QueryContinuation, Round, may_miss_submission};
use crate::reply::Reply;
use crate::submissions::Continuation;
use crate::waiters::Waiter;

impl<S: Storage> Executor<S> {
    /// Without `waiter`, `identity` is an orphan.
    pub(super) fn start_cancellation(
        &mut self,
        now: Time,
        identity: Identity,
        waiter: Option<Waiter>,
        out: &mut impl Outbox,
    ) {
        let id = self.jobs.allocate_id();
        let request = CancellationRequest::new(id, identity, waiter);
        self.start_next_round(now, Box::new(request), out);
    }

    fn start_next_round(
        &mut self,
        now: Time,
        mut request: Box<CancellationRequest>,
        out: &mut impl Outbox,
    ) {
        let Some(round) = request.take_next_round() else {
            let answer = request.final_answer;
            return self.end_cancellation(now, request, answer, out);
        };
        let kind = match round {
            Round::Prepare => QueryKind::Prepare,
            Round::Confirmation if request.progress.is_confirmed => {
                return self.start_next_round(now, request, out);
            }
            Round::Confirmation => return self.request_confirmation(now, request, out),
            Round::Stop => QueryKind::Stop,
            Round::Settlement | Round::Lookup => {
                return self.start_settlement(now, request, round, out);
            }
            Round::Register => {
                let identity = request.identity.clone();
                let generation = request.generation.expect("a plan follows a lock");
                let (update, continuation) = (
                    JobUpdate::Cancel { generation },
                    Continuation::Cancellation(request),
                );
                let register = &mut self.submissions.register;
                return register.start_update(
                    now,
                    identity,
                    update,
                    continuation,
                    &mut self.engine,
                );
            }
            Round::Commit => QueryKind::Commit,
        };
        let mut query = JobQuery::new(&request.identity, kind, request.cancellation.clone());
        query.includes_other_versions = matches!(round, Round::Prepare)
            && (request.waiter.iter())
                .any(|waiter| waiter.flags.contains(InterestFlags::ANY_VERSION));
        self.query_replicas(
            now,
            QueryContinuation::Cancellation(request, round),
            query,
            out,
        );
    }

    pub(super) fn finish_round(
        &mut self,
        now: Time,
        mut request: Box<CancellationRequest>,
        round: Round,
        result: QueryResult,
        out: &mut impl Outbox,
    ) {
        let answer = match (round, result.answer) {
            // A silent node without a grant has no run, and the commit finds one that starts later.
            (Round::Stop, Answer::Silent) if request.is_conclusive(&self.engine, &result) => {
                Answer::Absent
            }
            (_, answer) => answer,
        };
        let refusal = match (round, answer) {
            // A read could delay another device's submit, so a refusal precedes it.
            (Round::Prepare, answer)
                if request.cancellation.is_for_orphan
                    || answer > Answer::Queued && !request.cancellation.is_privileged() =>
            {
                return self.finish_preparation(now, request, &result, out);
            }
            // A lock stores a record, which a cancel of unknown work must not.
            (Round::Prepare, answer) => {
                let is_locking = request.may_end_work(answer);
                return self.query_register(now, request, result, is_locking);
            }
            (Round::Confirmation, Answer::Absent) => {
                request.progress.is_confirmed = true;
                None
            }
            (Round::Commit, answer) => {
                let has_escaped = answer >= Answer::Started
                    || may_miss_submission(&self.engine, request.identity.compute_key(), &result);
                let has_succeeded = request.is_conclusive(&self.engine, &result) && !has_escaped;
                // The outcome that was not saved hides that of a run which has escaped since.
                if has_succeeded && result.has_outcome && request.doubts_outcome {
                    (request.has_stopped_job, request.final_answer) = (true, Answer::Cancelled);
                    request.insert_lookup();
                    return self.start_next_round(now, request, out);
                }
                let answer = match has_succeeded && !result.has_outcome {
                    true => Answer::Cancelled,
                    false => Answer::Silent,
                };
                return self.answer_canceller(now, request, answer, out);
            }
            (Round::Stop, Answer::Absent) if result.has_outcome && request.doubts_outcome => {
                request.insert_lookup();
                None
            }
            (Round::Stop, Answer::Absent) if result.has_outcome => Some(Answer::Finished),
            (_, Answer::Finished) if request.has_stopped_job => Some(Answer::Silent),
            (_, Answer::Absent) => None,
            (_, Answer::Cancelled) => {
                request.has_stopped_job = true;
                None
            }
            (_, answer) => Some(answer),
        };
        match refusal {
            Some(answer) => self.end_cancellation(now, request, answer, out),
            None => self.start_next_round(now, request, out),
        }
    }

    /// Reads or locks the job's register, after a first round with `result`.
    fn query_register(
        &mut self,
        now: Time,
        mut request: Box<CancellationRequest>,
        result: QueryResult,
        is_locking: bool,
    ) {
        request.is_locking = is_locking;
        let (identity, register) = (request.identity.clone(), &mut self.submissions.register);
        let continuation = Continuation::Preparation(request, result);
        match is_locking {
            true => register.start_update(
                now,
                identity,
                JobUpdate::Lock,
                continuation,
                &mut self.engine,
            ),
            false => register.start_read(now, identity, continuation, &mut self.engine),
        }
    }

    /// Adds the job's `record` to the `result` of the first round.
    pub(super) fn add_job_to_preparation(
        &mut self,
        now: Time,
        mut request: Box<CancellationRequest>,
        mut result: QueryResult,
        record: Result<Option<JobRecord>, FailureReason>,
        out: &mut impl Outbox,
    ) {
        // No plan is conclusive without a quorum.
        let record = record.unwrap_or_else(|_| {
            result.answered_nodes.clear();
            None
        });
        request.generation = record.as_ref().map(|record| record.generation);
        if let Some(description) = record.as_ref().and_then(JobRecord::get_description) {
            let caller = request.cancellation.fence.caller;
            let answer = match caller.is_none_or(|caller| description.is_requested_only_by(caller))
            {
                true => Answer::Queued,
                false => Answer::Shared,
            };
            if !request.is_locking && result.answer < answer && request.may_end_work(answer) {
                return self.query_register(now, request, result, true);
            }
            result.merge(answer.into());
        }
        self.finish_preparation(now, request, &result, out);
    }

    /// A `record` that is still pending has had a submit that was confirmed after the lock, on a node that
    /// the first round has not reached, or for which the cancellation has taken too long.
    pub(super) fn finish_job_cancellation(
        &mut self,
        now: Time,
        request: Box<CancellationRequest>,
        record: Result<Option<JobRecord>, FailureReason>,
        out: &mut impl Outbox,
    ) {
        let answer = match record {
            Ok(Some(record)) if !record.is_pending() => Answer::Cancelled,
            _ => Answer::Silent,
        };
        self.finish_round(now, request, Round::Register, answer.into(), out);
    }

    /// Continues with another version's first round if `result` reports one, and else with the next round.
    fn finish_preparation(
        &mut self,
        now: Time,
        mut request: Box<CancellationRequest>,
        result: &QueryResult,
        out: &mut impl Outbox,
    ) {
        (request.progress.visited_keys).push(request.identity.compute_key());
        let other_work = (result.other_version.as_ref())
            .map(|(state, version)| (*state, request.identity.with_version(version)))
            .filter(|(_, other)| !request.progress.visited_keys.contains(&other.compute_key()));
        let is_first = request.progress.prepared_requests.is_empty();
        if let Some((state, identity)) = other_work.clone()
            && match result.answer {
                Answer::Absent => is_first || state != Answer::Absent,
                answer => is_first && answer == Answer::Silent,
            }
        {
            self.send_abort(now, &request, out);
            return self.start_next_round(now, request.create_successor(identity), out);
        }
        let plan = request.plan_rounds(&self.engine, result);
        // A refusal ends the search. A result names only one version, so a visited one may hide another.
        request.progress.has_remaining_work |= (plan.is_err() || other_work.is_none())
            && (result.other_version.as_ref()).is_some_and(|(state, _)| *state != Answer::Absent);
        if let Err(answer) = plan {
            return self.end_cancellation(now, request, answer, out);
        }
        if let Some((_, identity)) = other_work.filter(|(state, _)| *state != Answer::Absent) {
            let successor = request.create_successor(identity);
            let prepared = std::mem::replace(&mut request, successor);
            request.progress.prepared_requests.push(*prepared);
        }
        self.start_next_round(now, request, out);
    }

    /// `answer` is a refusal, unless the commit has succeeded.
    fn end_cancellation(
        &mut self,
        now: Time,
        request: Box<CancellationRequest>,
        answer: Answer,
        out: &mut impl Outbox,
    ) {
        if answer != Answer::Cancelled {
            self.send_abort(now, &request, out);
        }
        self.answer_canceller(now, request, answer, out);
    }

    /// A copy of a cancellation that arrives after its reply would end the work of a later call. So
    /// the device must still be waiting once the jobs are known. Routers confirm only one copy.
    fn request_confirmation(
        &mut self,
        now: Time,
        request: Box<CancellationRequest>,
        out: &mut impl Outbox,
    ) {
        let waiter = (request.waiter.as_ref()).expect("an orphan needs no confirmation");
        let (face, token) = (waiter.face, waiter.token);
        let continuation = QueryContinuation::Cancellation(request, Round::Confirmation);
        self.queries
            .start_single_query(now, continuation, Some(face));
        LinkMessage::CheckWaiter(token).send(face, out);
    }

    /// Starts the settlement or the lookup `round`. Its operation belongs to this node's job, like
    /// every other. It replaces another cancellation's lookup, and then answers that one too.
    fn start_settlement(
        &mut self,
        now: Time,
        request: Box<CancellationRequest>,
        round: Round,
        out: &mut impl Outbox,
    ) {
        let (key, identity) = (request.identity.compute_key(), request.identity.clone());
        let is_lookup = matches!(round, Round::Lookup);
        let continuation = QueryContinuation::Cancellation(request, round);
        let query_id = self.queries.start_single_query(now, continuation, None);
        let work = match self.jobs.find_job(key).map(|job| &job.phase) {
            None => {
                self.jobs.insert_job(now, key, identity.clone());
                None
            }
            Some(
                Phase::Suspended(_)
                | Phase::Settling {
                    is_lookup: true, ..
                },
            ) => self.interrupt_job(now, key, out),
            Some(Phase::LookingUp(_)) if is_lookup => self.interrupt_job(now, key, out),
            Some(phase) if phase.is_waiting() => self.interrupt_job(now, key, out),
            Some(phase) => {
                let answer = match phase {
                    Phase::Saving | Phase::Hashing { .. } if is_lookup => Answer::Finished,
                    _ => Answer::Silent,
                };
                return self.queries.record_answer(query_id, None, answer.into());
            }
        };
        self.set_phase(key, Phase::Settling { work, is_lookup });
        self.schedule_sweep(now);
        let has_started = match is_lookup {
            true => self.engine.start_lookup(now, key, identity),
            false => self.engine.start_settlement(now, key, identity),
        };
        if !has_started {
            let reason = FailureReason::InDoubt;
            self.finish_settlement(now, key, is_lookup, &Event::Failed { key, reason }, out);
        }
    }

    pub(super) fn finish_settlement(
        &mut self,
        now: Time,
        key: Key,
        is_lookup: bool,
        event: &Event,
        out: &mut impl Outbox,
    ) {
        let answer = match event {
            Event::NotFound { .. }
            | Event::Failed {
                reason: FailureReason::Exhausted,
                ..
            } => Answer::Absent,
            // The run that was stopped has released its claim, or a later call has started another.
            Event::Released { .. } | Event::Attached { .. } if is_lookup => Answer::Absent,
            // Progress without an attachment is the download of a saved result.
            Event::Saved { .. } | Event::Progress { .. } if is_lookup => Answer::Finished,
            _ => Answer::Silent,
        };
        self.queries.record_engine_answer(key, answer);
        let work = self.interrupt_job(now, key, out);
        self.set_phase(key, Phase::Suspended(work));
        self.update_suspension(now, key, out);
    }

    fn send_abort(&mut self, now: Time, request: &CancellationRequest, out: &mut impl Outbox) {
        let cancellation = request.cancellation.clone();
        let query = JobQuery::new(&request.identity, QueryKind::Abort, cancellation);
        self.query_replicas(now, QueryContinuation::Notification, query, out);
    }

    /// The cancellation `request` has ended with `answer`. The reply follows that of the last version.
    fn answer_canceller(
        &mut self,
        now: Time,
        mut request: Box<CancellationRequest>,
        answer: Answer,
        out: &mut impl Outbox,
    ) {
        request.progress.has_cancelled_work |= answer == Answer::Cancelled;
        request.progress.has_remaining_work |= matches!(answer, Answer::Silent | Answer::Started);
        if let Some(next) = request.take_prepared_request() {
            return match answer {
                Answer::Silent if !next.progress.is_confirmed => {
                    self.end_cancellation(now, next, answer, out)
                }
                _ => self.start_next_round(now, next, out),
            };
        }
        let progress = &request.progress;
        if progress.is_confirmed {
            self.queries.record_cancellation_reply(now);
        }
        let reply = match (progress.has_cancelled_work, progress.has_remaining_work) {
            (false, _) => describe_refusal(answer, request.cancellation.is_privileged()),
            (true, false) => Reply::Status(RequestState::Cancelled, None),
            (true, true) => Reply::new_failure(
                ErrorCode::Unavailable,
                "the request may still be pending for one of its versions; repeat the cancellation",
            ),
        };
        if let Some(waiter) = request.waiter {
            self.answer_waiter(now, request.identity.as_ref(), waiter, &reply, out);
        }
    }
}

fn describe_refusal(answer: Answer, is_privileged: bool) -> Reply {
    let (code, message) = match answer {
        Answer::Absent => (
            ErrorCode::NotFound,
            "the request is neither queued nor running",
        ),
        Answer::Finished => (ErrorCode::NotFound, "the request has finished"),
        Answer::Shared => (
            ErrorCode::Forbidden,
            "other devices have requested the same work; this token may not cancel it",
        ),
        Answer::Started if is_privileged => (
            ErrorCode::Forbidden,
            "the request is running in a batch, which cannot stop without its other requests",
        ),
        Answer::Started => (
            ErrorCode::Forbidden,
            "the request is running; this token may cancel only queued work",
        ),
        _ => (
            ErrorCode::Unavailable,
            "a node that may have the request has not answered; repeat the cancellation",
        ),
    };
    Reply::new_failure(code, message)
}
