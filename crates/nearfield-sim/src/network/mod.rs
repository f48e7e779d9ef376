//! TCP connections between simulated hosts.
//!
//! Each direction of a connection is a FIFO queue. A blocked path holds its segments until the path
//! heals or the connection times out. The two ends learn of a failure separately, so frames of an
//! old connection can arrive after those of its replacement.

mod bandwidth;
mod faults;
mod outbox;
mod switch;

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use nearfield_wire::limits::{PROMPT_REDIAL_PERIOD, get_redial_spread};
use nearfield_wire::{FaceId, Peer, Role, Time};
use rand::Rng;
use slotmap::{DefaultKey, SlotMap};

use self::bandwidth::UplinkSender;
pub use self::bandwidth::{Channel, HostLink, Uplink};
pub use self::outbox::HostOutbox;
use self::switch::Switch;
use crate::cpu::Processors;
use crate::host::{Frames, HostId, Input};
use crate::network_event::{NetworkEvent, Priority, SocketId};
use crate::timeline::{Event, Timeline};

const RETRANSMISSION_SECONDS: RangeInclusive<f64> = 0.02..=0.4;
const REDIAL_SECONDS: RangeInclusive<f64> = 0.01..=0.75;
const DEVICE_SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// What a kernel accepts from its process beyond the bytes that it has sent.
const SOCKET_BUFFER_BYTES: usize = 64 << 10;
/// What each end sends during a TLS handshake.
const HANDSHAKE_BYTES: usize = 2_000;

#[derive(Clone, Debug)]
pub struct NetworkModel {
    pub min_latency_seconds: f64,
    pub max_latency_seconds: f64,
    /// Added in each direction between two sites.
    pub site_latency: Duration,
    /// Lets later frames of normal priority overtake bulk frames.
    pub bulk_delay: Duration,
    /// A connection between nodes closes after this long, or up to twice it, without a TCP reply.
    pub node_silence_timeout: Duration,
}

impl Default for NetworkModel {
    fn default() -> Self {
        Self {
            min_latency_seconds: 0.000_02,
            max_latency_seconds: 0.001,
            site_latency: Duration::ZERO,
            bulk_delay: Duration::from_micros(500),
            node_silence_timeout: Duration::from_secs(2),
        }
    }
}

enum Segment {
    Hello,
    /// With the time from the arrival of their first byte to that of their last.
    Frames(Vec<u8>, Duration),
    Close,
}

impl Segment {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Hello => HANDSHAKE_BYTES,
            Self::Frames(frames, _) => frames.len(),
            Self::Close => 0,
        }
    }
}

#[derive(Default)]
struct SendBuffer {
    frames: Vec<u8>,
    flush_time: Option<Time>,
}

#[derive(Default)]
struct Socket {
    host: HostId,
    /// `None` once this end has closed.
    face: Option<FaceId>,
    /// Indexed by [`Priority`].
    buffers: [SendBuffer; 2],
    uplink_sender: UplinkSender,
    /// Sent segments, each with its earliest arrival time.
    in_flight: VecDeque<(Time, Segment)>,
    is_delivery_scheduled: bool,
    stalled_until: Time,
    /// When a segment last arrived, unless the socket has sent one since.
    received_at: Time,
}

/// A connection as the process sees it. It lasts until the process has handled its close.
struct Face {
    socket: SocketId,
    remote: HostId,
    has_opened: bool,
    is_closed_by_process: bool,
}

#[derive(Default)]
struct Interface {
    faces: SlotMap<FaceId, Face>,
    /// The hosts that the process dials, each with the current connection to it.
    dial_targets: BTreeMap<HostId, Option<FaceId>>,
    is_device: bool,
    is_compute: bool,
    is_powered: bool,
    is_listening: bool,
    /// The end of the process's latest batch, before which it writes nothing.
    batch_end_time: Time,
    /// When the frame that the process is handling began to arrive.
    input_timing: Option<(Time, Duration)>,
}

pub struct Network {
    model: NetworkModel,
    interfaces: Vec<Interface>,
    /// A host's address is its name.
    addresses: BTreeMap<String, HostId>,
    connections: SlotMap<DefaultKey, [Socket; 2]>,
    /// The number of partitions that block each directed path.
    blocked_paths: BTreeMap<(HostId, HostId), usize>,
    /// Indexed by [`HostId`]. Without them, bytes and handshakes take no time.
    pub host_links: Vec<HostLink>,
    /// The index of each host's site.
    pub host_sites: Vec<usize>,
    pub uplink: Option<Uplink>,
    pub switch: Switch,
    /// Here, so that an outbox can charge what it sends.
    pub cpu: Processors,
    pub dial_count: u64,
    pub loss_probability: f64,
    pub arrivals: VecDeque<(HostId, Input)>,
}

