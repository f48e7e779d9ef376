//! Connections to other compute nodes, and the queues of messages for them.

use std::collections::{BTreeMap, VecDeque};

use hashbrown::HashMap;
use nearfield_membership::{ClusterMap, MapPosition, NodeId, NodeState};
use nearfield_wire::{Channel, FaceId, Outbox, Time, encode_message};
use smallvec::SmallVec;

use crate::limits::{MAX_MESH_NODES, MAX_QUEUED_BYTES, MAX_SILENT_INTERVALS};
use crate::message::{Header, Message};
use crate::topology::Topology;

#[derive(Default)]
struct Link {
    /// Both nodes may have dialed. Messages are sent on the last face.
    faces: SmallVec<[FaceId; 2]>,
    /// When the node missed a probe or closed its last face, if nothing has arrived since.
    suspected_since: Option<Time>,
    /// Maintenance intervals since the oldest request that no message has followed.
    silent_intervals: Option<u8>,
}

/// Returns the link to `node`, which may be newer than the map.
fn get_or_insert_link(links: &mut Vec<Link>, node: NodeId) -> &mut Link {
    if links.len() <= node.to_index() {
        links.resize_with(node.to_index() + 1, Link::default);
    }
    &mut links[node.to_index()]
}

/// The address of each node that this one has dialed.
#[derive(Default)]
struct Dials(BTreeMap<NodeId, String>);

impl Dials {
    fn dial_node(&mut self, map: &ClusterMap, id: NodeId, out: &mut impl Outbox) {
        if let Some(node) = map.get_node(id).filter(|node| !node.records.is_empty()) {
            self.0.entry(id).or_insert_with(|| {
                out.connect(&node.name, &node.address);
                node.address.clone()
            });
        }
    }
}

pub(super) struct Links {
    local: NodeId,
    /// Indexed by node.
    links: Vec<Link>,
    face_nodes: HashMap<FaceId, NodeId>,
    /// The faces whose peer names are not in the map yet.
    unresolved_faces: BTreeMap<FaceId, String>,
    dials: Dials,
    outgoing: Vec<(NodeId, Message)>,
    /// Messages from this node to itself.
    loopback: VecDeque<Message>,
    /// Large messages to itself, which wait for a timer so that they yield the event loop.
    bulk_loopback: Vec<Message>,
    silent_faces: Vec<FaceId>,
    /// The names of dialed nodes that were removed or have another address.
    obsolete_dials: Vec<String>,
    has_new_map: bool,
}

impl Links {
    pub fn new(local: NodeId) -> Self {
        Self {
            local,
            links: Vec::new(),
            face_nodes: HashMap::new(),

            unresolved_faces: BTreeMap::new(),
            dials: Dials::default(),
            outgoing: Vec::new(),
            loopback: VecDeque::new(),
            bulk_loopback: Vec::new(),
            silent_faces: Vec::new(),
            obsolete_dials: Vec::new(),
            has_new_map: false,
        }
    }

    /// Queues `message`. It is dropped if `node` has no open face at the end of the batch.
    pub fn send(&mut self, node: NodeId, message: Message) {
        if node != self.local {
            self.outgoing.push((node, message));
        } else if message.is_bulk() {
            self.bulk_loopback.push(message);
        } else {
            self.loopback.push_back(message);
        }
    }

    pub fn pop_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    pub fn has_bulk_loopback(&self) -> bool {
        !self.bulk_loopback.is_empty()
    }

    pub fn release_bulk_loopback(&mut self) {
        self.loopback.extend(self.bulk_loopback.drain(..));
    }

    pub fn find_face(&self, node: NodeId) -> Option<FaceId> {
        self.links.get(node.to_index())?.faces.last().copied()
    }

    pub fn find_node(&self, face: FaceId) -> Option<NodeId> {
        self.face_nodes.get(&face).copied()
    }

    /// Returns whether `node` is connected and not suspected.
    pub fn is_responsive(&self, node: NodeId) -> bool {
        self.links
            .get(node.to_index())
            .is_some_and(|link| !link.faces.is_empty())
            && !self.is_suspected(node)
    }

