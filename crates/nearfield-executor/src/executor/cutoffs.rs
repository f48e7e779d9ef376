//! Cancels the calls that precede a cancellation, and no others.
//!
//! A failover can bring an earlier call after the commit, and only its start time tells it from a
//! later one. Routers may have merged both kinds into one Interest, so they apply the [`Cutoff`].

use std::time::Duration;

use nearfield_replication::Storage;
use nearfield_wire::link::{CallCutoff, PendingCall, convert_cutoff};
use nearfield_wire::{ErrorCode, FaceId, Failure, Key, Outbox, Time};

use super::Executor;
use crate::cancellations::Cutoff;
use crate::peer_message::{
    Answer, Cancellation, Fence, JobQuery, PeerMessage, QueryKind, QueryResult,
};
use crate::queries::{QueryContinuation, has_replica_quorum};
use crate::reply::Reply;
use crate::waiters::Waiter;

/// A slower confirmation is repeated if its delay leaves the order of call and cutoff open.
const MAX_CONFIRMATION_DELAY: Duration = Duration::from_millis(20);

/// A check that is sent this long after the cutoff is not repeated, since a link may always be slow.
/// Beside a replica that has just failed, the cancellation itself takes nearly 1 s.
const RECHECK_PERIOD: Duration = Duration::from_millis(1500);

impl<S: Storage> Executor<S> {
    /// Answers the calls that the job had at `lock_time`, and that `cancellation` applies to.
    pub(super) fn cancel_waiters(
        &mut self,
        now: Time,
        key: Key,
        cancellation: &Cancellation,
        lock_time: Time,
        out: &mut impl Outbox,
    ) {
        let fence = cancellation.fence;
        let is_cancelled = |waiter: &Waiter| {
            waiter.is_call()
                && waiter.received_at <= lock_time
                && fence.caller.is_none_or(|caller| waiter.is_only_for(caller))
        };
        let identity = self.jobs.get_job(key).identity.clone();
        for waiter in self.jobs.remove_waiters(key, is_cancelled) {
            // The donor then ends its hand-off, and checks each of its own calls.
            if waiter.is_handoff {
                PeerMessage::Fence(key, cancellation.clone()).send(waiter.face, out);
            }
            let call_cutoff = CallCutoff::from_interest_age(waiter.received_at, lock_time);
            let reply =
                Reply::new_cancelled(fence.caller, call_cutoff.filter(|_| !waiter.is_handoff));
            self.answer_waiter(now, identity.as_ref(), waiter, &reply, out);
        }
    }

    /// Asks the replicas for the cutoff of a cancellation whose first round this node has missed.
    pub(super) fn start_cutoff_query(
        &mut self,
        now: Time,
        key: Key,
        fence: Fence,
        out: &mut impl Outbox,
    ) {
        self.cancellations
            .record_cutoff(key, fence, Cutoff::Requested);
        let kind = QueryKind::Cutoff {
            sent_at_ns: now.as_nanos(),
        };
        let cancellation = self.cancellations.find_cancellation(key).cloned();
        let cancellation = cancellation.expect("the fence is recorded");
        let mut query = JobQuery::new(&self.jobs.get_job(key).identity, kind, cancellation);
        query.includes_directory = false;
        self.query_replicas(now, QueryContinuation::Cutoff(key, fence), query, out);
    }

    pub(super) fn finish_cutoff_query(
        &mut self,
        now: Time,
        key: Key,
        fence: Fence,
        result: &QueryResult,
        out: &mut impl Outbox,
    ) {
        let cutoff = match result.answer {
            Answer::Cutoff { time_ns } => Cutoff::Known(Time::from_nanos(time_ns)),
            _ if has_replica_quorum(&self.engine, key, result) => {
                let bound_ns = result.jobs.iter().map(|job| job.locked_at_ns).min();
                bound_ns.map_or(Cutoff::Absent, |time_ns| {
                    Cutoff::Bounded(Time::from_nanos(time_ns))
                })
            }
            _ => Cutoff::Unknown,
        };
        self.cancellations.record_cutoff(key, fence, cutoff);
        // Otherwise the calls fail as unconfirmed, and the next one asks again.
        if self.cancellations.find_cutoff(key) != Some((fence, Cutoff::Unknown)) {
            self.check_callers(now, key, out);
        }
    }

    /// `call` is one of those behind the Interest with `token` from `face`.
    pub(super) fn handle_call_confirmation(
        &mut self,
        now: Time,
        face: FaceId,
        token: u64,
        call: &PendingCall<'_>,
        out: &mut impl Outbox,
    ) {
        let Some(key) = self.jobs.find_key(face, token) else {
            return;
        };
        let is_sender = |waiter: &Waiter| (waiter.face, waiter.token) == (face, token);
        let job = self.jobs.get_job(key);
        let sender = job.waiters.iter_calls().find(|waiter| is_sender(waiter));
        let checked_at = sender.and_then(|waiter| waiter.checked_at);
        // It answers the check of another node, or one under an earlier fence.
        if call.check_id != 0 && checked_at != Some(Time::from_nanos(call.check_id))
            || matches!(
                self.cancellations.find_cutoff(key),
                Some((_, Cutoff::Unknown | Cutoff::Requested))
            )
        {
            return;
        }
        let is_confirmed = job.has_confirmed_caller;
        let (caller, cutoff, is_known) =
            match self.cancellations.find_caller_cutoff(key, call.caller) {
                Some((caller, Cutoff::Known(cutoff))) => (caller, cutoff, true),
                Some((caller, Cutoff::Bounded(bound))) if !is_confirmed => (caller, bound, false),
                _ => return self.handle_confirmation(now, face, token, out),
            };
        let Some(checked_at) = checked_at else {
            return;
        };
        let delay = now - checked_at;
        // This call may be the one that has resumed the job, after a slower confirmation.
        let cutoff = match is_confirmed {
            true => cutoff - delay.max(MAX_CONFIRMATION_DELAY),
            false => cutoff,
        };
        let time_ns = convert_cutoff(now, cutoff, call.confirmed_at_ns);
        let needs_recheck = !is_confirmed
            && delay > MAX_CONFIRMATION_DELAY
            && checked_at < cutoff + RECHECK_PERIOD
            && call.compute_latest_start(checked_at) < cutoff;
        if call.started_at_ns >= time_ns && !needs_recheck {
            if !is_confirmed && let Some(fence) = self.cancellations.find_fence(key) {
                // No node may cancel the call that restarts the work. After a failover it may meet a later
                // cutoff, a faster confirmation, or an edge router that dates it more precisely.
                let time = call.compute_latest_start(checked_at) - MAX_CONFIRMATION_DELAY;
                let peers = self.work_stealer.iter_peers();
                (self.cancellations).move_cutoff_back(key, fence, time, peers, out);
            }
            return self.handle_confirmation(now, face, token, out);
        }
        // The calls that this does not select arrive again, and are checked again.
        let call_cutoff = CallCutoff::EdgeTime {
            edge: call.edge.into(),
            time_ns,
        };
        let reply = match is_known {
            true => Reply::new_cancelled(caller, Some(call_cutoff)),
            false => Reply::Failure(Failure {
                cancelled_caller: caller,
                call_cutoff: Some(call_cutoff.into()),
                ..Failure::new(
                    ErrorCode::Unavailable,
                    "the request was cancelled before its replicas restarted, and this call may be older",
                )
            }),
        };
        self.answer_waiters(now, key, is_sender, &reply, out);
        let job = self.jobs.get_job_mut(key);
        if !job.has_confirmed_caller {
            job.waiters.reset_detached_flow();
        }
        self.update_suspension(now, key, out);
    }
}
