//! Changes of the cluster map, of the connections to peers, and of this node's membership.

use std::sync::Arc;

use nearfield_membership::{AgeBounds, ClusterMap, NodeId};
use nearfield_wire::{FaceId, Outbox, Peer, Time};

use super::Engine;
use super::drain::is_drained;
use crate::Storage;
use crate::database::StorageResult;

impl<S: Storage> Engine<S> {
    /// Installs a newer cluster map.
    pub fn set_map(&mut self, now: Time, map: Arc<ClusterMap>) {
        if map.get_version() > self.shared.topology.map.get_version() {
            self.process_input(now, |engine| {
                engine
                    .acceptor
                    .replica
                    .database
                    .store_map(&map, Some(&engine.shared.topology.map))?;
                let previous = engine.shared.topology.replace_map(map);
                engine.apply_map(Some(&previous))?;
                engine.retry_deferred_inputs()
            });
        }
    }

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

    /// Reports an open face. A peer other than a compute node or a witness node is ignored.
    pub fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer) {
        if peer.role.is_member() {
            self.shared.links.add_face(face, &peer.name);
            self.process_input(now, Self::resolve_faces);
        }
    }

    /// Dials the other node `node` unless it has a face. A large cluster is no full mesh.
    pub fn connect_node(&mut self, node: NodeId, out: &mut impl Outbox) {
        (self.shared.links).connect_node(&self.shared.topology.map, node, out);
    }

    pub fn handle_close(&mut self, face: FaceId) {
        let closed_node = self.shared.links.find_node(face);
        if let Some(node) = self.shared.links.remove_face(self.shared.now, face) {
            self.process_input(self.shared.now, |engine| engine.retransmit_to_node(node));
        }
        self.process_input(self.shared.now, |engine| {
            engine.reads.handle_close(&mut engine.shared, closed_node);
            Ok(())
        });
    }

    /// Records that this incarnation makes no further claim, and exits once its claims have ended.
    pub fn start_drain(&mut self) {
        self.drain.start_drain();
    }

    /// Records that no more shards will move away, which the map shows only if a controller has answered.
    pub fn finish_drain(&mut self, now: Time) {
        self.process_input(now, |engine| {
            (engine.drain).record_claims(&mut engine.shared, &engine.acceptor);
            Ok(())
        });
    }

    /// Takes back [`finish_drain`](Self::finish_drain), so that this replica grants claims again.
    pub fn resume_drain(&mut self) {
        self.drain.forget_claims();
    }

    /// Like [`holds_claims`](Self::holds_claims), but a draining node disregards an outcome that it
    /// has synced, if the shard's only other replica has left. That replica may never return, and
    /// every quorum of the shard will read this disk.
    pub fn has_unfinished_claims(&self) -> bool {
        (self.drain).has_unfinished_claims(&self.shared.topology, &self.coordinator)
    }

    /// Returns whether another node still holds a claim from before the end of this node's drain,
    /// in a shard that would lose its quorum without the drained replicas.
    pub fn has_dependent_holder(&self) -> bool {
        self.drain.has_dependent_claim(&self.shared) && !self.has_overdue_sync()
    }

    /// Stores that this incarnation exits without a claim, and returns whether it may. If no controller
    /// hears of the exit, the next registration reports it, so that lost withdrawals use no attempt.
    pub fn prepare_leave(&mut self, now: Time) -> bool {
        if !self.drain.has_written_leave() && !self.acceptor.replica.database.is_full() {
            self.process_input(now, |engine| {
                (engine.drain)
                    .write_leave(&mut engine.shared, &mut engine.acceptor.replica.database)
            });
        }
        // A node that a controller has just drained waits 5 s for its answer, which covers the sync.
        is_drained(&self.shared.topology, self.shared.topology.local)
            || self.has_overdue_sync()
            || self.drain.has_synced_leave(&self.acceptor.replica.database)
    }

    pub(super) fn apply_map(&mut self, previous: Option<&ClusterMap>) -> StorageResult {
        self.acceptor.handle_map_change(&self.shared)?;
        let deletion = self.shared.topology.map.get_deletions().last();
        if deletion.map(|deletion| deletion.number) > previous.map(ClusterMap::get_version) {
            self.next_deletion = self.shared.wakeup.schedule(self.shared.now);
        }
        if is_drained(&self.shared.topology, self.shared.topology.local) {
            self.drain.record_claims(&mut self.shared, &self.acceptor);
        }
        self.shared.links.update_dials(&self.shared.topology.map);
        self.resolve_faces()?;
        self.coordinator.handle_map_change(&mut self.shared);
        self.reads.handle_map_change(&mut self.shared, previous);
        self.run_repair(|repair, context| repair.handle_map_change(context, previous))
    }

    fn resolve_faces(&mut self) -> StorageResult {
        let nodes = self.shared.links.resolve_faces(&self.shared.topology.map);
        nodes
            .into_iter()
            .try_for_each(|node| self.retransmit_to_node(node))
    }

    /// Repeats every request that `node` may have missed while it had no working face.
    fn retransmit_to_node(&mut self, node: NodeId) -> StorageResult {
        self.coordinator.handle_reconnection(&mut self.shared, node);
        self.acceptor.query_holder(&mut self.shared, node);
        self.reads
            .restart_reads(&mut self.shared, |source| source == node);
        self.downloads.retransmit_downloads(&mut self.shared, node);
        self.run_repair(|repair, context| repair.handle_reconnection(context, node));
        Ok(())
    }
}
