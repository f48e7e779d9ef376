//! Sends the claim and the store of a short execution to a quorum first.
//!
//! The third replica's request is withheld until the round is slow or a vote is not an acceptance.
//! The claim and the store omit different replicas, so each of the three has still seen one of them
//! before the reply. The driver chooses the replica and keeps the time.

use std::sync::Arc;

use nearfield_membership::NodeId;

use super::{Action, Context, Operation, Phase};
use crate::OutcomeKind;
use crate::message::{ClaimMessage, Request};
use crate::outcome::OutcomeHeader;

impl Operation {
    /// Returns the replica that has not been sent the current request, or the claim of the run.
    pub fn get_omitted_node(&self) -> Option<NodeId> {
        self.omitted_node
    }

    pub fn send_withheld_request(&mut self, context: &mut Context) {
        match (self.omitted_node, &self.phase) {
            (Some(_), Phase::Running) => self.repeat_held_claim(context),
            (Some(node), _) => self.send_request(context, |member| member == node),
            (None, _) => {}
        }
    }

    /// Gives the omitted replica its copy of the outcome that has just been saved, and tells the
    /// others that a result is committed. Both precede the messages that make attached nodes read it.
    pub(super) fn announce_outcome(&self, context: &mut Context, header: OutcomeHeader) {
        let Phase::Voting(round) = &self.phase else {
            return;
        };
        let is_result = header.kind == OutcomeKind::Result;
        for member in &round.members {
            let message = match &round.request {
                Request::Store { record, source } if self.omitted_node == Some(member.node) => {
                    let mut record = Arc::clone(record);
                    Arc::make_mut(&mut record).header.is_committed = is_result;
                    ClaimMessage::ThirdCopy(Request::Store {
                        record,
                        source: *source,
                    })
                }
                _ if is_result && !header.is_committed => ClaimMessage::Commit(header.ballot),
                _ => continue,
            };
            context.actions.push(Action::Send(member.node, message));
        }
    }
}
