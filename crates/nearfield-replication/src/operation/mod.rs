//! The coordinator: one node's lookup, claim or reset of one identity, or its request to a job's register.
//!
//! An operation knows no clock. It names the timer that it needs, and its driver reports expiry.

mod decisions;
mod hedging;
mod holders;
mod interface;
mod retransmission;
mod round;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub(crate) use interface::{Action, Context, OperationKind, OperationResult, Timer};
use nearfield_membership::{Incarnation, Members, NodeId};
use nearfield_wire::{Identity, Key};
pub(crate) use round::LocatedOutcome;
use round::{Holders, Round};
use smallvec::SmallVec;

use crate::ballot::{HeldClaim, Reassertion};
use crate::job::{JobOperation, JobUpdate};
use crate::limits::{QUORUM_TIMEOUT, SYNC_TIMEOUT};
use crate::message::{ClaimMessage, ClaimOrigin, JobReport, Reply, Request, Vote};
use crate::outcome::{OutcomeHeader, OutcomeRecord, OutcomeTimes};
use crate::replica::CrashDetails;
use crate::rule::Rule;
use crate::topology::VoterSet;
use crate::{Ballot, FailureReason, MAX_ATTEMPTS, OutcomeKind};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// Waits for a back-off to end, or for the map to name a quorum.
    Waiting,
    Voting(Round),
    /// Waits for the holders that have blocked a round to say whether they are running.
    Querying(Holders),
    Attached {
        holder: Ballot,
        has_response: bool,
    },
    Running,
    Concluded,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Operation {
    key: Key,
    identity: Identity,
    kind: OperationKind,
    phase: Phase,
    held_claim: Option<HeldClaim>,
    /// The replicas that are known to have recorded `held_claim`.
    grantors: Members,
    /// The nodes that are attached to `held_claim`.
    followers: SmallVec<[NodeId; 4]>,
    retry_count: u8,
    omitted_node: Option<NodeId>,
    /// The latest deletion that any replica had applied when it answered a claim.
    deletion_number: u64,
    /// The latest deletion that any replica had applied when it answered any request.
    latest_deletion_number: u64,
    /// Whether `held_claim` is a short function's, and may not be its first attempt.
    may_follow_unknown_attempt: bool,
    /// That of [`OperationKind::Claim`], which the operation leaves when it saves.
    wait_seconds: u32,
}

