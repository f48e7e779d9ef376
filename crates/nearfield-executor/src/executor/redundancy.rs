//! Tracks the copies of packages, which do not move with the shards. They decide a drain's end, and
//! `nearfield status` reports them.

use nearfield_membership::{Liveness, Node, NodeState, QUORUM};
use nearfield_replication::Storage;
use nearfield_wire::{FaceId, Outbox, Sha256Digest};

use super::Executor;
use crate::iter_published_packages;
use crate::statistics::RedundancyStatus;

#[derive(Default)]
pub(super) struct PackageHandover {
    /// An operator has drained or removed the node, so nothing will wait for its disk.
    moves_shards: bool,
    has_moved_shards: bool,
}

impl<S: Storage> Executor<S> {
    pub(crate) fn is_witness(&self) -> bool {
        self.engine.get_map()[self.engine.get_incarnation().node].is_witness
    }

    /// Follows each new map, and each opened or closed face.
    pub(super) fn update_package_handover(&mut self, out: &mut impl Outbox) {
        let node = &self.engine.get_map()[self.engine.get_incarnation().node];
        let (liveness, handover) = (node.get_liveness(), &mut self.package_handover);
        handover.moves_shards |= !node.is_witness
            && (node.state != NodeState::Member || liveness == Some(Liveness::Draining));
        handover.has_moved_shards = handover.moves_shards && liveness == Some(Liveness::Drained);
        if handover.has_moved_shards && self.has_under_replicated_package() {
            for (node, _) in self.iter_active_nodes().filter(|(_, face)| face.is_none()) {
                out.connect(&node.name, &node.address);
            }
        }
    }

    /// Returns whether a draining node must stay for other nodes to copy its packages.
    pub(super) fn is_handover_pending(&self) -> bool {
        self.package_handover.has_moved_shards && self.has_under_replicated_package()
    }

    fn has_under_replicated_package(&self) -> bool {
        let required_count = self.iter_active_nodes().count().clamp(1, QUORUM);
        iter_published_packages(self.engine.get_map()).any(|(.., digest)| {
            let faces = self.iter_active_nodes().filter_map(|(_, face)| face);
            let holders = faces.filter(|face| self.packages.has_package(*face, &digest));
            holders.take(required_count).count() < required_count
        })
    }

    fn iter_active_nodes(&self) -> impl Iterator<Item = (&Node, Option<FaceId>)> {
        let nodes = self.engine.get_map().iter_compute_nodes();
        (nodes.filter(|node| node.is_active())).map(|node| (node, self.engine.find_face(node.id)))
    }

    /// Tells the other compute nodes whether this one has synced the package `digest`.
    pub fn set_package_stored(
        &mut self,
        digest: Sha256Digest,
        is_stored: bool,
        out: &mut impl Outbox,
    ) {
        self.packages.set_stored(digest, is_stored, out);
    }

    /// Lists the names of the connected nodes that have synced the package `digest`.
    pub fn list_package_holders(&self, digest: &Sha256Digest) -> Vec<String> {
        let holders = self.engine.get_map().get_nodes().iter().filter(|node| {
            (self.engine.find_face(node.id))
                .is_some_and(|face| self.packages.has_package(face, digest))
        });
        holders.map(|node| node.name.clone()).collect()
    }

    pub fn get_redundancy_status(&self) -> RedundancyStatus {
        let engine = &self.engine;
        let packages =
            iter_published_packages(engine.get_map()).map(|(function, version, digest)| {
                (
                    hex::encode(digest),
                    format!("version {version} of {function}"),
                )
            });
        RedundancyStatus {
            map_version: engine.get_map_version(),
            published_packages: packages.collect(),
        }
    }
}