impl Network {
    pub fn new<'a>(model: NetworkModel, peers: impl Iterator<Item = &'a Peer>) -> Self {
        let (interfaces, addresses): (Vec<_>, _) = peers
            .enumerate()
            .map(|(host, peer)| {
                (
                    Interface {
                        is_device: peer.role == Role::Device,
                        is_compute: peer.role.is_member(),
                        ..Default::default()
                    },
                    (peer.name.clone(), host),
                )
            })
            .unzip();
        Self {
            model,
            host_sites: vec![0; interfaces.len()],
            interfaces,
            addresses,
            connections: SlotMap::new(),
            blocked_paths: BTreeMap::new(),
            host_links: Vec::new(),
            uplink: None,
            switch: Switch::default(),
            cpu: Processors::default(),
            dial_count: 0,
            loss_probability: 0.0,
            arrivals: VecDeque::new(),
        }
    }

    pub fn resolve_address(&self, address: &str) -> HostId {
        self.addresses[address]
    }

    /// Returns the remote host of `face`, unless the process on `host` has closed it.
    pub fn find_sender(&self, host: HostId, face: FaceId) -> Option<HostId> {
        let face = self.interfaces[host].faces.get(face)?;
        (!face.is_closed_by_process).then_some(face.remote)
    }

    pub fn start_listening(&mut self, host: HostId) {
        self.interfaces[host].is_powered = true;
        self.interfaces[host].is_listening = true;
    }

    pub fn are_connected(&self, first: HostId, second: HostId) -> bool {
        self.can_deliver(first, second) && self.can_deliver(second, first)
    }

    fn can_deliver(&self, from: HostId, to: HostId) -> bool {
        self.interfaces[to].is_powered && !self.blocked_paths.contains_key(&(from, to))
    }

    pub fn handle_event(&mut self, timeline: &mut Timeline, event: NetworkEvent) {
        match event {
            NetworkEvent::Dial {
                from,
                to,
                prompt_until,
            } => self.dial_host(timeline, from, to, prompt_until),
            NetworkEvent::Flush(id, _)
            | NetworkEvent::SendWindow(id)
            | NetworkEvent::Deliver(id)
            | NetworkEvent::CheckSilence(id)
                if !self.connections.contains_key(id.connection) => {}
            NetworkEvent::Flush(id, priority) => {
                let host = self.get_socket(id).host;
                match self.interfaces[host].batch_end_time {
                    time if time > timeline.now => {
                        timeline.schedule_event(time, Event::Network(event))
                    }
                    _ => self.flush_buffer(timeline, id, priority),
                }
            }
            NetworkEvent::SendWindow(id) => self.send_window(timeline, id),
            NetworkEvent::Deliver(id) => self.deliver_segment(timeline, id),
            NetworkEvent::CheckSilence(id) => {
                let [first, second] = &self.connections[id.connection];
                if !self.is_open(id.get_remote()) || !self.are_connected(first.host, second.host) {
                    self.close_socket(timeline, id);
                }
            }
        }
    }

    /// Holds the output of the batch that `host` has just run until its CPU time has passed.
    pub fn end_batch(&mut self, now: Time, host: HostId) {
        self.interfaces[host].batch_end_time = self.cpu.get_free_time(now, host);
    }

    pub fn set_input_timing(&mut self, host: HostId, timing: Option<(Time, Duration)>) {
        self.interfaces[host].input_timing = timing;
    }

    pub fn get_batch_end_time(&self, host: HostId) -> Time {
        self.interfaces[host].batch_end_time
    }

    /// Nodes wait for the other end's Hello. So do devices, if handshakes take time.
    fn awaits_hello(&self, host: HostId) -> bool {
        !self.interfaces[host].is_device || !self.host_links.is_empty()
    }

    fn get_socket(&mut self, id: SocketId) -> &mut Socket {
        &mut self.connections[id.connection][id.side]
    }

    fn is_open(&self, id: SocketId) -> bool {
        self.connections
            .get(id.connection)
            .is_some_and(|sockets| sockets[id.side].face.is_some())
    }

    fn schedule_redial(timeline: &mut Timeline, from: HostId, to: HostId, prompt_until: Time) {
        let spread = get_redial_spread(timeline.now - prompt_until).as_secs_f64();
        let mut time = timeline.now + timeline.draw_duration(REDIAL_SECONDS);
        if spread > 0.0 {
            time += Duration::from_secs_f64(timeline.rng.random_range(0.0..spread));
        }
        timeline.schedule_event(
            time,
            Event::Network(NetworkEvent::Dial {
                from,
                to,
                prompt_until,
            }),
        );
    }

    fn dial_host(
        &mut self,
        timeline: &mut Timeline,
        from: HostId,
        to: HostId,
        mut prompt_until: Time,
    ) {
        if self.interfaces[from].dial_targets.get(&to) != Some(&None) {
            return;
        }
        if !self.interfaces[to].is_listening || !self.are_connected(from, to) {
            if !self.interfaces[from].is_compute || self.are_connected(from, to) {
                prompt_until = timeline.now + PROMPT_REDIAL_PERIOD;
            }
            return Self::schedule_redial(timeline, from, to, prompt_until);
        }
        let dialer = SocketId {
            connection: self.connections.insert(Default::default()),
            side: 0,
        };
        for (socket, host, remote) in [(dialer, from, to), (dialer.get_remote(), to, from)] {
            let face = Face {
                socket,
                remote,
                has_opened: false,
                is_closed_by_process: false,
            };
            let face = Some(self.interfaces[host].faces.insert(face));
            *self.get_socket(socket) = Socket {
                host,
                face,
                ..Default::default()
            };
        }
        let face = self.get_socket(dialer).face;
        self.interfaces[from].dial_targets.insert(to, face);
        self.send_segment(timeline, dialer, Segment::Hello);
        self.dial_count += 1;
        if !self.awaits_hello(from) {
            self.arrivals
                .extend(face.map(|face| (from, Input::Open(face))));
        }
    }

    fn flush_buffer(&mut self, timeline: &mut Timeline, id: SocketId, priority: Priority) {
        let frames = std::mem::take(&mut self.get_socket(id).buffers[priority as usize]).frames;
        if !frames.is_empty() {
            self.send_segment(timeline, id, Segment::Frames(frames, Duration::ZERO));
        }
    }

    fn send_segment(&mut self, timeline: &mut Timeline, id: SocketId, segment: Segment) {
        let hosts = [id, id.get_remote()].map(|id| self.get_socket(id).host);
        if self.uplink.is_some() && self.interfaces[hosts[0]].is_device {
            return self.send_through_uplink(timeline, id, segment);
        }
        let is_lost = timeline.rng.random_bool(self.loss_probability);
        let latency = if is_lost {
            RETRANSMISSION_SECONDS
        } else {
            self.model.min_latency_seconds..=self.model.max_latency_seconds
        };
        let sent_at = self.pass_host_links(timeline.now, hosts, segment.count_bytes());
        let sent_at = sent_at.max(self.pass_switch(timeline.now, id, &segment));
        let is_crossing = self.host_sites[hosts[0]] != self.host_sites[hosts[1]];
        let arrival = sent_at
            + timeline.draw_duration(latency)
            + self.model.site_latency * u32::from(is_crossing);
        self.get_socket(id).in_flight.push_back((arrival, segment));
        self.schedule_delivery(timeline, id);
    }

    fn schedule_delivery(&mut self, timeline: &mut Timeline, id: SocketId) {
        let socket = self.get_socket(id);
        if let Some((arrival, _)) = socket.in_flight.front()
            && !std::mem::replace(&mut socket.is_delivery_scheduled, true)
        {
            timeline.schedule_event(
                socket.stalled_until.max(*arrival),
                Event::Network(NetworkEvent::Deliver(id)),
            );
        }
    }

    fn deliver_segment(&mut self, timeline: &mut Timeline, id: SocketId) {
        let &mut Socket { host: to, face, .. } = self.get_socket(id.get_remote());
        let sender = self.get_socket(id);
        sender.is_delivery_scheduled = false;
        let (from, is_stalled) = (sender.host, sender.stalled_until > timeline.now);
        if !self.can_deliver(from, to) {
            return;
        }
        let segment = self.get_socket(id).in_flight.pop_front_if(|_| !is_stalled);
        self.schedule_delivery(timeline, id);
        self.get_socket(id.get_remote()).received_at = timeline.now;
        match (segment, face) {
            (None, _) => {}
            (Some((_, Segment::Close)), _) => self.close_socket(timeline, id.get_remote()),
            // The receiving kernel answers with a reset.
            (Some(_), None) => self.send_segment(timeline, id.get_remote(), Segment::Close),
            (Some((_, Segment::Hello)), Some(face)) => {
                self.arrivals.push_back((to, Input::Open(face)))
            }
            (Some((due_time, Segment::Frames(frames, transfer_time))), Some(face)) => {
                let arrival_time = timeline.now - transfer_time;
                let frames = Frames {
                    frames,
                    due_time,
                    arrival_time,
                    transfer_time,
                };
                self.arrivals.push_back((to, Input::Frames(face, frames)))
            }
        }
    }

    /// Closes one end and tells its process, but not the other end.
    fn close_socket(&mut self, timeline: &mut Timeline, id: SocketId) {
        let socket = self.get_socket(id);
        socket.buffers = Default::default();
        let (host, face) = (socket.host, socket.face.take());
        self.arrivals
            .extend(face.map(|face| (host, Input::Close(face))));
        if self.is_open(id.get_remote()) {
            self.schedule_silence_check(timeline, id.get_remote());
        } else {
            self.connections.remove(id.connection);
        }
    }

    fn schedule_silence_check(&mut self, timeline: &mut Timeline, id: SocketId) {
        let has_device = self.connections[id.connection]
            .iter()
            .any(|socket| self.interfaces[socket.host].is_device);
        let timeout = if has_device {
            DEVICE_SILENCE_TIMEOUT
        } else {
            self.model.node_silence_timeout
        };
        let time = timeline.now + timeline.rng.random_range(timeout..=2 * timeout);
        timeline.schedule_event(time, Event::Network(NetworkEvent::CheckSilence(id)));
    }
}
