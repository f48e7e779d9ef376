//! Keeps a drained replica running for the executions that need its vote to save their outcomes.

use nearfield_membership::{Incarnation, Liveness, QUORUM};
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{Key, Shard};

use super::Engine;
use crate::message::{ClaimMessage, Message};
use crate::{Ballot, Storage};

impl<S: Storage> Engine<S> {
    /// Returns whether another node still holds a claim from before the end of this node's drain,
    /// in a shard that would lose its quorum without the drained replicas.
    pub fn has_dependent_holder(&self) -> bool {
        self.iter_dependent_claims().next().is_some()
            && !self.has_overdue_sync()
            && !self.acceptor.replica.database.is_full()
    }

    /// Lists the claims once the map shows this node as drained. Later ones could delay it for ever.
    pub(super) fn record_claims_at_drain(&mut self) {
        if self.claims_at_drain.is_some() || !self.is_drained(self.shared.topology.local) {
            return;
        }
        let map = &self.shared.topology.map;
        let records = (self.acceptor.replica).iter_records(&(0..SHARD_COUNT as Shard));
        let grants = records.flat_map(|(key, record)| {
            (record.iter_live_grants(map)).map(move |ballot| (key, ballot))
        });
        // A store replaces its grant before it is acknowledged.
        let stores =
            (self.acceptor.iter_unsynced_messages()).filter_map(|(_, message)| match message {
                Message::Claim(key, ClaimMessage::Reply(reply)) => Some((*key, reply.ballot)),
                _ => None,
            });
        self.claims_at_drain = Some(grants.chain(stores).collect());
        self.query_dependent_holders();
    }

    /// A holder reports the end of its claim to the nodes that have queried it.
    pub(super) fn query_dependent_holders(&mut self) {
        for (key, ballot) in Vec::from_iter(self.iter_dependent_claims()) {
            let query = Message::Claim(key, ClaimMessage::QueryHolder(ballot));
            self.shared.links.send(ballot.owner.node, query);
        }
    }

    fn is_drained(&self, incarnation: Incarnation) -> bool {
        (self.shared.topology.map.get_record(incarnation))
            .is_some_and(|record| record.liveness == Liveness::Drained)
    }

    fn iter_dependent_claims(&self) -> impl Iterator<Item = (Key, Ballot)> {
        let topology = &self.shared.topology;
        let claims = self.claims_at_drain.iter().flatten().copied();
        claims.filter(move |(key, ballot)| {
            let members = topology.get_configuration(key.get_shard()).members.iter();
            let live_members = members.filter(|member| topology.map.is_live(**member));
            topology.is_replica(key.get_shard())
                && live_members.clone().count() >= QUORUM
                && live_members.filter(|member| !self.is_drained(**member)).count() < QUORUM
                && !topology.is_dead(ballot.owner)
                // Without controllers, no map would show the holder's death.
                && self.shared.links.find_face(ballot.owner.node).is_some()
        })
    }
}
