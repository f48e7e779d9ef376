//! Forwarders and scripted peers, connected by links without delay.

use std::collections::VecDeque;
use std::time::Duration;

use nearfield_forwarder::{Forwarder, ForwarderConfig, Observer, ReplyRecord, Statistics};
use nearfield_wire::harness::{self, Delivery, Input};
use nearfield_wire::link::LinkMessage;
use nearfield_wire::{Endpoint, FaceId, Failure, Packet, Peer, Role, Sha256Digest, Time};

pub type NodeId = usize;

/// Each failure's device, function and parameters.
#[derive(Default)]
pub struct FailureLog(pub Vec<(String, String, Option<Sha256Digest>, Failure)>);

impl Observer for FailureLog {
    fn observe_reply(&mut self, record: &ReplyRecord<'_>) {
        if let Some(failure) = record.failure {
            self.0.push((
                record.peer.name.clone(),
                record.function.into(),
                record
                    .identity
                    .map(|identity| identity.compute_params_sha256()),
                failure.clone(),
            ));
        }
    }
}

struct Node {
    peer: Peer,
    /// `None` for a scripted peer, which answers probes and leaves other frames in its inbox.
    forwarder: Option<Forwarder<FailureLog>>,
    inbox: VecDeque<(FaceId, Vec<u8>)>,
    is_paused: bool,
}

pub struct Network {
    pub now: Time,
    /// Frames for a paused node stay here, where they count as queued bytes.
    pub out: harness::Network,
    nodes: Vec<Node>,
    configure: fn(&mut ForwarderConfig),
}

pub fn parse_link_message(frame: &[u8]) -> Option<LinkMessage<'_>> {
    match Packet::parse(frame).unwrap() {
        Packet::Message(_, payload) => Some(LinkMessage::decode(payload).unwrap()),
        _ => None,
    }
}

impl Network {
    pub fn new(configure: fn(&mut ForwarderConfig)) -> Self {
        Self {
            now: Time::from_millis(1_000_000),
            out: harness::Network::default(),
            nodes: Vec::new(),
            configure,
        }
    }

    pub fn add_peer(&mut self, peer: Peer, neighbours: &[NodeId]) -> NodeId {
        let forwarder = matches!(peer.role, Role::Edge | Role::ZoneRouter).then(|| {
            let mut config = ForwarderConfig::new(&peer.name, &peer.zone, peer.role);
            (self.configure)(&mut config);
            Forwarder::new(config, FailureLog::default())
        });
        self.nodes.push(Node {
            peer,
            forwarder,
            inbox: VecDeque::new(),
            is_paused: false,
        });
        let node = self.nodes.len() - 1;
        for &neighbour in neighbours {
            self.connect_nodes(node, neighbour);
        }
        node
    }

    /// Lets the test act as the router `node`.
    pub fn remove_forwarder(&mut self, node: NodeId) {
        self.nodes[node].forwarder = None;
    }

    pub fn connect_nodes(&mut self, first: NodeId, second: NodeId) {
        let [first_face, second_face] = self.out.add_connection(first, second);
        for (node, face, remote) in [(first, first_face, second), (second, second_face, first)] {
            let peer = self.nodes[remote].peer.clone();
            self.run_handler(node, |forwarder, now, out| {
                forwarder.handle_open(now, face, &peer, out)
            });
        }
        self.deliver_frames();
    }

    pub fn close_link(&mut self, face: FaceId) {
        self.out.close_face(face);
        self.deliver_frames();
    }

    pub fn disconnect_node(&mut self, node: NodeId) {
        self.out.close_connections(node);
        self.deliver_frames();
    }

    pub fn set_paused(&mut self, node: NodeId, is_paused: bool) {
        self.nodes[node].is_paused = is_paused;
        // The overdue timer fires before the queued input is read, which is the harder order.
        if !is_paused {
            self.run_handler(node, |forwarder, now, out| {
                forwarder.handle_timeout(now, out)
            });
        }
        self.deliver_frames();
    }

