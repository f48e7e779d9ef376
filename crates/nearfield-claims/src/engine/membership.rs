//! Changes of the cluster map and of the connections to peers.

use std::sync::Arc;

use nearfield_control::{ClusterMap, NodeId};
use nearfield_wire::{FaceId, Peer, Role, Time};

use super::Engine;
use crate::Storage;
use crate::database::StorageResult;

impl<S: Storage> Engine<S> {
    /// Installs a newer cluster map.
    pub fn set_map(&mut self, now: Time, map: Arc<ClusterMap>) {
        if map.get_version() > self.topology.map.get_version() {
            self.process_input(now, |engine| {
                engine
                    .replica
                    .database
                    .store_map(&map, Some(&engine.topology.map))?;
                let previous = engine.topology.replace_map(map);
                engine.apply_map(Some(&previous))
            });
        }
    }

    /// Reports an open face. Those of peers other than compute nodes are ignored.
    pub fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer) {
        if peer.role == Role::Compute {
            self.links.add_face(face, &peer.name);
            self.process_input(now, Self::resolve_faces);
        }
    }

    pub fn handle_close(&mut self, face: FaceId) {
        if let Some(node) = self.links.remove_face(self.now, face) {
            self.process_input(self.now, |engine| engine.retransmit_to_node(node));
        }
    }

    pub(super) fn apply_map(&mut self, previous: Option<&ClusterMap>) -> StorageResult {
        self.replica.lifetimes.set_map(&self.topology.map);
        self.replica.plan_sweep()?;
        self.links.update_dials(&self.topology.map);
        self.resolve_faces()?;
        if let Some(previous) = previous {
            self.update_gaps(previous)?;
        }
        let topology = &self.topology;
        let outages = topology
            .map
            .get_copysets()
            .iter()
            .filter(|copyset| !topology.get_voters(copyset.shards.start).is_quorum());
        self.outage_starts = outages
            .map(|copyset| {
                (
                    copyset.id,
                    *self.outage_starts.get(&copyset.id).unwrap_or(&self.now),
                )
            })
            .collect();
        self.drive_all_operations(|operation, context| operation.handle_map_change(context))?;
        self.update_sources()?;
        self.update_steps(previous);
        self.update_unused_shards();
        self.advance_pulls();
        self.advance_steps()
    }

    fn resolve_faces(&mut self) -> StorageResult {
        self.links
            .resolve_faces(&self.topology.map)
            .into_iter()
            .try_for_each(|node| self.retransmit_to_node(node))
    }

    /// Repeats every request that `node` may have missed while it had no working face.
    fn retransmit_to_node(&mut self, node: NodeId) -> StorageResult {
        self.drive_all_operations(|operation, context| {
            operation.handle_reconnection(context, node)
        })?;
        self.retransmit_downloads(node);
        self.retransmit_pulls(node);
        self.retransmit_steps(node);
        self.gaps.permits.retransmit_reports(node, &mut self.links);
        Ok(())
    }
}
