//! Attachment of a blocked coordinator to the holder of a claim.
//!
//! Only a holder with a quorum accepts an attachment, so attachments form no cycle.

use nearfield_membership::NodeId;

use super::round::Holders;
use super::{Action, Context, Operation, OperationKind, OperationResult, Phase, Timer};
use crate::message::{ClaimMessage, HolderStatus, Request};
use crate::rule::Rule;
use crate::{Ballot, ResetResult};

impl Operation {
    /// Answers a query about this node's claim under `ballot`, and attaches `sender` if it is held.
    pub fn handle_query(&mut self, sender: NodeId, ballot: Ballot) -> HolderStatus {
        if self.held_claim.is_some_and(|claim| claim.ballot == ballot) {
            if let Err(index) = self.followers.binary_search(&sender) {
                self.followers.insert(index, sender);
            }
            return HolderStatus::Holding;
        }
        match &self.phase {
            Phase::Voting(round) if round.request.get_ballot() == ballot => HolderStatus::Claiming,
            _ => HolderStatus::Left,
        }
    }

    /// Attaches the sender of a claim if this node is running the function, and returns the ballot
    /// with which to say so in place of a vote.
    pub fn attach_claimant(&mut self, sender: NodeId) -> Option<Ballot> {
        let ballot = self
            .held_claim
            .filter(|_| self.phase == Phase::Running)?
            .ballot;
        self.handle_query(sender, ballot);
        Some(ballot)
    }

    pub fn handle_holder_status(
        &mut self,
        context: &mut Context,
        ballot: Ballot,
        status: HolderStatus,
    ) {
        match &mut self.phase {
            Phase::Querying(holders) if holders.contains(&ballot) => {
                holders.retain(|holder| *holder != ballot);
                let is_last = holders.is_empty();
                match status {
                    HolderStatus::Holding => return self.attach_to_holder(context, ballot),
                    HolderStatus::Left => {
                        self.send_to_replicas(context, &ClaimMessage::Release(ballot))
                    }
                    HolderStatus::Claiming => {}
                }
                if is_last {
                    self.back_off(context);
                }
            }
            Phase::Voting(round)
                if status == HolderStatus::Holding
                    && matches!(round.request, Request::Claim { .. }) =>
            {
                round.record_holder(ballot);
                self.leave_round(context);
                self.attach_to_holder(context, ballot);
            }
            Phase::Attached { holder, .. } if *holder == ballot && status == HolderStatus::Left => {
                self.start_round(context)
            }
            _ => {}
        }
    }

    /// Returns whether the operation waits for the holder of the claim under `ballot`.
    pub fn is_attached_to(&self, ballot: Ballot) -> bool {
        matches!(self.phase, Phase::Attached { holder, .. } if holder == ballot)
    }

    /// Notes progress from `sender`, and returns whether that is the holder that it is attached to.
    pub fn handle_progress(&mut self, sender: NodeId) -> bool {
        match &mut self.phase {
            Phase::Attached {
                holder,
                has_response,
            } if holder.owner.node == sender => {
                *has_response = true;
                true
            }
            _ => false,
        }
    }

    pub fn query_holders(&mut self, context: &mut Context, holders: Holders) {
        // A replica whose map lags may still name a dead holder.
        if holders
            .iter()
            .any(|holder| context.topology.is_dead(holder.owner))
        {
            return self.back_off(context);
        }
        self.leave_round(context);
        if Rule::QueryHolder.is_enforced() {
            context.actions.extend(
                holders.iter().map(|holder| {
                    Action::Send(holder.owner.node, ClaimMessage::QueryHolder(*holder))
                }),
            );
        }
        context.actions.push(Action::SetTimer(Timer::Probe));
        self.phase = Phase::Querying(holders);
    }

    pub(super) fn attach_to_holder(&mut self, context: &mut Context, holder: Ballot) {
        if matches!(self.kind, OperationKind::Reset { .. }) {
            return self
                .emit_operation_result(context, OperationResult::Reset(ResetResult::Running));
        }
        if matches!(self.kind, OperationKind::RecordAttempts(_)) {
            // That run has an attempt left, or a reset has allowed it.
            self.kind = OperationKind::Lookup;
        }
        self.downgrade_to_lookup(context);
        self.phase = Phase::Attached {
            holder,
            has_response: false,
        };
        self.retry_count = 0;
        context.actions.push(Action::SetTimer(Timer::Holder));
    }

    pub(super) fn detach_followers(&mut self, context: &mut Context) {
        if let Some(claim) = self.held_claim {
            let message = ClaimMessage::HolderStatus(claim.ballot, HolderStatus::Left);
            context.actions.extend(
                self.followers
                    .drain(..)
                    .map(|follower| Action::Send(follower, message.clone())),
            );
        }
    }
}
