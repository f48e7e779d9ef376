//! Which packages this node and its peers have synced to their disks. Packages do not move with the
//! shards, so a drain also waits for their copies.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_membership::{ClusterMap, Liveness, Node, NodeState, QUORUM, VersionState};
use nearfield_replication::{Engine, Storage};
use nearfield_wire::{FaceId, Outbox, Sha256Digest};

use crate::peer_message::PeerMessage;

/// Lists the function, the version and the package of each published version that has one.
pub fn iter_published_packages(
    map: &ClusterMap,
) -> impl Iterator<Item = (&str, &str, Sha256Digest)> {
    map.get_functions().iter().flat_map(|(name, function)| {
        (function.versions.iter())
            .filter(|version| version.state == VersionState::Published && version.is_package())
            .filter_map(|version| {
                Some((
                    name.as_str(),
                    version.version.as_str(),
                    version.files_digest?,
                ))
            })
    })
}

#[derive(Default)]
pub(crate) struct PackageDirectory {
    local_packages: BTreeSet<Sha256Digest>,
    /// Has each open face to a compute node.
    peer_packages: BTreeMap<FaceId, BTreeSet<Sha256Digest>>,
    /// An operator has drained or removed the node, so nothing will wait for its disk.
    moves_shards: bool,
    has_moved_shards: bool,
}

impl PackageDirectory {
    pub fn add_peer(&mut self, face: FaceId, out: &mut impl Outbox) {
        self.peer_packages.insert(face, BTreeSet::new());
        // The peer may have reported before this node had an executor.
        PeerMessage::PackageQuery.send(face, out);
        self.send_report(face, out);
    }

    pub fn remove_peer(&mut self, face: FaceId) {
        self.peer_packages.remove(&face);
    }

    pub fn send_report(&self, face: FaceId, out: &mut impl Outbox) {
        let (digests, is_stored) = (self.local_packages.iter().copied().collect(), true);
        if !self.local_packages.is_empty() {
            PeerMessage::PackageReport { digests, is_stored }.send(face, out);
        }
    }

    pub fn set_stored(&mut self, digest: Sha256Digest, is_stored: bool, out: &mut impl Outbox) {
        update_packages(&mut self.local_packages, &[digest], is_stored);
        let message = PeerMessage::PackageReport {
            digests: vec![digest],
            is_stored,
        };
        (self.peer_packages.keys()).for_each(|face| message.send(*face, out));
    }

    pub fn handle_report(&mut self, face: FaceId, digests: &[Sha256Digest], is_stored: bool) {
        if let Some(packages) = self.peer_packages.get_mut(&face) {
            update_packages(packages, digests, is_stored);
        }
    }

    /// Follows each new map, and each opened or closed face.
    pub fn update_handover(&mut self, engine: &Engine<impl Storage>, out: &mut impl Outbox) {
        let node = &engine.get_map()[engine.get_incarnation().node];
        let liveness = node.get_liveness();
        self.moves_shards |= !node.is_witness
            && (node.state != NodeState::Member || liveness == Some(Liveness::Draining));
        self.has_moved_shards = self.moves_shards && liveness == Some(Liveness::Drained);
        if self.has_moved_shards && self.has_under_replicated_package(engine) {
            for (node, _) in iter_active_nodes(engine).filter(|(_, face)| face.is_none()) {
                out.connect(&node.name, &node.address);
            }
        }
    }

    /// Returns whether a draining node must stay for other nodes to copy its packages.
    pub fn is_handover_pending(&self, engine: &Engine<impl Storage>) -> bool {
        self.has_moved_shards && self.has_under_replicated_package(engine)
    }

    /// Lists the names of the connected nodes that have synced the package `digest`.
    pub fn list_holders(
        &self,
        engine: &Engine<impl Storage>,
        digest: &Sha256Digest,
    ) -> Vec<String> {
        let holders = engine.get_map().get_nodes().iter().filter(|node| {
            (engine.find_face(node.id)).is_some_and(|face| self.has_package(face, digest))
        });
        holders.map(|node| node.name.clone()).collect()
    }

    fn has_under_replicated_package(&self, engine: &Engine<impl Storage>) -> bool {
        let required_count = iter_active_nodes(engine).count().clamp(1, QUORUM);
        iter_published_packages(engine.get_map()).any(|(.., digest)| {
            let faces = iter_active_nodes(engine).filter_map(|(_, face)| face);
            let holders = faces.filter(|face| self.has_package(*face, &digest));
            holders.take(required_count).count() < required_count
        })
    }

    fn has_package(&self, face: FaceId, digest: &Sha256Digest) -> bool {
        (self.peer_packages.get(&face)).is_some_and(|packages| packages.contains(digest))
    }
}

fn iter_active_nodes(
    engine: &Engine<impl Storage>,
) -> impl Iterator<Item = (&Node, Option<FaceId>)> {
    let nodes = engine.get_map().iter_compute_nodes();
    (nodes.filter(|node| node.is_active())).map(|node| (node, engine.find_face(node.id)))
}

fn update_packages(
    packages: &mut BTreeSet<Sha256Digest>,
    digests: &[Sha256Digest],
    is_stored: bool,
) {
    for digest in digests {
        match is_stored {
            true => packages.insert(*digest),
            false => packages.remove(digest),
        };
    }
}
