//! Connects a [`Controller`] to its faces and to the replicated log.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_wire::{
    Channel, Endpoint, FaceId, Frame, Outbox, Packet, PacketError, Peer, Role, Time,
};

use super::{Command, Controller, ControllerAction};
use crate::ControlSettings;

/// The consensus protocol below a [`ControllerEndpoint`]. No method may block, and any request may
/// be lost. The driver passes the outcomes to the [`Controller`].
pub trait ReplicatedLog {
    /// Starts a [`ControllerAction::Propose`].
    fn propose_command(&mut self, command: Command);

    /// Starts a [`ControllerAction::ConfirmQuorum`].
    fn confirm_quorum(&mut self, id: u64);

    /// Handles a message from another controller. An error closes `face`.
    fn handle_message(&mut self, face: FaceId, payload: &[u8]) -> Result<(), PacketError>;

    /// The face to another controller has closed.
    fn handle_close(&mut self, face: FaceId);
}

pub struct ControllerEndpoint<L> {
    pub controller: Controller,
    pub log: L,
    peers: BTreeMap<FaceId, Peer>,
    /// The open faces of each peer, oldest first.
    faces: BTreeMap<String, Vec<FaceId>>,
}

impl<L: ReplicatedLog> ControllerEndpoint<L> {
    /// `seed` must be random, and differ for each start.
    pub fn new(settings: ControlSettings, log: L, seed: u64) -> Self {
        Self {
            controller: Controller::new(settings, seed),
            log,
            peers: BTreeMap::new(),
            faces: BTreeMap::new(),
        }
    }

    /// Returns the face that carries the messages to the peer `name`.
    pub fn find_face(&self, name: &str) -> Option<FaceId> {
        self.faces.get(name)?.last().copied()
    }

    pub fn list_connected_controllers(&self) -> BTreeSet<String> {
        let controllers = self
            .peers
            .values()
            .filter(|peer| peer.role == Role::Controller);
        controllers.map(|peer| peer.name.clone()).collect()
    }

    fn dispatch_frame(&mut self, now: Time, face: FaceId, frame: &[u8]) -> Result<(), PacketError> {
        let (Some(peer), Packet::Message(Channel::Control, payload)) =
            (self.peers.get(&face), Packet::parse(frame)?)
        else {
            return Ok(());
        };
        if peer.role == Role::Controller {
            return self.log.handle_message(face, payload);
        }
        self.controller
            .handle_message(now, &peer.name, Channel::Control.decode_message(payload)?);
        Ok(())
    }
}

impl<L: ReplicatedLog> Endpoint for ControllerEndpoint<L> {
    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox) {
        (self.controller).record_protocol_version(&peer.name, peer.protocol_version);
        match peer.role {
            Role::Controller => {
                // It would drop the fields that it does not know from its copy of the map.
                if let Some(problem) = self.controller.describe_outdated_peer(&peer.name) {
                    tracing::error!(problem, "refusing a controller");
                    return out.close(face);
                }
                self.controller.handle_controller_up(now);
            }
            Role::Compute | Role::Witness => {
                // Deltas sent on an older face may be lost.
                self.controller.handle_peer_down(now, &peer.name);
                self.controller.handle_peer_up(now, &peer.name);
            }
            _ => return out.close(face),
        }
        self.peers.insert(face, peer.clone());
        self.faces.entry(peer.name.clone()).or_default().push(face);
    }

    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &Frame, out: &mut impl Outbox) {
        // A controller that has just started has no map when its links open.
        if let Some(peer) = (self.peers.get(&face)).filter(|peer| peer.role == Role::Controller)
            && let Some(problem) = self.controller.describe_outdated_peer(&peer.name)
        {
            tracing::error!(problem, "refusing a controller");
            return out.close(face);
        }
        if let Err(error) = self.dispatch_frame(now, face, frame) {
            tracing::warn!(%error, peer = self.peers.get(&face).map(|peer| &peer.name), "closing a link after an invalid frame");
            out.close(face);
        }
    }

    fn handle_close(&mut self, now: Time, face: FaceId, _out: &mut impl Outbox) {
        let Some(peer) = self.peers.remove(&face) else {
            return;
        };
        if peer.role == Role::Controller {
            self.log.handle_close(face);
        }
        let faces = self.faces.entry(peer.name.clone()).or_default();
        faces.retain(|open_face| *open_face != face);
        if faces.is_empty() {
            self.faces.remove(&peer.name);
            self.controller.handle_peer_down(now, &peer.name);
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
                ControllerAction::Propose(command) => self.log.propose_command(command),
                ControllerAction::ConfirmQuorum(id) => self.log.confirm_quorum(id),
            }
        }
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.controller.poll_timeout()
    }
}
