//! Keeps a drained replica running for the executions that need its vote to save their outcomes.

use std::collections::BTreeSet;
use std::time::Duration;

use nearfield_membership::{Incarnation, Liveness, QUORUM};
use nearfield_wire::limits::SHARD_COUNT;
use nearfield_wire::{Key, Shard, Time};

use super::acceptor::Acceptor;
use super::coordinator::Coordinator;
use super::shared::Shared;
use crate::database::{Database, StorageResult};
use crate::message::{ClaimMessage, Message};
use crate::topology::Topology;
use crate::{Ballot, Storage, SyncId};

/// How long one of a shard's two replicas waits for a parent on the other that may need its functions.
/// It covers short executions, and SIGTERMs that are sent one after the other.
const SERVING_HOLDER_TIMEOUT: Duration = Duration::from_secs(5);

const LEAVE_FLUSH_DELAY: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct ReplicaDrain {
    is_draining: bool,
    /// The claims that this replica knew of at the end of its drain, until their holders have left them.
    claims_at_drain: Option<BTreeSet<(Key, Ballot)>>,
    /// `Time::ZERO` until `claims_at_drain` is set.
    serving_holder_deadline: Time,
    /// The claims whose executions may call a function that their holders do not run.
    remote_callers: BTreeSet<(Key, Ballot)>,
    /// The map shows these as active until their claims have ended.
    draining_holders: BTreeSet<Incarnation>,
    /// The sync of the record that this incarnation exits without a claim.
    leave_sync: Option<SyncId>,
}

