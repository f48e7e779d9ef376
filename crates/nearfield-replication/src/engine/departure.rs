//! Keeps a drained replica running for the executions that need its vote to save their outcomes.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_membership::{Incarnation, Liveness, QUORUM};
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{Key, Shard, Time};

use super::Engine;
use crate::message::{ClaimMessage, Message};
use crate::{Ballot, Storage, SyncId};

/// How long one of a shard's two replicas waits for a parent on the other that may need its functions.
/// It covers short executions, and SIGTERMs that are sent one after the other.
const SERVING_HOLDER_TIMEOUT: Duration = Duration::from_secs(5);

const LEAVE_FLUSH_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Departure {
    pub is_draining: bool,
    /// The claims that this replica knew of when the map first showed it as drained, until their
    /// holders have left them.
    pub claims_at_drain: Option<BTreeSet<(Key, Ballot)>>,
    /// `Time::ZERO` until `claims_at_drain` is set.
    serving_holder_deadline: Time,
    /// The claims whose executions may call a function that their holders do not run.
    pub remote_callers: BTreeSet<(Key, Ballot)>,
    /// The map shows these as active until their claims have ended.
    pub draining_holders: BTreeSet<Incarnation>,
    /// The sync of the record that this incarnation exits without a claim.
    leave_sync: Option<SyncId>,
}

impl<S: Storage> Engine<S> {
    /// Records that this incarnation makes no further claim, and exits once its claims have ended.
    pub fn start_drain(&mut self) {
        self.departure.is_draining = true;
    }

    /// Records that the execution of `key` may call a function that this node does not run. It could
    /// then wait for a replica's restart, while the replica waits for it.
    pub fn record_remote_callee(&mut self, key: Key) {
        self.coordinator.record_remote_callee(key);
    }

    /// Like [`holds_claims`](Self::holds_claims), but a draining node disregards an outcome that it
    /// has synced, if the shard's only other replica has left. That replica may never return, and
    /// every quorum of the shard will read this disk.
    pub fn has_unfinished_claims(&self) -> bool {
        let topology = &self.shared.topology;
        let has_left = |member: Incarnation| {
            (topology.map.get_node(member.node))
                .is_some_and(|node| node.has_left(member.generation) && node.records.is_empty())
        };
        if !self.departure.is_draining || !self.holds_claims() {
            return self.holds_claims();
        }
        (self.coordinator.iter_operations()).any(|(key, operation)| {
            operation.is_claiming()
                && !(operation.is_stored_on(topology.local)
                    && self.find_sole_peer(key).is_some_and(has_left))
        })
    }

    /// Stores that this incarnation exits without a claim, and returns whether it may. If no controller
    /// hears of the exit, the next registration reports it, so that lost withdrawals use no attempt.
    pub fn prepare_leave(&mut self, now: Time) -> bool {
        let local = self.shared.topology.local;
        if self.departure.leave_sync.is_none() && !self.acceptor.replica.database.is_full() {
            self.process_input(now, |engine| {
                let sync =
                    (engine.acceptor.replica.database).write_left_generation(local.generation)?;
                engine.departure.leave_sync = Some(sync);
                // The next batch flushes the record.
                engine.shared.wakeup.schedule(now + LEAVE_FLUSH_DELAY);
                Ok(())
            });
        }
        // A node that a controller has just drained waits 5 s for its answer, which covers the sync.
        self.is_drained(local) || self.has_overdue_sync() || self.has_synced_leave()
    }

    /// Also returns true before [`prepare_leave`](Self::prepare_leave).
    pub(super) fn has_synced_leave(&self) -> bool {
        (self.departure.leave_sync)
            .is_none_or(|sync| self.acceptor.replica.database.is_synced(sync))
    }

    /// Returns whether another node still holds a claim from before the end of this node's drain,
    /// in a shard that would lose its quorum without the drained replicas.
    pub fn has_dependent_holder(&self) -> bool {
        self.iter_dependent_claims().next().is_some() && !self.has_overdue_sync()
    }

    /// The outcome of `key` exceeds the reserve of this full disk, so waiting would not save it.
    pub(super) fn handle_refused_store(&mut self, key: Key) {
        if let Some(claims) = &mut self.departure.claims_at_drain {
            claims.retain(|(other, _)| *other != key);
        }
    }

    /// Lists the claims once the map shows this node as drained. Later ones could delay it for ever.
    pub(super) fn record_claims_at_drain(&mut self) {
        if self.departure.claims_at_drain.is_some() || !self.is_drained(self.shared.topology.local)
        {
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
        self.departure.claims_at_drain = Some(grants.chain(stores).collect());
        self.departure.serving_holder_deadline = self.shared.now + SERVING_HOLDER_TIMEOUT;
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

    /// Returns the other replica of `key`, if this node is one of only two.
    fn find_sole_peer(&self, key: Key) -> Option<Incarnation> {
        let topology = &self.shared.topology;
        match topology.get_configuration(key.get_shard()).members[..] {
            [local, peer] | [peer, local] if local == topology.local => Some(peer),
            _ => None,
        }
    }

    /// A holder that keeps serving may wait for a function that only this node runs. As the only
    /// other replica, it keeps its outcome on its disk even if it stops before this node returns.
    /// That needs a ballot of the current configuration, since a new one needs this node's promise.
    fn can_holder_store_alone(&self, key: Key, ballot: Ballot) -> bool {
        let (topology, shard) = (&self.shared.topology, key.get_shard());
        self.shared.now >= self.departure.serving_holder_deadline
            && self.departure.remote_callers.contains(&(key, ballot))
            && !self.departure.draining_holders.contains(&ballot.owner)
            && self.find_sole_peer(key) == Some(ballot.owner)
            && ballot.configuration == topology.get_configuration(shard).number
    }

    fn iter_dependent_claims(&self) -> impl Iterator<Item = (Key, Ballot)> {
        let topology = &self.shared.topology;
        let claims = self.departure.claims_at_drain.iter().flatten().copied();
        claims.filter(move |(key, ballot)| {
            let members = topology.get_configuration(key.get_shard()).members.iter();
            let live_members = members.filter(|member| topology.map.is_live(**member));
            topology.is_replica(key.get_shard())
                && live_members.clone().count() >= QUORUM
                && live_members.filter(|member| !self.is_drained(**member)).count() < QUORUM
                && !topology.is_dead(ballot.owner)
                && !self.can_holder_store_alone(*key, *ballot)
                // Without controllers, no map would show the holder's death.
                && self.shared.links.find_face(ballot.owner.node).is_some()
        })
    }
}
