//! What an operation does once a round is decided.

use std::sync::Arc;

use bytes::Bytes;

use super::interface::ResetStore;
use super::round::{Decision, Round};
use super::{
    Action, Context, LocatedOutcome, Operation, OperationKind, OperationResult, Phase, Timer,
};
use crate::ballot::HeldClaim;
use crate::message::{ClaimMessage, Request, Vote};
use crate::outcome::{Body, OutcomeHeader, OutcomeRecord, OutcomeTimes};
use crate::rule::Rule;
use crate::{Ballot, FailureReason, MAX_ATTEMPTS, OutcomeKind, ResetResult};

impl Operation {
    /// Acts on the votes so far, and returns whether the round has ended.
    pub fn evaluate_round(&mut self, context: &mut Context) -> bool {
        let Phase::Voting(round) = &self.phase else {
            return false;
        };
        let ballot = round.request.get_ballot();
        if !self.is_current(context, ballot) {
            self.start_round(context);
            return true;
        }
        let topology = &*context.topology;
        let decision = round.evaluate_votes(
            topology.get_voters(self.key.get_shard()),
            topology.local.node,
            |member| !topology.is_dead(member) && !(context.is_suspected)(member.node),
        );
        let decision = match (decision, &self.kind) {
            (Some(Decision::NotFound), OperationKind::Job(_))
                if round.has_trace_of_store() && Rule::ReadSettlesPromise.is_enforced() =>
            {
                Some(Decision::Unconfirmed)
            }
            (Some(Decision::Failed(FailureReason::InDoubt)), OperationKind::Job(_)) => {
                Some(Decision::Unconfirmed)
            }
            (Some(Decision::Saved(outcome)), OperationKind::Job(_))
                if outcome.record.lacks_removal_horizon() =>
            {
                Some(Decision::Unconfirmed)
            }
            // The round is repeated until the third replica votes, or catch-up has made two agree.
            (Some(Decision::Saved(outcome)), _)
                if !round.has_equal_job_evidence(outcome.record.header.ballot) =>
            {
                None
            }
            (decision, _) => decision,
        };
        let decided_ballot = match &decision {
            Some(Decision::Saved(outcome)) if Rule::AwaitThirdReplica.is_enforced() => {
                Some(outcome.record.header.ballot)
            }
            Some(Decision::Granted) if Rule::AwaitThirdGrant.is_enforced() => {
                round.request.is_tracked_claim().then_some(ballot)
            }
            _ => None,
        };
        if decided_ballot.is_some_and(|ballot| !self.check_third_replica(context, round, ballot)) {
            return false;
        }
        // A replica that refuses a prepare or a store names dead attempts even if it has an outcome.
        let is_claim = matches!(round.request, Request::Claim { .. })
            || !Rule::OnlyClaimsCountAttempts.is_enforced();
        match (decision, &mut self.kind) {
            // An executor keeps its outcome until it can be saved.
            (None, _) | (Some(Decision::Failed(_)), OperationKind::Save(_)) => return false,
            (
                Some(Decision::Granted),
                &mut OperationKind::Claim {
                    attempt, is_long, ..
                },
            ) => {
                self.may_follow_unknown_attempt &= !is_long;
                let grantors = round
                    .iter_members()
                    .filter(|(_, vote)| *vote == Some(&Vote::Accepted));
                self.grantors = grantors.map(|(member, _)| member).collect();
                self.held_claim = Some(HeldClaim { ballot, attempt });
                self.phase = Phase::Running;
                self.retry_count = 0;
                context
                    .actions
                    .extend([Action::SetTimer(Timer::Never), Action::Run { attempt }]);
            }
            (Some(Decision::Granted), _) => unreachable!("only a claim operation sends claims"),
            (
                Some(Decision::Refused {
                    dead_attempt: MAX_ATTEMPTS..,
                }),
                OperationKind::Claim { .. },
            ) if is_claim => {
                self.emit_operation_result(
                    context,
                    OperationResult::Failed(FailureReason::Exhausted),
                );
            }
            (Some(Decision::Refused { dead_attempt }), kind) => {
                if let OperationKind::Claim { attempt, .. } = kind
                    && is_claim
                {
                    *attempt = (*attempt).max(dead_attempt + 1);
                }
                self.retry_round(context);
            }
            (Some(Decision::Unconfirmed), _)
                if matches!(round.request, Request::Prepare { .. }) =>
            {
                self.retry_round(context)
            }
            (Some(Decision::Unconfirmed), _) => {
                self.leave_round(context);
                let request = self.create_prepare(self.create_ballot(context));
                self.broadcast_request(context, request);
            }
            (
                Some(Decision::Prepared {
                    highest,
                    dead_attempt,
                }),
                _,
            ) => self.propose_outcome(context, ballot, highest, dead_attempt),
            (Some(Decision::Saved(outcome)), _) => {
                self.announce_outcome(context, outcome.record.header);
                self.handle_saved_outcome(context, outcome)
            }
            (Some(Decision::Committed(outcome)), _) => {
                // A replica that has missed the commit learns of it from a reader.
                let ballot = outcome.record.header.ballot;
                let unmarked = round
                    .iter_members()
                    .filter(|(_, vote)| matches!(vote, Some(Vote::Outcome { .. })));
                context
                    .actions
                    .extend(unmarked.map(|(member, _)| {
                        Action::Send(member.node, ClaimMessage::Commit(ballot))
                    }));
                self.handle_saved_outcome(context, outcome)
            }
            (Some(Decision::Held(holders)), _) => self.query_holders(context, holders),
            (Some(Decision::NotFound), _) => {
                self.emit_operation_result(context, OperationResult::NotFound)
            }
            (Some(Decision::Failed(reason)), _) => {
                self.emit_operation_result(context, OperationResult::Failed(reason))
            }
        }
        true
    }

