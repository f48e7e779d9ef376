//! Ordered connections between numbered nodes. A blocked link delays frames, and a closed one loses
//! them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use slotmap::SlotMap;

use crate::{FaceId, Outbox};

#[derive(Debug)]
pub enum Input<F = Vec<u8>> {
    Open,
    Frame(F),
    Close,
}

/// An input on `face`, which belongs to the node `receiver`.
#[derive(Debug)]
pub struct Delivery<F = Vec<u8>> {
    pub sender: usize,
    pub receiver: usize,
    pub face: FaceId,
    pub input: Input<F>,
}

#[derive(Debug)]
struct Face<F> {
    owner: usize,
    peer: usize,
    peer_face: FaceId,
    /// Each with its key in [`Network::send_order`].
    inputs: VecDeque<(u64, Input<F>)>,
}

impl<F> Face<F> {
    fn create_delivery(&self, face: FaceId, input: Input<F>) -> Delivery<F> {
        Delivery {
            sender: self.peer,
            receiver: self.owner,
            face,
            input,
        }
    }
}

/// Carries frames of type `F`. As an [`Outbox`], it counts a frame as queued until its delivery.
#[derive(Debug)]
pub struct Network<F = Vec<u8>> {
    /// Pairs of sender and receiver.
    pub blocked_links: BTreeSet<(usize, usize)>,
    /// As in [`MemoryOutbox`](crate::MemoryOutbox).
    pub dials: Vec<(String, Option<String>)>,
    pub sent_bytes: usize,
    /// What [`Outbox::get_read_delay`] returns.
    pub read_delay: Duration,
    /// What [`Outbox::get_bulk_delay`] returns.
    pub bulk_delay: Duration,
    faces: SlotMap<FaceId, Face<F>>,
    /// The dialer's face, by dialer and listener.
    dialed_faces: BTreeMap<(usize, usize), FaceId>,
    /// The face of each queued input.
    send_order: BTreeMap<u64, FaceId>,
    closes: Vec<Delivery<F>>,
}

impl<F> Default for Network<F> {
    fn default() -> Self {
        Self {
            blocked_links: BTreeSet::new(),
            dials: Vec::new(),
            sent_bytes: 0,
            read_delay: Duration::ZERO,
            bulk_delay: Duration::ZERO,
            faces: SlotMap::default(),
            dialed_faces: BTreeMap::new(),
            send_order: BTreeMap::new(),
            closes: Vec::new(),
        }
    }
}

impl<F> Network<F> {
    /// Adds a connection without an [`Input::Open`], and returns the face of each node.
    pub fn add_connection(&mut self, dialer: usize, listener: usize) -> [FaceId; 2] {
        let [first, second] = [(dialer, listener), (listener, dialer)].map(|(owner, peer)| {
            self.faces.insert(Face {
                owner,
                peer,
                peer_face: FaceId::default(),
                inputs: VecDeque::new(),
            })
        });
        (self.faces[first].peer_face, self.faces[second].peer_face) = (second, first);
        self.dialed_faces.insert((dialer, listener), first);
        [first, second]
    }

    /// Opens a connection from `dialer` to `listener`, unless it exists or the link is blocked.
    pub fn dial_node(&mut self, dialer: usize, listener: usize) {
        let link = (dialer, listener);
        if !self.dialed_faces.contains_key(&link) && !self.blocked_links.contains(&link) {
            for face in self.add_connection(dialer, listener) {
                self.push_input(face, Input::Open);
            }
        }
    }

    /// Returns the face of `owner` to `peer`, and adds a connection if there is none.
    pub fn ensure_face(&mut self, owner: usize, peer: usize) -> FaceId {
        let find_dialed = |link| self.dialed_faces.get(&link).copied();
        find_dialed((owner, peer))
            .or_else(|| find_dialed((peer, owner)).map(|face| self.faces[face].peer_face))
            .unwrap_or_else(|| self.add_connection(owner, peer)[0])
    }

    pub fn get_peer(&self, face: FaceId) -> usize {
        self.faces[face].peer
    }

    pub fn list_faces(&self, node: usize) -> Vec<FaceId> {
        let faces = self.faces.iter().filter(|(_, face)| face.owner == node);
        faces.map(|(id, _)| id).collect()
    }

    /// Queues `input` for the owner of `face`.
    fn push_input(&mut self, face: FaceId, input: Input<F>) {
        let key = (self.send_order.last_key_value()).map_or(0, |(key, _)| key + 1);
        self.send_order.insert(key, face);
        self.faces[face].inputs.push_back((key, input));
    }

