//! Passes the age counter to the replica, and to the peers that have fallen behind it.

use nearfield_membership::{AgeBounds, AgeCounter, NodeId};
use nearfield_wire::Time;

use super::Engine;
use crate::Storage;
use crate::age::AgeNotice;
use crate::database::StorageResult;
use crate::message::{ClaimMessage, Message, Request, Vote};
use crate::rule::Rule;

impl<S: Storage> Engine<S> {
    /// Sets what the agent knows of the age counter. The engine must have the agent's map. Until the
    /// first call, outcomes get no date and so never expire.
    pub fn set_age_bounds(&mut self, now: Time, bounds: AgeBounds) {
        if self.acceptor.replica.lifetimes.age.get_bounds() != Some(bounds) {
            self.process_input(now, |engine| {
                engine.acceptor.replica.lifetimes.age.set_bounds(bounds);
                engine.acceptor.replica.store_age()
            });
        }
    }

    /// Returns the latest reading of the leader's age clock that this node knows.
    pub fn get_age_seconds(&self) -> Option<u64> {
        let notice = self.acceptor.replica.lifetimes.age.get_notice()?;
        Some(notice.counter.reading_seconds)
    }

    /// Returns the latest value of the age counter that is synced, for the agent to report.
    pub fn get_synced_age(&self) -> Option<AgeCounter> {
        self.acceptor.replica.get_synced_age()
    }

    pub(super) fn handle_age_notice(&mut self, notice: AgeNotice) -> StorageResult {
        self.acceptor.replica.lifetimes.age.merge_notice(notice);
        self.acceptor.replica.store_age()
    }

    /// Sends the counter to `sender` if its `message` has an outcome that may have ended. The
    /// notice precedes any reply.
    pub(super) fn update_lagging_peer(&mut self, sender: NodeId, message: &ClaimMessage) {
        let record = match message {
            ClaimMessage::Request(Request::Store { record, .. }) => record,
            ClaimMessage::Reply(reply) => match &reply.vote {
                Vote::Outcome { record, .. } => record,
                _ => return,
            },
            _ => return,
        };
        let lifetimes = &self.acceptor.replica.lifetimes;
        if (lifetimes.has_ended(record) || lifetimes.is_expiry_doubtful(record))
            && let Some(notice) = lifetimes.age.get_notice()
            && Rule::UpdateLaggingPeers.is_enforced()
        {
            self.shared.links.send(sender, Message::Age(notice));
        }
    }
}