    /// Returns whether the outcome under `ballot` may be reported, or its claim may run. A replica
    /// that survives the other two must know of it, or be able to learn that it has a gap.
    fn check_third_replica(&self, context: &mut Context, round: &Round, ballot: Ballot) -> bool {
        let mut uninformed_members = round.iter_uninformed_members(ballot);
        match uninformed_members.find(|(member, _)| {
            !self.grantors.contains(member)
                && !context
                    .topology
                    .is_excluded_from_recovery(self.key.get_shard(), *member)
        }) {
            Some((member, is_expected)) => {
                if !is_expected
                    || context.topology.is_evicted(member)
                    || (context.is_suspected)(member.node)
                {
                    context.actions.push(Action::ReportGap(member));
                }
                (context.may_bypass)(member)
            }
            None => true,
        }
    }

    /// Retries at once the first time, and after a random back-off from then on.
    fn retry_round(&mut self, context: &mut Context) {
        if self.retry_count == 0 {
            self.retry_count = 1;
            self.start_round(context);
        } else {
            self.back_off(context);
        }
    }

    pub fn back_off(&mut self, context: &mut Context) {
        self.leave_round(context);
        context.actions.push(Action::SetTimer(Timer::Backoff {
            retry_count: self.retry_count,
        }));
        self.retry_count = self.retry_count.saturating_add(1);
    }