    /// Queues `frame` for `receiver`, on a connection that is added if there is none.
    pub fn send_to_node(&mut self, sender: usize, receiver: usize, frame: F) {
        let face = self.ensure_face(receiver, sender);
        self.push_input(face, Input::Frame(frame));
    }

    pub fn close_face(&mut self, id: FaceId) {
        if let Some(face) = self.faces.remove(id) {
            self.dialed_faces.retain(|_, dialed| *dialed != id);
            for (key, _) in &face.inputs {
                self.send_order.remove(key);
            }
            self.closes.push(face.create_delivery(id, Input::Close));
            self.close_face(face.peer_face);
        }
    }

    pub fn close_connections(&mut self, node: usize) {
        for face in self.list_faces(node) {
            self.close_face(face);
        }
    }

    pub fn has_input(&self, node: usize) -> bool {
        (self.send_order.values()).any(|face| self.faces[*face].owner == node)
    }

    /// Lists the undelivered frames.
    pub fn iter_frames(&self) -> impl Iterator<Item = &F> {
        let inputs = self.faces.values().flat_map(|face| &face.inputs);
        inputs.filter_map(|(_, input)| match input {
            Input::Frame(frame) => Some(frame),
            Input::Open | Input::Close => None,
        })
    }

    /// Takes any node's close, or else the oldest unblocked input whose receiver `is_running`.
    pub fn pop_input(&mut self, is_running: impl Fn(usize) -> bool) -> Option<Delivery<F>> {
        if !self.closes.is_empty() {
            return Some(self.closes.remove(0));
        }
        let id = *self.send_order.values().find(|id| {
            let Face { owner, peer, .. } = self.faces[**id];
            is_running(owner) && !self.blocked_links.contains(&(peer, owner))
        })?;
        let (key, input) = self.faces[id].inputs.pop_front()?;
        self.send_order.remove(&key);
        Some(self.faces[id].create_delivery(id, input))
    }

    /// Removes the inputs of `node` in the order of sending, so that a test can delay or reorder them.
    pub fn hold_inputs(&mut self, node: usize) -> Vec<Delivery<F>> {
        std::iter::from_fn(|| self.pop_input(|receiver| receiver == node)).collect()
    }

    pub fn release_inputs(&mut self, deliveries: Vec<Delivery<F>>) {
        for delivery in deliveries {
            self.push_input(delivery.face, delivery.input);
        }
    }

    /// Takes the closes of `node`, and the inputs of each of its unblocked faces for which
    /// `is_delayed` returns false.
    pub fn take_inputs(
        &mut self,
        node: usize,
        mut is_delayed: impl FnMut() -> bool,
    ) -> Vec<Delivery<F>> {
        let closes = self.closes.extract_if(.., |close| close.receiver == node);
        let mut deliveries = Vec::from_iter(closes);
        for (id, face) in &mut self.faces {
            if face.owner == node
                && !face.inputs.is_empty()
                && !self.blocked_links.contains(&(face.peer, node))
                && !is_delayed()
            {
                while let Some((key, input)) = face.inputs.pop_front() {
                    self.send_order.remove(&key);
                    deliveries.push(face.create_delivery(id, input));
                }
            }
        }
        deliveries
    }
}

impl Network {
    /// Sends `frame` from `face`, unless that has closed.
    pub fn send_frame(&mut self, face: FaceId, frame: Vec<u8>) {
        if let Some(face) = self.faces.get(face) {
            self.sent_bytes += frame.len();
            self.push_input(face.peer_face, Input::Frame(frame));
        }
    }
}

impl Outbox for Network {
    fn send(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        let mut out = crate::MemoryOutbox::default();
        out.send(face, write);
        for (face, frame) in out.frames {
            self.send_frame(face, frame);
        }
    }

    fn get_queued_bytes(&self, face: FaceId) -> usize {
        let peer_face = self.faces.get(face).map(|face| &self.faces[face.peer_face]);
        (peer_face.iter().flat_map(|face| &face.inputs))
            .map(|(_, input)| match input {
                Input::Frame(frame) => frame.len(),
                Input::Open | Input::Close => 0,
            })
            .sum()
    }

    fn get_bulk_delay(&self, _face: FaceId) -> Duration {
        self.bulk_delay
    }

    fn get_read_delay(&self) -> Duration {
        self.read_delay
    }

    fn close(&mut self, face: FaceId) {
        self.close_face(face);
    }

    fn connect(&mut self, name: &str, address: &str) {
        self.dials.push((name.into(), Some(address.into())));
    }

    fn disconnect(&mut self, name: &str) {
        self.dials.push((name.into(), None));
    }
}
