//! Connects the controller state machine, and the calls between controllers, to the node's links.

use std::collections::{BTreeMap, HashMap};

use nearfield_control::{Command, ControlSettings, Controller, ControllerAction, Node};
use nearfield_wire::{
    Channel, Endpoint, FaceId, Outbox, Packet, PacketError, Peer, Role, Time, decode_message,
};
use tokio::sync::{mpsc, oneshot};

use crate::raft::{Rpc, RpcRequest, RpcResponse};

/// Work that awaits Raft. Its requester retries, so a job is dropped if the queue is full.
pub enum Job {
    Propose(Command),
    ConfirmQuorum(u64),
    ServeRpc {
        face: FaceId,
        id: u64,
        request: Box<RpcRequest>,
    },
}

pub struct ControllerEndpoint {
    pub controller: Controller,
    peers: BTreeMap<FaceId, Peer>,
    /// The open faces of each peer, oldest first.
    faces: HashMap<String, Vec<FaceId>>,
    pending_calls: HashMap<(FaceId, u64), oneshot::Sender<RpcResponse>>,
    call_count: u64,
    jobs: mpsc::Sender<Job>,
}

impl ControllerEndpoint {
    pub fn new(settings: ControlSettings, jobs: mpsc::Sender<Job>) -> Self {
        Self {
            controller: Controller::new(settings),
            peers: BTreeMap::new(),
            faces: HashMap::new(),
            pending_calls: HashMap::new(),
            call_count: 0,
            jobs,
        }
    }

    /// Sends `request` to the controller named `peer`. Returns `None` if it is not connected.
    pub fn start_call(
        &mut self,
        peer: &str,
        request: RpcRequest,
        out: &mut impl Outbox,
    ) -> Option<oneshot::Receiver<RpcResponse>> {
        let face = self.find_face(peer)?;
        let (sender, receiver) = oneshot::channel();
        self.call_count += 1;
        self.pending_calls.retain(|_, sender| !sender.is_closed());
        self.pending_calls.insert((face, self.call_count), sender);
        out.send_message(
            face,
            Channel::Control,
            &Rpc::Request(self.call_count, request),
        );
        Some(receiver)
    }

    /// Applies a committed entry, and logs each node whose state it changes.
    pub fn handle_commit(&mut self, now: Time, command: &Command) {
        let previous_map = self.controller.get_map().cloned();
        self.controller.handle_commit(now, command);
        let Some((previous_map, map)) = previous_map.zip(self.controller.get_map()) else {
            return;
        };
        let summarize_node = |node: &Node| (node.generation, node.describe_state());
        for node in map.get_nodes() {
            if previous_map.get_node(node.id).map(summarize_node) != Some(summarize_node(node)) {
                let (generation, state) = summarize_node(node);
                tracing::info!(
                    node = node.name,
                    generation,
                    state,
                    map_version = map.get_version(),
                    "membership changed"
                );
            }
        }
    }

    fn find_face(&self, name: &str) -> Option<FaceId> {
        self.faces.get(name)?.last().copied()
    }

    fn dispatch_frame(&mut self, now: Time, face: FaceId, frame: &[u8]) -> Result<(), PacketError> {
        let (Some(peer), Packet::Message(Channel::Control, payload)) =
            (self.peers.get(&face), Packet::parse(frame)?)
        else {
            return Ok(());
        };
        if peer.role == Role::Compute {
            self.controller
                .handle_message(now, &peer.name, decode_message(payload)?);
            return Ok(());
        }
        match decode_message(payload)? {
            Rpc::Request(id, request) => self.submit_job(Job::ServeRpc {
                face,
                id,
                request: Box::new(request),
            }),
            Rpc::Response(id, response) => {
                if let Some((sender, response)) =
                    self.pending_calls.remove(&(face, id)).zip(response)
                {
                    // The caller may have timed out.
                    let _ = sender.send(response);
                }
            }
        }
        Ok(())
    }

    fn submit_job(&self, job: Job) {
        let _ = self.jobs.try_send(job);
    }
}

impl Endpoint for ControllerEndpoint {
    fn handle_open(&mut self, now: Time, face: FaceId, peer: &Peer, out: &mut impl Outbox) {
        match peer.role {
            Role::Controller => {}
            Role::Compute => {
                // Deltas sent on an older face may be lost.
                self.controller.handle_peer_down(now, &peer.name);
                self.controller.handle_peer_up(now, &peer.name);
            }
            _ => return out.close(face),
        }
        self.peers.insert(face, peer.clone());
        self.faces.entry(peer.name.clone()).or_default().push(face);
    }

    fn handle_frame(&mut self, now: Time, face: FaceId, frame: &[u8], out: &mut impl Outbox) {
        if let Err(error) = self.dispatch_frame(now, face, frame) {
            tracing::warn!(%error, peer = self.peers.get(&face).map(|peer| &peer.name), "closing a link after an invalid frame");
            out.close(face);
        }
    }

    fn handle_close(&mut self, now: Time, face: FaceId, _out: &mut impl Outbox) {
        self.pending_calls
            .retain(|(call_face, _), _| *call_face != face);
        let Some(peer) = self.peers.remove(&face) else {
            return;
        };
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
                ControllerAction::Propose(command) => self.submit_job(Job::Propose(command)),
                ControllerAction::ConfirmQuorum(id) => self.submit_job(Job::ConfirmQuorum(id)),
            }
        }
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.controller.poll_timeout()
    }
}
