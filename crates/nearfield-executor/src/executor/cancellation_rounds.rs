//! Coordinates a cancellation. It stops only a run that precedes its fence, so it kills at most one.
//!
//! A refusal precedes every effect on the work that it has found. Once there may be one, the reply
//! is `cancelled` or `unavailable`.

use std::time::Duration;

use nearfield_replication::{Event, FailureReason, JobRecord, JobUpdate, Storage};
use nearfield_wire::link::{LinkMessage, RequestState};
use nearfield_wire::{ErrorCode, Identity, InterestFlags, Key, Outbox, Time};

use super::Executor;
use crate::job::Phase;
use crate::peer_message::{Answer, Cancellation, JobQuery, QueryKind, QueryResult};
use crate::queries::{
    CancellationRequest, MAX_CONFIRMATION_WAIT, QueryContinuation, Round, may_miss_submission,
};
use crate::reply::Reply;
use crate::submissions::Continuation;
use crate::waiters::Waiter;

/// The pause between the lookups of an outcome that is being saved.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(20);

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
        self.schedule_sweep(now);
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
        request.report_progress(now, out);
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
            Round::Pause => {
                let continuation = QueryContinuation::Cancellation(request, round);
                return (self.queries).start_timer(now + LOOKUP_INTERVAL, continuation);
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
                request.prepared_at = now;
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
                    request.has_stopped_job = request.commit_answer == Answer::Cancelled;
                    request.final_answer = request.commit_answer;
                    request.insert_round(Round::Lookup);
                    return self.start_next_round(now, request, out);
                }
                let answer = match has_succeeded && !result.has_outcome {
                    true => request.commit_answer,
                    false => Answer::Silent,
                };
                return self.answer_canceller(now, request, answer, out);
            }
            // The worker has not exited yet.
            (Round::Stop, Answer::Running { .. }) => {
                request.insert_round(Round::Stop);
                None
            }
            (Round::Stop, Answer::Absent) if result.has_outcome && request.doubts_outcome => {
                request.insert_round(Round::Lookup);
                None
            }
            (Round::Stop, Answer::Absent | Answer::Finished)
                if result.has_outcome || answer == Answer::Finished =>
            {
                request.await_outcome();
                None
            }
            (Round::Lookup, Answer::Running { .. }) if request.awaits_outcome => {
                let waiter = request.waiter.as_ref();
                if waiter.is_some_and(|waiter| {
                    now < (waiter.deadline).min(waiter.received_at + MAX_CONFIRMATION_WAIT)
                }) {
                    request.insert_round(Round::Lookup);
                    request.insert_round(Round::Pause);
                }
                None
            }
            // A later call may have started another run.
            (Round::Lookup, Answer::Running { .. }) | (Round::Pause, _) => None,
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
        let (progress, other_version) = (&request.progress, result.other_version.as_ref());
        // Other devices' work matters only as the reason for a refusal.
        let has_found_work = result.answer > Answer::Silent || progress.visited_keys.len() > 1;
        let other_work = other_version
            .filter(|(state, _)| *state != Answer::Absent || !has_found_work)
            .map(|(state, version)| (*state, request.identity.with_version(version)));
        let is_visited =
            |(_, other): &(_, Identity)| progress.visited_keys.contains(&other.compute_key());
        // A result names only one version, so a visited one may hide another.
        let may_hide_work = other_work.as_ref().is_some_and(is_visited);
        request.progress.has_remaining_work |= may_hide_work;
        let plan = match other_work {
            Some((Answer::Absent, _)) if !may_hide_work => Err(Answer::Absent),
            _ => request.plan_rounds(&self.engine, result),
        };
        request
            .cancellation
            .postpone_locks(now - request.prepared_at);
        let Some((_, identity)) = other_work.filter(|_| !may_hide_work) else {
            return match plan {
                Ok(()) => self.start_next_round(now, request, out),
                Err(answer) => self.end_cancellation(now, request, answer, out),
            };
        };
        let mut successor = request.create_successor(identity);
        match plan {
            Ok(()) => successor.progress.prepared_requests.push(*request),
            Err(answer) => {
                self.send_abort(now, &request, out);
                successor.progress.record_answer(answer);
            }
        }
        self.start_next_round(now, successor, out);
    }

    /// Keeps the cancellers waiting, and the work locked, while slow disks delay their registers.
    pub(super) fn prolong_cancellations(&mut self, now: Time, out: &mut impl Outbox) {
        let mut queries = Vec::new();
        for request in self.submissions.register.iter_cancellations_mut() {
            if request.report_progress(now, out) {
                // It names no job, so it only renews the locks.
                let cancellation = Cancellation {
                    id: request.cancellation.id,
                    ..Cancellation::default()
                };
                queries.push(JobQuery::new(
                    &request.identity,
                    QueryKind::Stop,
                    cancellation,
                ));
            }
        }
        for query in queries {
            self.query_replicas(now, QueryContinuation::Notification, query, out);
        }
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
        mut request: Box<CancellationRequest>,
        round: Round,
        out: &mut impl Outbox,
    ) {
        let (key, identity) = (request.identity.compute_key(), request.identity.clone());
        let is_lookup = matches!(round, Round::Lookup);
        let phase = self.jobs.find_job(key).map(|job| &job.phase);
        if is_lookup && matches!(phase, Some(Phase::Saving)) {
            request.await_outcome();
            request.take_next_round();
        }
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
                    Phase::Saving if is_lookup => Answer::Running { fraction: None },
                    Phase::Hashing { .. } if is_lookup => Answer::Finished,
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
            // The run that was stopped has released its claim.
            Event::Released { .. } if is_lookup => Answer::Absent,
            Event::Attached { .. } if is_lookup => Answer::Running { fraction: None },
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
        request.progress.record_answer(answer);
        if answer == Answer::Cancelled {
            request.progress.cancelled_identity = Some(request.identity.clone());
        }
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
        let reply = match (&progress.cancelled_identity, progress.has_remaining_work) {
            (None, _) => describe_refusal(progress.refusal, request.cancellation.is_privileged()),
            (Some(_), false) => Reply::Status(RequestState::Cancelled, None),
            (Some(_), true) => Reply::new_failure(
                ErrorCode::Unavailable,
                "the request may still be pending for one of its versions; repeat the cancellation",
            ),
        };
        if let Some(waiter) = request.waiter {
            // Only a status names a version.
            let identity = (request.progress.cancelled_identity)
                .filter(|_| matches!(reply, Reply::Status(..)))
                .unwrap_or(request.identity);
            self.answer_waiter(now, identity.as_ref(), waiter, &reply, out);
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