impl Operation {
    /// Creates an operation that does nothing until [`start_round`](Self::start_round).
    pub fn new(key: Key, identity: Identity, kind: OperationKind) -> Self {
        let wait_seconds = match kind {
            OperationKind::Claim { wait_seconds, .. } => wait_seconds,
            _ => 0,
        };
        Self {
            wait_seconds,
            key,
            identity,
            kind,
            phase: Phase::Waiting,
            held_claim: None,
            grantors: Members::new(),
            followers: SmallVec::new(),
            retry_count: 0,
            omitted_node: None,
            deletion_number: 0,
            latest_deletion_number: 0,
            may_follow_unknown_attempt: false,
        }
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_held_claim(&self) -> Option<HeldClaim> {
        self.held_claim
    }

    pub fn get_job_operation(&self) -> Option<&JobOperation> {
        match &self.kind {
            OperationKind::Job(operation) => Some(operation),
            _ => None,
        }
    }

    pub fn create_reassertion(&self) -> Option<Reassertion> {
        Some(Reassertion {
            claim: self.held_claim?,
            has_sent_store: matches!(self.kind, OperationKind::Save(_)),
        })
    }

    pub fn get_followers(&self) -> &[NodeId] {
        &self.followers
    }

    /// Returns whether `replica` has synced the outcome of this node's execution.
    pub fn is_stored_on(&self, replica: Incarnation) -> bool {
        matches!((&self.kind, &self.phase), (OperationKind::Save(_), Phase::Voting(round))
            if round.request.is_store()
                && round.iter_members().any(|entry| entry == (replica, Some(&Vote::Accepted))))
    }

    /// Returns whether the current round has no vote yet from a replica other than `local`.
    pub fn awaits_first_remote_vote(&self, local: Incarnation) -> bool {
        matches!(&self.phase, Phase::Voting(round)
            if round.iter_members().all(|(member, vote)| member == local || vote.is_none()))
    }

    /// Returns whether the operation holds a claim or may still send one.
    pub fn is_claiming(&self) -> bool {
        matches!(
            self.kind,
            OperationKind::Claim { .. } | OperationKind::Save(_)
        )
    }

    /// Returns whether the operation wants an outcome that another node would produce.
    pub fn awaits_other_node(&self) -> bool {
        self.held_claim.is_none() && !matches!(self.kind, OperationKind::Reset { .. })
    }

    /// Returns whether the operation waits for a quorum, and has no execution to lose by failing.
    pub fn may_time_out(&self) -> bool {
        self.held_claim.is_none() && matches!(self.phase, Phase::Waiting | Phase::Voting(_))
    }

    /// A cancel may have killed a run, and reports progress, so it outlasts slow disks. Silent replicas
    /// still fail it after [`QUORUM_TIMEOUT`].
    pub fn get_quorum_timeout(&self) -> Duration {
        match self.get_job_operation().and_then(|job| job.update.as_ref()) {
            Some(JobUpdate::Lock | JobUpdate::Cancel { .. }) => SYNC_TIMEOUT,
            _ => QUORUM_TIMEOUT,
        }
    }

    /// Abandons the current round, and sends the first request for the kind under a new ballot.
    pub fn start_round(&mut self, context: &mut Context) {
        self.leave_round(context);
        let shard = self.key.get_shard();
        let voters = context.topology.get_voters(shard);

        if matches!(self.kind, OperationKind::Claim { .. }) {
            let members = &context.topology.get_configuration(shard).members;
            let responsive =
                VoterSet::select(members, |member| !(context.is_suspected)(member.node));
            if !context.may_claim {
                return self.emit_operation_result(
                    context,
                    OperationResult::Failed(FailureReason::ClaimsSuspended),
                );
            } else if !voters.intersect(responsive).is_quorum() {
                self.downgrade_to_lookup(context);
            }
        }
        // Only a claim that is not tracked can be unknown to a survivor.
        let may_have_run = context.topology.may_have_unknown_attempts(shard);
        let may_be_exhausted = may_have_run
            && matches!(
                self.kind,
                OperationKind::Claim {
                    attempt: MAX_ATTEMPTS..,
                    is_long: false,
                    ..
                }
            )
            && Rule::DoubtShortReruns.is_enforced();
        // One disk can answer a lookup for a committed result.
        let lacks_quorum = !voters.is_quorum() && !matches!(self.kind, OperationKind::Lookup);
        if may_be_exhausted && context.topology.is_configuration_mapped(shard) {
            return self
                .emit_operation_result(context, OperationResult::Failed(FailureReason::InDoubt));
        } else if may_be_exhausted || lacks_quorum {
            return context.actions.push(Action::SetTimer(Timer::Retransmit));
        }
        let ballot = self.create_ballot(context);
        let request = match self.kind {
            OperationKind::Lookup => Request::Lookup(ballot),
            OperationKind::Job(ref job) if job.update.is_none() => Request::Lookup(ballot),
            // A second run may supersede a stored outcome, and no recovery may forget it.
            OperationKind::Claim {
                attempt, is_long, ..
            } => Request::Claim {
                ballot,
                attempt,
                is_tracked: is_long || attempt > 1 || may_have_run,
                origin: self.get_claim_origin(context),
            },
            OperationKind::Save(_)
            | OperationKind::Reset { .. }
            | OperationKind::RecordAttempts(_)
            | OperationKind::Job(_) => self.create_prepare(ballot),
        };
        self.broadcast_request(context, request);
    }

    /// Stores the outcome of the execution that [`Action::Run`] allowed, or a tombstone if its
    /// worker has crashed.
    pub fn save_outcome(
        &mut self,
        context: &mut Context,
        kind: OutcomeKind,
        content: &Bytes,
        times: OutcomeTimes,
    ) {
        let (Phase::Running, Some(HeldClaim { ballot, attempt })) = (&self.phase, self.held_claim)
        else {
            return;
        };
        // The tombstone will also replace the grant of an attempt on the missing disks.
        let is_doubtful = kind == OutcomeKind::Tombstone
            && self.may_follow_unknown_attempt
            && Rule::DoubtShortReruns.is_enforced();
        let (attempt, content) = match context.topology.map.get_protocol_version() {
            ..2 if is_doubtful => (MAX_ATTEMPTS, content),
            2.. if kind == OutcomeKind::Tombstone => {
                let details = CrashDetails {
                    doubtful_claim: is_doubtful.then_some(ballot),
                    // After the last attempt, this node answers the callers.
                    wait_seconds: if attempt < MAX_ATTEMPTS {
                        self.wait_seconds
                    } else {
                        0
                    },
                };
                (attempt, &details.encode())
            }
            _ => (attempt, content),
        };
        // A deletion that has allowed this run must not remove its outcome too, even if this node's map lags.
        let times = OutcomeTimes {
            map_version: times.map_version.max(self.deletion_number),
            ..times
        };
        let mut header = OutcomeHeader::new(ballot, kind, attempt, times);
        // Storing the error discards the grants and the tombstone that count the crashed attempts.
        if header.count_remaining_attempts() > 0 {
            header.tombstone_ballot = Some(ballot.get_predecessor());
        }
        let record = Arc::new(OutcomeRecord::new(header, self.identity.clone(), content));
        self.kind = OperationKind::Save(Arc::clone(&record));
        if self.is_current(context, ballot) {
            let source = context.topology.local.node;
            self.broadcast_request(context, Request::Store { record, source });
        } else {
            self.start_round(context);
        }
    }

    /// Ends the operation without running, and returns true, unless it has an outcome to save.
    pub fn cancel(&mut self, context: &mut Context) -> bool {
        if matches!(self.kind, OperationKind::Save(_)) {
            return false;
        }
        if let Some(claim) = self.held_claim {
            self.send_to_replicas(context, &ClaimMessage::Withdraw(claim.ballot));
        }
        self.end_operation(context);
        true
    }

    pub fn handle_reply(&mut self, context: &mut Context, sender: Incarnation, reply: Reply) {
        if !matches!(reply.vote, Vote::Accepted | Vote::Committed(_)) {
            self.send_withheld_request(context);
        }
        if self.held_claim.is_none() && Rule::RerunOutlivesDeletion.is_enforced() {
            self.deletion_number = self.deletion_number.max(reply.deletion_number);
        }
        self.latest_deletion_number = self.latest_deletion_number.max(reply.deletion_number);
        self.may_follow_unknown_attempt |= self.held_claim.is_none() && reply.has_missing_disks;
        if let (OperationKind::Job(job), Some(JobReport::Horizon(horizon))) =
            (&mut self.kind, reply.job_report)
        {
            job.horizon.merge(horizon);
        }
        match &reply.vote {
            Vote::Refused {
                promise: ballot, ..
            }
            | Vote::Held(ballot) => context.clock.observe_ballot(*ballot),
            Vote::Outcome { record, .. } => context.clock.observe_ballot(record.header.ballot),
            Vote::Outdated(configuration) => context
                .topology
                .learn_configuration(self.key.get_shard(), configuration.clone()),
            // A replica that has no quorum left may have marked its records as in doubt already.
            Vote::Accepted
                if self
                    .held_claim
                    .is_some_and(|claim| claim.ballot == reply.ballot)
                    && (reply.voters.is_quorum() || !Rule::GrantNeedsVoters.is_enforced())
                    && !self.grantors.contains(&sender) =>
            {
                self.grantors.push(sender)
            }
            _ => {}
        }
        if let Phase::Voting(round) = &mut self.phase {
            if round.is_answered_by(&reply) {
                round.record_reply(sender, reply);
            }
            self.evaluate_round(context);
        }
    }

    pub fn handle_map_change(&mut self, context: &mut Context) {
        let is_dead = |holder: &Ballot| context.topology.is_dead(holder.owner);
        match &self.phase {
            Phase::Waiting => self.start_round(context),
            Phase::Querying(holders) if holders.iter().any(is_dead) => self.start_round(context),
            Phase::Attached { holder, .. } if is_dead(holder) => self.start_round(context),
            _ => _ = self.evaluate_round(context),
        }
    }

    /// Sends the current request to the selected replicas. Those that have voted may vote differently.
    fn send_request(&mut self, context: &mut Context, is_selected: impl Fn(NodeId) -> bool) {
        if let Phase::Voting(round) = &self.phase {
            self.omitted_node.take_if(|node| is_selected(*node));
            let nodes = round
                .members
                .iter()
                .map(|member| member.node)
                .filter(|node| is_selected(*node));
            context.actions.extend(
                nodes.map(|node| Action::Send(node, ClaimMessage::Request(round.request.clone()))),
            );
        }
    }

    pub fn emit_operation_result(
        &mut self,
        context: &mut Context,
        operation_result: OperationResult,
    ) {
        self.end_operation(context);
        context.actions.push(Action::Conclude(operation_result));
    }

    fn end_operation(&mut self, context: &mut Context) {
        self.leave_round(context);
        self.detach_followers(context);
        if self.get_job_operation().is_none() {
            self.kind = OperationKind::Lookup;
        }
        self.phase = Phase::Concluded;
        self.held_claim = None;
        self.grantors.clear();
        context.actions.push(Action::SetTimer(Timer::Never));
    }

    /// Withdraws the claim of the current round, if it has one.
    fn leave_round(&mut self, context: &mut Context) {
        let omitted_node = self.omitted_node.take();
        if let Phase::Voting(round) = std::mem::replace(&mut self.phase, Phase::Waiting)
            && let Request::Claim { ballot, .. } = round.request
        {
            let possible_grantors = round.iter_members().filter(|(member, vote)| match vote {
                Some(Vote::Outcome { .. } | Vote::Committed(_)) => false,
                // Only a repeated claim can be granted later.
                Some(Vote::Held(_)) => round.timeout_count > 0,
                _ => Some(member.node) != omitted_node,
            });
            context.actions.extend(
                possible_grantors
                    .map(|(member, _)| Action::Send(member.node, ClaimMessage::Withdraw(ballot))),
            );
        }
    }

    /// Turns a claim into a lookup, so that waiting for another node occupies no slot.
    fn downgrade_to_lookup(&mut self, context: &mut Context) {
        if matches!(
            self.kind,
            OperationKind::Lookup | OperationKind::Claim { .. }
        ) {
            self.kind = OperationKind::Lookup;
            context.actions.push(Action::ReportAttached);
        }
    }

    fn get_claim_origin(&self, context: &Context) -> Option<ClaimOrigin> {
        (context.topology.map.get_protocol_version() >= 2).then(|| ClaimOrigin {
            identity: self.identity.clone(),
            wait_seconds: self.wait_seconds,
        })
    }

    fn is_current(&self, context: &Context, ballot: Ballot) -> bool {
        ballot.configuration
            == context
                .topology
                .get_configuration(self.key.get_shard())
                .number
    }

    fn create_ballot(&self, context: &mut Context) -> Ballot {
        context.clock.create_ballot(
            context
                .topology
                .get_configuration(self.key.get_shard())
                .number,
        )
    }

    fn create_prepare(&self, ballot: Ballot) -> Request {
        Request::Prepare {
            ballot,
            held_claim: self.held_claim.map(|claim| claim.ballot),
            passes_doubt: match &self.kind {
                OperationKind::Save(own) => {
                    !own.is_tombstone() || !Rule::TombstoneKeepsDoubt.is_enforced()
                }
                // No grant stands in for its store, so a survivor has every reported record.
                OperationKind::Job(_) => true,
                _ => false,
            },
            is_job: self.get_job_operation().is_some(),
        }
    }

    fn broadcast_request(&mut self, context: &mut Context, request: Request) {
        let members = context
            .topology
            .get_configuration(self.key.get_shard())
            .members
            .clone();
        let may_omit = request.is_store()
            || matches!(
                request,
                Request::Claim {
                    is_tracked: false,
                    ..
                }
            );
        let omitted_node = context.spare_node.take().filter(|_| may_omit);
        self.phase = Phase::Voting(Round::new(request, members));
        self.omitted_node = omitted_node;
        self.send_request(context, |node| Some(node) != omitted_node);
        context.actions.push(Action::SetTimer(Timer::Probe));
    }

    fn send_to_replicas(&self, context: &mut Context, message: &ClaimMessage) {
        let members = &context
            .topology
            .get_configuration(self.key.get_shard())
            .members;
        context.actions.extend(
            members
                .iter()
                .map(|member| Action::Send(member.node, message.clone())),
        );
    }
}