    pub fn list_faces(&self, node: NodeId) -> Vec<FaceId> {
        self.out.list_faces(node)
    }

    pub fn run_handler<R>(
        &mut self,
        node: NodeId,
        handler: impl FnOnce(&mut Forwarder<FailureLog>, Time, &mut harness::Network) -> R,
    ) -> Option<R> {
        let forwarder = self.nodes[node].forwarder.as_mut()?;
        let result = handler(forwarder, self.now, &mut self.out);
        forwarder.handle_batch_end(self.now, &mut self.out);
        Some(result)
    }

    pub fn get_forwarder(&self, node: NodeId) -> &Forwarder<FailureLog> {
        self.nodes[node].forwarder.as_ref().unwrap()
    }

    pub fn get_statistics(&self, node: NodeId) -> Statistics {
        self.get_forwarder(node).get_statistics()
    }

    /// Removes the frames in the inbox of `node` that `convert` accepts.
    pub fn take_frames<T>(
        &mut self,
        node: NodeId,
        convert: impl Fn(FaceId, &[u8]) -> Option<T>,
    ) -> Vec<T> {
        let mut values = Vec::new();
        self.nodes[node].inbox.retain(|(face, frame)| {
            convert(*face, frame)
                .map(|value| values.push(value))
                .is_none()
        });
        values
    }

    pub fn deliver_frames(&mut self) {
        while let Some(delivery) = self.out.pop_input(|node| !self.nodes[node].is_paused) {
            let Delivery {
                receiver: node,
                face,
                input,
                ..
            } = delivery;
            let Input::Frame(frame) = input else {
                self.run_handler(node, |forwarder, now, out| {
                    forwarder.handle_close(now, face, out)
                });
                continue;
            };
            if self
                .run_handler(node, |forwarder, now, out| {
                    forwarder.handle_frame(now, face, &frame[..].into(), out)
                })
                .is_none()
            {
                match parse_link_message(&frame) {
                    Some(LinkMessage::Probe(value)) => {
                        if self.nodes[node].peer.role == Role::ZoneRouter {
                            let (probe, age, has_vote) = (value, Duration::ZERO, true);
                            LinkMessage::VersionAge {
                                probe,
                                age,
                                has_vote,
                            }
                            .send(face, &mut self.out);
                        }
                        LinkMessage::ProbeReply(value).send(face, &mut self.out)
                    }
                    _ => self.nodes[node].inbox.push_back((face, frame)),
                }
            }
        }
    }

    pub fn advance_ms(&mut self, milliseconds: u64) {
        let end = self.now + Duration::from_millis(milliseconds);
        for _ in 0..1_000_000 {
            let running = self
                .nodes
                .iter()
                .enumerate()
                .filter(|(_, node)| !node.is_paused);
            let timers = running
                .filter_map(|(id, node)| Some((node.forwarder.as_ref()?.poll_timeout()?, id)));
            let Some((time, node)) = timers.min().filter(|(time, _)| *time <= end) else {
                self.now = end;
                return;
            };
            self.now = self.now.max(time);
            self.run_handler(node, |forwarder, now, out| {
                forwarder.handle_timeout(now, out)
            });
            self.deliver_frames();
        }
        panic!("a timer does not advance");
    }

    #[track_caller]
    pub fn assert_tables_empty(&self) {
        for node in &self.nodes {
            let Some(statistics) = node.forwarder.as_ref().map(Forwarder::get_statistics) else {
                continue;
            };
            let Statistics {
                pit_entries,
                waiters,
                pending_bytes,
                transfer_bytes,
                blob_relays,
                ..
            } = statistics;
            assert_eq!(
                [
                    pit_entries,
                    waiters,
                    pending_bytes,
                    transfer_bytes,
                    blob_relays
                ],
                [0; 5],
                "{}",
                node.peer.name
            );
        }
    }
}