impl ReplicaDrain {
    pub fn start_drain(&mut self) {
        self.is_draining = true;
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn record_draining_holder(&mut self, holder: Incarnation) {
        self.draining_holders.insert(holder);
    }

    pub fn record_remote_caller(&mut self, key: Key, ballot: Ballot) {
        if self.claims_at_drain.is_some() {
            self.remote_callers.insert((key, ballot));
        }
    }

    pub fn remove_claim(&mut self, key: Key, ballot: Ballot) {
        if let Some(claims) = &mut self.claims_at_drain {
            claims.remove(&(key, ballot));
        }
    }

    pub fn has_dependent_claim(&self, shared: &Shared) -> bool {
        self.iter_dependent_claims(shared).next().is_some()
    }

    pub fn has_written_leave(&self) -> bool {
        self.leave_sync.is_some()
    }

    pub fn write_leave(
        &mut self,
        shared: &mut Shared,
        database: &mut Database<impl Storage>,
    ) -> StorageResult {
        self.leave_sync = Some(database.write_left_generation(shared.topology.local.generation)?);
        // The next batch flushes the record.
        shared.wakeup.schedule(shared.now + LEAVE_FLUSH_DELAY);
        Ok(())
    }

    /// Also returns true before [`write_leave`](Self::write_leave).
    pub fn has_synced_leave(&self, database: &Database<impl Storage>) -> bool {
        self.leave_sync.is_none_or(|sync| database.is_synced(sync))
    }

    pub fn has_unfinished_claims(&self, topology: &Topology, coordinator: &Coordinator) -> bool {
        let has_left = |member: Incarnation| {
            (topology.map.get_node(member.node))
                .is_some_and(|node| node.has_left(member.generation) && node.records.is_empty())
        };
        if !self.is_draining || !coordinator.holds_claims() {
            return coordinator.holds_claims();
        }
        coordinator.iter_operations().any(|(key, operation)| {
            operation.is_claiming()
                && !(operation.is_stored_on(topology.local)
                    && find_sole_peer(topology, key).is_some_and(has_left))
        })
    }

    /// The outcome of `key` exceeds the reserve of this full disk, so waiting would not save it.
    pub fn handle_refused_store(&mut self, key: Key) {
        if let Some(claims) = &mut self.claims_at_drain {
            claims.retain(|(other, _)| *other != key);
        }
    }

    /// Returns whether to ignore a claim of `key`. This replica would not wait for it, and
    /// without controllers, nothing keeps the other replicas from exiting too.
    pub fn ignores_claim(&self, topology: &Topology, key: Key) -> bool {
        (self.claims_at_drain.as_ref())
            .is_some_and(|claims| claims.iter().all(|(other, _)| *other != key))
            && !is_drained(topology, topology.local)
    }

    pub fn forget_claims(&mut self) {
        (self.claims_at_drain, self.serving_holder_deadline) = (None, Time::ZERO);
        self.remote_callers.clear();
    }

    /// Lists the claims once, at the end of the drain. Later ones could delay the exit for ever.
    pub fn record_claims(&mut self, shared: &mut Shared, acceptor: &Acceptor<impl Storage>) {
        if self.claims_at_drain.is_some() {
            return;
        }
        let map = &shared.topology.map;
        let records = (acceptor.replica).iter_records(&(0..SHARD_COUNT as Shard));
        let grants = records.flat_map(|(key, record)| {
            (record.iter_live_grants(map)).map(move |ballot| (key, ballot))
        });
        // A store replaces its grant before it is acknowledged.
        let stores = (acceptor.iter_unsynced_messages()).filter_map(|(_, message)| match message {
            Message::Claim(key, ClaimMessage::Reply(reply)) => Some((*key, reply.ballot)),
            _ => None,
        });
        self.claims_at_drain = Some(grants.chain(stores).collect());
        self.serving_holder_deadline = shared.now + SERVING_HOLDER_TIMEOUT;
        self.query_dependent_holders(shared);
    }

    /// A holder reports the end of its claim to the nodes that have queried it.
    pub fn query_dependent_holders(&self, shared: &mut Shared) {
        for (key, ballot) in Vec::from_iter(self.iter_dependent_claims(shared)) {
            let query = Message::Claim(key, ClaimMessage::QueryHolder(ballot));
            shared.links.send(ballot.owner.node, query);
        }
    }

    /// A holder that keeps serving may wait for a function that only this node runs. As the only
    /// other replica, it keeps its outcome on its disk even if it stops before this node returns.
    /// That needs a ballot of the current configuration, since a new one needs this node's promise.
    fn can_holder_store_alone(&self, shared: &Shared, key: Key, ballot: Ballot) -> bool {
        let (topology, shard) = (&shared.topology, key.get_shard());
        shared.now >= self.serving_holder_deadline
            && self.remote_callers.contains(&(key, ballot))
            && !self.draining_holders.contains(&ballot.owner)
            && find_sole_peer(topology, key) == Some(ballot.owner)
            && ballot.configuration == topology.get_configuration(shard).number
    }

    fn iter_dependent_claims(&self, shared: &Shared) -> impl Iterator<Item = (Key, Ballot)> {
        let topology = &shared.topology;
        let claims = self.claims_at_drain.iter().flatten().copied();
        claims.filter(move |(key, ballot)| {
            let members = topology.get_configuration(key.get_shard()).members.iter();
            let live_members = members.filter(|member| topology.map.is_live(**member));
            // A drain that has ended without controllers cannot tell which other replicas will stay.
            let staying_members = live_members.clone().filter(|member| {
                is_drained(topology, topology.local) && !is_drained(topology, **member)
            });
            topology.is_replica(key.get_shard())
                && live_members.count() >= QUORUM
                && staying_members.count() < QUORUM
                && !topology.is_dead(ballot.owner)
                && !self.can_holder_store_alone(shared, *key, *ballot)
                // Without controllers, no map would show the holder's death.
                && shared.links.find_face(ballot.owner.node).is_some()
        })
    }
}

pub(super) fn is_drained(topology: &Topology, incarnation: Incarnation) -> bool {
    (topology.map.get_record(incarnation))
        .is_some_and(|record| record.liveness == Liveness::Drained)
}

/// Returns the other replica of `key`, if this node is one of only two.
fn find_sole_peer(topology: &Topology, key: Key) -> Option<Incarnation> {
    match topology.get_configuration(key.get_shard()).members[..] {
        [local, peer] | [peer, local] if local == topology.local => Some(peer),
        _ => None,
    }
}
