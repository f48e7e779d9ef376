//! Which packages this node and its peers have synced to their disks.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_membership::{ClusterMap, VersionState};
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

    pub fn has_package(&self, face: FaceId, digest: &Sha256Digest) -> bool {
        (self.peer_packages.get(&face)).is_some_and(|packages| packages.contains(digest))
    }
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
