//! The driver of a controller, on top of the consensus model.

use nearfield_control::{ControlSettings, Controller, ControllerAction};
use nearfield_wire::{Channel, Endpoint, FaceId, Outbox, Packet, Peer, Time, decode_message};

use crate::host::ConsensusInput;

pub struct ControllerProcess {
    controller: Controller,
    /// In order of opening. A peer's latest face carries the messages to it.
    faces: Vec<(FaceId, String)>,
    /// The term in which this process believes that it leads.
    pub term: Option<u64>,
    /// The number of log entries that have been queued for this process.
    pub replicated_count: usize,
    /// Proposals and quorum confirmations of this batch.
    pub requests: Vec<ControllerAction>,
}

impl ControllerProcess {
    pub fn new(settings: ControlSettings) -> Self {
        Self {
            controller: Controller::new(settings),
            faces: Vec::new(),
            term: None,
            replicated_count: 0,
            requests: Vec::new(),
        }
    }

    pub fn handle_input(&mut self, now: Time, input: ConsensusInput) {
        match input {
            ConsensusInput::Leadership(term) => {
                self.term = term;
                self.controller.handle_leadership(now, term.is_some());
            }
            ConsensusInput::Commit(command) => self.controller.handle_commit(now, &command),
            ConsensusInput::QuorumConfirmed(id) => self.controller.handle_quorum_confirmed(now, id),
            // A refused operation is a fault that did not happen.
            ConsensusInput::Operation(operation) => {
                _ = self.controller.submit_operation(now, *operation)
            }
        }
    }

    fn find_face_index(&self, face: FaceId) -> usize {
        self.faces
            .iter()
            .position(|(id, _)| *id == face)
            .expect("the face is open")
    }

    fn find_face(&self, name: &str) -> Option<FaceId> {
        self.faces
            .iter()
            .rfind(|(_, peer)| peer == name)
            .map(|(face, _)| *face)
    }
}

impl Endpoint for ControllerProcess {
    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, _out: &mut impl Outbox) {
        self.faces.push((face, peer.name.clone()));
        self.controller.handle_peer_down(now, &peer.name);
        self.controller.handle_peer_up(now, &peer.name);
    }

    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &[u8], _out: &mut impl Outbox) {
        let Ok(Packet::Message(Channel::Control, payload)) = Packet::parse(frame) else {
            panic!("a controller received a frame outside the control channel");
        };
        let (_, name) = &self.faces[self.find_face_index(face)];
        self.controller.handle_message(
            now,
            name,
            decode_message(payload).expect("the message is valid"),
        );
    }

    fn handle_close(&mut self, now: Time, face: FaceId, _out: &mut impl Outbox) {
        let (_, name) = self.faces.remove(self.find_face_index(face));
        if self.find_face(&name).is_none() {
            self.controller.handle_peer_down(now, &name);
        }
    }

    fn handle_timeout(&mut self, now: Time, _out: &mut impl Outbox) {
        self.controller.handle_timeout(now);
    }

    fn handle_batch_end(&mut self, _now: Time, out: &mut impl Outbox) {
        while let Some(action) = self.controller.poll_action() {
            match action {
                ControllerAction::Send { to, message } => {
                    if let Some(face) = self.find_face(&to) {
                        out.send_message(face, Channel::Control, &message);
                    }
                }
                request => self.requests.push(request),
            }
        }
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.controller.poll_timeout()
    }
}
