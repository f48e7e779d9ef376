//! Sends the claim and the store of a short execution to a quorum first.
//!
//! The third replica's request is withheld until the round is slow or a vote is not an acceptance.
//! The claim and the store omit different replicas, so each of the three has still seen one of them
//! before the reply. To the protocol this is only message delay and loss.

use std::collections::VecDeque;

use nearfield_control::{NodeId, REPLICA_COUNT};
use nearfield_wire::{Key, Time};
use rand::seq::IteratorRandom;

use super::Engine;
use crate::Storage;
use crate::limits::TIMER_GRANULARITY;
use crate::message::{ClaimMessage, Message, Request};

/// How an operation's current round treats the third replica.
#[derive(Default)]
pub(super) enum Hedge {
    /// Every replica is asked.
    #[default]
    Off,
    /// A granted claim stays withheld under a later deadline, and its store must reach `node`.
    Withheld {
        node: NodeId,
        request: Request,
        deadline: Time,
    },
}

/// The deadline and key of each hedged round, oldest first. Some rounds may have ended.
pub(super) type HedgeQueue = VecDeque<(Time, Key)>;

impl<S: Storage> Engine<S> {
    /// Selects a replica other than `required` that a round on `key` can do without.
    pub(super) fn select_spare_replica(
        &mut self,
        key: Key,
        required: Option<NodeId>,
    ) -> Option<NodeId> {
        let shard = key.get_shard();
        let (members, local) = (
            &self.topology.get_configuration(shard).members,
            self.topology.local.node,
        );
        let peers = members
            .iter()
            .map(|member| member.node)
            .filter(|node| *node != local);
        let is_stable = members.len() == REPLICA_COUNT
            && self.topology.get_reconfiguration(shard).is_none()
            && !self.topology.may_have_unknown_attempts(shard)
            && peers.clone().all(|node| self.links.is_responsive(node));
        if !is_stable || self.settings.hedge_delay.is_zero() {
            return None;
        }
        peers
            .filter(|node| Some(*node) != required)
            .choose(&mut self.random)
    }

    /// Sends the withheld request of `key`, if there is one whose deadline is at most `limit`.
    pub(super) fn send_withheld_request(&mut self, key: Key, limit: Time) {
        if let Some(entry) = self.operations.get_mut(&key)
            && matches!(entry.hedge, Hedge::Withheld { deadline, .. } if deadline <= limit)
            && let Hedge::Withheld { node, request, .. } = std::mem::take(&mut entry.hedge)
        {
            self.links
                .send(node, Message::Claim(key, ClaimMessage::Request(request)));
        }
    }

    /// Runs after every batch. The timer is coarse, because a busy node wakes often anyway and an
    /// exact timer would cost the wake-ups that withholding saves.
    pub(super) fn send_overdue_requests(&mut self) {
        while let Some((_, key)) = self
            .hedges
            .pop_front_if(|(deadline, _)| *deadline <= self.now)
        {
            self.send_withheld_request(key, self.now);
        }
        if let Some((deadline, _)) = self.hedges.front() {
            self.wakeup.schedule(deadline.round_up(TIMER_GRANULARITY));
        }
    }
}