    /// Stores the outcome that a prepare under `ballot` has made safe.
    fn propose_outcome(
        &mut self,
        context: &mut Context,
        ballot: Ballot,
        highest: Option<LocatedOutcome>,
        dead_attempt: u8,
    ) {
        let local = context.topology.local.node;
        let highest_header = highest.as_ref().map(|outcome| outcome.record.header);
        let mut keeps_attempts = Rule::TombstoneKeepsAttempts.is_enforced();
        let proposal = match &mut self.kind {
            OperationKind::Job(job) => {
                Some(job.propose_record(ballot, &self.identity, local, highest))
            }
            OperationKind::Reset {
                store: Some(store), ..
            } if highest_header.is_some_and(|header| store.precedes(header))
                && Rule::ResetClearsOnce.is_enforced() =>
            {
                highest
            }
            OperationKind::Save(own)
                if highest_header.is_none_or(|header| header.ballot <= own.header.ballot) =>
            {
                Some(LocatedOutcome {
                    record: Arc::clone(own),
                    source: local,
                })
            }
            OperationKind::Reset { has_cleared, store }
                if highest_header.is_none_or(|header| header.kind != OutcomeKind::Result) =>
            {
                *has_cleared |=
                    dead_attempt > 0 || highest_header.is_some_and(OutcomeHeader::is_failure);
                *store = Some(Box::new(ResetStore {
                    ballot,
                    replaced: highest_header,
                }));
                keeps_attempts = false;
                let times = OutcomeTimes {
                    map_version: context.topology.map.get_version(),
                    ..OutcomeTimes::default()
                };
                let header = OutcomeHeader::new(ballot, OutcomeKind::Tombstone, 0, times);
                let record = Arc::new(OutcomeRecord::new(
                    header,
                    self.identity.clone(),
                    &Bytes::new(),
                ));
                Some(LocatedOutcome {
                    record,
                    source: local,
                })
            }
            OperationKind::RecordAttempts(times) if highest.is_none() => {
                // No deletion that precedes the refusal may clear it.
                let map_version = times.map_version.max(self.latest_deletion_number);
                let times = OutcomeTimes {
                    map_version,
                    ..**times
                };
                let header = OutcomeHeader::new(ballot, OutcomeKind::Tombstone, 0, times);
                let record = OutcomeRecord::new(header, self.identity.clone(), &Bytes::new());
                Some(LocatedOutcome {
                    record: Arc::new(record),
                    source: local,
                })
            }
            _ => highest,
        };
        let Some(LocatedOutcome {
            mut record,
            mut source,
        }) = proposal
        else {
            return self.retry_round(context);
        };
        // Storing a deleted outcome would discard the grants below `ballot`, and leave no count of them.
        if dead_attempt > 0
            && !record.is_tombstone()
            && Rule::DeletedStoreKeepsAttempts.is_enforced()
        {
            let map = &context.topology.map;
            if record.is_deleted_by(map.get_deletions(), map.get_age_origin()) {
                let times = OutcomeTimes {
                    map_version: map.get_version(),
                    ..record.header.times
                };
                let header = OutcomeHeader::new(ballot, OutcomeKind::Tombstone, 0, times);
                let identity = self.identity.clone();
                record = Arc::new(OutcomeRecord::new(header, identity, &Bytes::new()));
                source = local;
            } else if self.latest_deletion_number > map.get_version() {
                // Only a newer map shows whether that deletion applies to `record`.
                return self.back_off(context);
            }
        }
        let OutcomeRecord { header, body, .. } = Arc::make_mut(&mut record);
        header.ballot = ballot;
        // Storing a tombstone again discards the grants below it, so it takes over their count.
        if header.kind == OutcomeKind::Tombstone && keeps_attempts {
            // The exhaustion is dated by its refusal. A reset's tombstone has no date.
            if let OperationKind::RecordAttempts(times) = &self.kind
                && (dead_attempt > header.attempt
                    || header.is_failure() && header.times.saved_at.is_none())
            {
                header.times = OutcomeTimes {
                    map_version: header.times.map_version.max(times.map_version),
                    ..**times
                };
                // The refusal answers the callers for which the first attempt was kept.
                if dead_attempt >= MAX_ATTEMPTS {
                    *body = Body::Inline(Bytes::new());
                }
            }
            header.attempt = header.attempt.max(dead_attempt);
            // A deletion may hide this node's own tombstone, but not the attempts made since.
            if highest_header.is_none() && dead_attempt > 0 {
                let map_version = context.topology.map.get_version();
                header.times.map_version = header.times.map_version.max(map_version);
            }
        }
        self.broadcast_request(context, Request::Store { record, source });
    }

    pub fn handle_saved_outcome(&mut self, context: &mut Context, outcome: LocatedOutcome) {
        let operation_result = match (&self.kind, outcome.record.is_tombstone()) {
            // The record of an ended job has no parameters.
            (OperationKind::Job(_), _) if !outcome.record.is_pending_job() => {
                OperationResult::Saved {
                    outcome,
                    is_own: false,
                }
            }
            _ if outcome.record.identity != self.identity => {
                OperationResult::Failed(FailureReason::IdentityMismatch)
            }
            (OperationKind::Reset { has_cleared, .. }, _) => {
                OperationResult::Reset(match outcome.record.header.kind {
                    OutcomeKind::Result => ResetResult::HasResult,
                    _ if *has_cleared => ResetResult::Cleared,
                    _ => ResetResult::NothingToClear,
                })
            }
            (OperationKind::Claim { .. }, true) => return self.start_round(context),
            (OperationKind::RecordAttempts(_), true)
                if outcome.record.header.attempt >= MAX_ATTEMPTS =>
            {
                OperationResult::ExhaustionRecorded
            }
            (_, true) => OperationResult::NotFound,
            (kind, false) => OperationResult::Saved {
                is_own: matches!(kind, OperationKind::Save(own) if own.body == outcome.record.body),
                outcome,
            },
        };
        self.emit_operation_result(context, operation_result);
    }
}