    /// Returns whether `node` is suspected and has no face. One that was never dialed is not.
    pub fn is_disconnected(&self, node: NodeId) -> bool {
        self.is_suspected(node) && self.links[node.to_index()].faces.is_empty()
    }

    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.get_suspicion_start(node).is_some()
    }

    pub fn get_suspicion_start(&self, node: NodeId) -> Option<Time> {
        self.links.get(node.to_index())?.suspected_since
    }

    pub fn suspect_node(&mut self, now: Time, node: NodeId) {
        if node != self.local {
            get_or_insert_link(&mut self.links, node)
                .suspected_since
                .get_or_insert(now);
        }
    }

    pub fn add_face(&mut self, face: FaceId, name: &str) {
        self.unresolved_faces.insert(face, name.into());
    }

    /// Assigns new faces to the nodes of `map`, and returns those nodes.
    pub fn resolve_faces(&mut self, map: &ClusterMap) -> Vec<NodeId> {
        let mut connected_nodes = Vec::new();
        self.unresolved_faces.retain(|face, name| {
            let Some(node) = map.find_node(name).filter(|node| node.id != self.local) else {
                return true;
            };
            self.face_nodes.insert(*face, node.id);
            let link = get_or_insert_link(&mut self.links, node.id);
            link.faces.push(*face);
            link.suspected_since = None;
            link.silent_intervals = None;
            connected_nodes.push(node.id);
            false
        });
        connected_nodes
    }

    /// Removes `face`, and returns its node if another face can carry retransmissions to it.
    pub fn remove_face(&mut self, now: Time, face: FaceId) -> Option<NodeId> {
        self.unresolved_faces.remove(&face);
        let node = self.face_nodes.remove(&face)?;
        let link = self.links.get_mut(node.to_index())?;
        link.faces.retain(|open| *open != face);
        if link.faces.is_empty() {
            link.suspected_since.get_or_insert(now);
            return None;
        }
        Some(node)
    }

    /// Notes that a message has arrived on `face`, and returns its node.
    pub fn record_arrival(&mut self, face: FaceId) -> Option<NodeId> {
        let node = *self.face_nodes.get(&face)?;
        let link = self.links.get_mut(node.to_index())?;
        link.suspected_since = None;
        link.silent_intervals = None;
        // Both directions use the lower node's choice, so that replies carry the TCP ACKs.
        if node < self.local && link.faces.last() != Some(&face) {
            link.faces.retain(|open| *open != face);
            link.faces.push(face);
        }
        Some(node)
    }

    /// Dials `node` unless it has a face.
    pub fn connect_node(&mut self, map: &ClusterMap, node: NodeId, out: &mut impl Outbox) {
        if self.find_face(node).is_none() {
            self.dials.dial_node(map, node, out);
        }
    }

    pub fn update_dials(&mut self, map: &ClusterMap) {
        self.has_new_map = true;
        self.dials.0.retain(|id, address| {
            let node = &map[*id];
            let is_obsolete = *address != node.address
                || (node.state != NodeState::Member && node.records.is_empty());
            self.obsolete_dials
                .extend(is_obsolete.then(|| node.name.clone()));
            !is_obsolete
        });
    }

    /// Reconnects silent links, which TCP's own back-off would revive long after a partition.
    pub fn close_silent_faces(&mut self) {
        for link in &mut self.links {
            link.silent_intervals = link.silent_intervals.map(|count| count + 1);
            if link
                .silent_intervals
                .take_if(|count| *count > MAX_SILENT_INTERVALS)
                .is_some()
            {
                self.silent_faces.extend(&link.faces);
            }
        }
    }

    /// Hands the queued messages to `out`, dialing where needed, and returns how many it has sent.
    pub fn flush(
        &mut self,
        topology: &Topology,
        latest_position: MapPosition,
        out: &mut impl Outbox,
    ) -> u64 {
        self.silent_faces.drain(..).for_each(|face| out.close(face));
        self.obsolete_dials
            .drain(..)
            .for_each(|name| out.disconnect(&name));
        if std::mem::take(&mut self.has_new_map) && topology.map.get_nodes().len() <= MAX_MESH_NODES
        {
            for node in topology
                .map
                .get_nodes()
                .iter()
                .filter(|node| node.id < self.local)
            {
                self.dials.dial_node(&topology.map, node.id, out);
            }
        }
        let header = Header {
            generation: topology.local.generation,
            map_version: latest_position.version,
            branch: latest_position.branch,
        };
        let mut sent_count = 0;
        for (node, message) in self.outgoing.drain(..) {
            let link = get_or_insert_link(&mut self.links, node);
            let Some(&face) = link.faces.last() else {
                self.dials.dial_node(&topology.map, node, out);
                continue;
            };
            if message.expects_reply() {
                link.silent_intervals.get_or_insert(0);
            }
            if out.get_queued_bytes(face) > MAX_QUEUED_BYTES {
                continue;
            }
            let write = |buffer: &mut Vec<u8>| {
                encode_message(buffer, Channel::Replica, &(header, &message))
            };
            if message.is_bulk() {
                out.send_bulk(face, write)
            } else if message.is_lazy() {
                out.send_lazy(face, write)
            } else {
                out.send(face, write)
            }
            sent_count += 1;
        }
        sent_count
    }
}
