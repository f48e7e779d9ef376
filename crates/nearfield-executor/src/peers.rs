//! The open faces of a compute node, and the peers at their other ends.

use std::collections::BTreeMap;

use foldhash::HashMap;
use nearfield_wire::{FaceId, Peer, Role};

#[derive(Default)]
pub(crate) struct Peers {
    peers: BTreeMap<FaceId, Peer>,
    /// The part of `peers` that every frame needs, in a table that spans few cache lines.
    roles: HashMap<FaceId, Role>,
    /// The face on which each peer last opened or sent a control message. An older one may be a
    /// connection to a host that has since restarted.
    control_faces: BTreeMap<String, FaceId>,
}

impl Peers {
    pub fn add_face(&mut self, face: FaceId, peer: &Peer) {
        self.peers.insert(face, peer.clone());
        self.roles.insert(face, peer.role);
        self.control_faces.insert(peer.name.clone(), face);
    }

    /// Returns the name of the peer if `face` was its last.
    pub fn remove_face(&mut self, face: FaceId) -> Option<String> {
        self.roles.remove(&face);
        let name = self.peers.remove(&face)?.name;
        let control_face = self
            .control_faces
            .get_mut(&name)
            .filter(|selected| **selected == face)?;
        if let Some((other_face, _)) = self.peers.iter().find(|(_, peer)| peer.name == name) {
            *control_face = *other_face;
            return None;
        }
        self.control_faces.remove(&name);
        Some(name)
    }

    pub fn get_role(&self, face: FaceId) -> Option<Role> {
        self.roles.get(&face).copied()
    }

    pub fn iter_faces(&self) -> impl Iterator<Item = (FaceId, &Peer)> {
        self.peers.iter().map(|(face, peer)| (*face, peer))
    }

    pub fn get_control_face(&self, name: &str) -> Option<FaceId> {
        self.control_faces.get(name).copied()
    }

    /// Selects the open `face` for control messages to its peer, and returns that peer's name.
    pub fn select_control_face(&mut self, face: FaceId) -> &str {
        let name = &self.peers[&face].name;
        *self
            .control_faces
            .get_mut(name)
            .expect("a peer with an open face has a control face") = face;
        name
    }
}
