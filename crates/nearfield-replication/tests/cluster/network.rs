//! Ordered connections between engines. A blocked link delays frames, and a closed one loses them.

use std::collections::{BTreeSet, VecDeque};

use nearfield_wire::FaceId;
use slotmap::SlotMap;

pub enum Input {
    Open(FaceId, usize),
    Frame(FaceId, Vec<u8>),
    Close(FaceId),
}

struct Face {
    owner: usize,
    peer: usize,
    peer_face: FaceId,
    is_dialer: bool,
    inputs: VecDeque<Input>,
}

#[derive(Default)]
pub struct Network {
    faces: SlotMap<FaceId, Face>,
    closed_faces: Vec<(usize, FaceId)>,
    /// Pairs of sender and receiver.
    pub blocked_links: BTreeSet<(usize, usize)>,
    pub sent_bytes: usize,
}

impl Network {
    /// Opens a connection from `dialer` to `listener`, unless it exists or the link is blocked.
    pub fn connect(&mut self, dialer: usize, listener: usize) {
        let is_open = self
            .faces
            .values()
            .any(|face| face.is_dialer && (face.owner, face.peer) == (dialer, listener));
        if is_open || self.blocked_links.contains(&(dialer, listener)) {
            return;
        }
        let [first, second] = [(dialer, listener), (listener, dialer)].map(|(owner, peer)| {
            self.faces.insert_with_key(|id| Face {
                owner,
                peer,
                peer_face: id,
                is_dialer: owner == dialer,
                inputs: VecDeque::from([Input::Open(id, peer)]),
            })
        });
        (self.faces[first].peer_face, self.faces[second].peer_face) = (second, first);
    }

    pub fn send_frame(&mut self, face: FaceId, frame: Vec<u8>) {
        if let Some(peer_face) = self.faces.get(face).map(|face| face.peer_face) {
            self.sent_bytes += frame.len();
            self.faces[peer_face]
                .inputs
                .push_back(Input::Frame(peer_face, frame));
        }
    }

    pub fn close_face(&mut self, id: FaceId) {
        if let Some(face) = self.faces.remove(id) {
            self.closed_faces.push((face.owner, id));
            self.close_face(face.peer_face);
        }
    }

    pub fn close_connections(&mut self, node: usize) {
        let ids: Vec<_> = self
            .faces
            .iter()
            .filter(|(_, face)| face.owner == node)
            .map(|(id, _)| id)
            .collect();
        ids.into_iter().for_each(|id| self.close_face(id));
    }

    /// Takes the inputs of `node` from each unblocked face for which `is_delayed` returns false.
    pub fn take_inputs(&mut self, node: usize, mut is_delayed: impl FnMut() -> bool) -> Vec<Input> {
        let closed_faces = self
            .closed_faces
            .extract_if(.., |(owner, _)| *owner == node);
        let mut inputs: Vec<_> = closed_faces.map(|(_, id)| Input::Close(id)).collect();
        for face in self
            .faces
            .values_mut()
            .filter(|face| face.owner == node && !face.inputs.is_empty())
        {
            if !self.blocked_links.contains(&(face.peer, node)) && !is_delayed() {
                inputs.extend(face.inputs.drain(..));
            }
        }
        inputs
    }
}
