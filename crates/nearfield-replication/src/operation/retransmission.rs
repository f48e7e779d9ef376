//! What an operation repeats or gives up when replicas stay silent or reconnect.

use nearfield_membership::{NodeId, QUORUM};

use super::{Action, Context, Operation, Phase, Timer};
use crate::ballot::HeldClaim;
use crate::message::{ClaimMessage, Request};

/// After this many timeouts, a claim without a quorum frees its slot, and a store whose segments
/// come from another node looks for a new source.
pub(super) const STALLED_ROUND_TIMEOUTS: u8 = 3;

impl Operation {
    pub fn handle_timeout(&mut self, context: &mut Context) {
        match &mut self.phase {
            Phase::Waiting
            | Phase::Attached {
                has_response: false,
                ..
            } => self.start_round(context),
            Phase::Attached { has_response, .. } => {
                *has_response = false;
                context.actions.push(Action::SetTimer(Timer::Holder));
            }
            Phase::Querying(holders) => {
                let holder = holders[0];
                self.attach_to_holder(context, holder);
            }
            Phase::Voting(round) => {
                round.timeout_count = (round.timeout_count + 1).min(STALLED_ROUND_TIMEOUTS);
                let silent_members = round
                    .iter_members()
                    .filter(|(member, vote)| vote.is_none() && !self.grantors.contains(member))
                    // After a stall of this process, this timer may fire before the hedge.
                    .filter(|(member, _)| Some(member.node) != self.omitted_node);
                context
                    .actions
                    .extend(silent_members.map(|(member, _)| Action::Suspect(member.node)));
                if !self.evaluate_round(context) {
                    self.continue_stalled_round(context);
                }
            }
            Phase::Running | Phase::Concluded => {}
        }
    }

    /// Repeats a running execution's claim to the replicas that have not granted it, so that its
    /// attempt is still counted if the others' disks are destroyed.
    pub fn repeat_held_claim(&mut self, context: &mut Context) {
        if let (Phase::Running, Some(HeldClaim { ballot, attempt })) =
            (&self.phase, self.held_claim)
            && self.is_current(context, ballot)
        {
            self.omitted_node = None;
            let request = ClaimMessage::Request(Request::Claim {
                ballot,
                attempt,
                is_tracked: attempt > 1,
                origin: self.get_claim_origin(context),
            });
            let members = &context
                .topology
                .get_configuration(self.key.get_shard())
                .members;
            let uninformed_members = members
                .iter()
                .filter(|member| !self.grantors.contains(member));
            context.actions.extend(
                uninformed_members.map(|member| Action::Send(member.node, request.clone())),
            );
        }
    }

    /// Repeats what `node` may have missed while it had no connection.
    pub fn handle_reconnection(&mut self, context: &mut Context, node: NodeId) {
        self.send_request(context, |member| member == node);
        if let Phase::Querying(holders) = &self.phase {
            let holders = holders.iter().filter(|holder| holder.owner.node == node);
            context.actions.extend(
                holders.map(|holder| Action::Send(node, ClaimMessage::QueryHolder(*holder))),
            );
        }
    }

    fn continue_stalled_round(&mut self, context: &mut Context) {
        let Phase::Voting(round) = &self.phase else {
            return;
        };
        match (&round.request, round.timeout_count) {
            // A replica with a slow disk abstains until its sync ends. A new round would wait again.
            (
                Request::Claim {
                    is_tracked: false, ..
                },
                STALLED_ROUND_TIMEOUTS,
            ) if round
                .iter_members()
                .filter(|(_, vote)| vote.is_some())
                .count()
                < QUORUM =>
            {
                self.downgrade_to_lookup(context);
                self.start_round(context);
            }
            (Request::Store { record, source }, STALLED_ROUND_TIMEOUTS)
                if record.get_segmented_body().is_some()
                    && *source != context.topology.local.node =>
            {
                self.start_round(context)
            }
            _ => {
                self.send_request(context, |_| true);
                context.actions.push(Action::SetTimer(Timer::Retransmit));
            }
        }
    }
}
