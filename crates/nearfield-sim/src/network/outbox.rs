//! The network as one process sees it.

use std::time::Duration;

use nearfield_wire::limits::{FIRST_PROMPT_REDIAL_PERIOD, PROMPT_REDIAL_PERIOD};
use nearfield_wire::{FaceId, Outbox};

use super::{Network, SOCKET_BUFFER_BYTES, Segment};
use crate::cpu::Work;
use crate::host::HostId;
use crate::network_event::{NetworkEvent, Priority, SocketId};
use crate::timeline::{Event, Timeline};

const LAZY_DELAY: Duration = Duration::from_millis(50);

pub struct HostOutbox<'a> {
    pub host: HostId,
    pub network: &'a mut Network,
    pub timeline: &'a mut Timeline,
}

impl HostOutbox<'_> {
    /// Returns the remote host of a face whose Hello has arrived.
    pub fn complete_handshake(&mut self, face: FaceId) -> HostId {
        let socket = self.find_open_socket(face);
        let face = &mut self.network.interfaces[self.host].faces[face];
        face.has_opened = true;
        let remote = face.remote;
        if let Some(id) = socket.filter(|id| id.side == 1 && self.network.awaits_hello(remote)) {
            self.network.send_segment(self.timeline, id, Segment::Hello);
        }
        remote
    }

    /// Forgets a closed face. Returns its remote host if the handshake had completed.
    pub fn release_face(&mut self, id: FaceId) -> Option<HostId> {
        let interface = &mut self.network.interfaces[self.host];
        let face = interface.faces.remove(id).expect("a face closes once");
        if let Some(current) = interface.dial_targets.get_mut(&face.remote)
            && current.take_if(|current| *current == id).is_some()
        {
            let prompt_until = self.timeline.now + PROMPT_REDIAL_PERIOD;
            Network::schedule_redial(self.timeline, self.host, face.remote, prompt_until);
        }
        face.has_opened.then_some(face.remote)
    }

    fn find_open_socket(&self, face: FaceId) -> Option<SocketId> {
        let id = self.network.interfaces[self.host].faces.get(face)?.socket;
        self.network.is_open(id).then_some(id)
    }

    /// Returns the bytes of `face` that await a flush, and those that await an acknowledgement.
    fn count_output_bytes(&self, face: FaceId) -> (usize, usize) {
        let Some(id) = self.find_open_socket(face) else {
            return (0, 0);
        };
        let socket = &self.network.connections[id.connection][id.side];
        let buffered_bytes = socket.buffers.iter().map(|buffer| buffer.frames.len());
        let in_flight = socket.in_flight.iter().map(|(_, segment)| match segment {
            Segment::Frames(frames, _) => frames.len(),
            Segment::Hello | Segment::Close => 0,
        });
        (
            buffered_bytes.sum(),
            socket
                .uplink_sender
                .count_unacknowledged_bytes(in_flight.sum()),
        )
    }

    /// The flush is a later event, so a crash at the end of this batch loses the frames.
    fn buffer_frames(
        &mut self,
        face: FaceId,
        priority: Priority,
        delay: Duration,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let Some(id) = self.find_open_socket(face) else {
            return;
        };
        let buffer = &mut self.network.get_socket(id).buffers[priority as usize];
        buffer.frames.reserve(256);
        let previous_length = buffer.frames.len();
        write(&mut buffer.frames);
        let work = Work {
            messages: 1,
            bytes: (buffer.frames.len() - previous_length) as u64,
            ..Work::default()
        };
        let time = self.timeline.now + delay;
        if buffer.flush_time.is_none_or(|scheduled| time < scheduled) {
            buffer.flush_time = Some(time);
            self.timeline
                .schedule_event(time, Event::Network(NetworkEvent::Flush(id, priority)));
        }
        self.network
            .cpu
            .charge_work(self.timeline.now, self.host, work);
    }
}

impl Outbox for HostOutbox<'_> {
    fn send(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        self.buffer_frames(face, Priority::Normal, Duration::ZERO, write);
    }

    fn send_lazy(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        self.buffer_frames(face, Priority::Normal, LAZY_DELAY, write);
    }

    fn send_bulk(&mut self, face: FaceId, write: impl FnOnce(&mut Vec<u8>)) {
        self.buffer_frames(face, Priority::Bulk, self.network.model.bulk_delay, write);
    }

    fn get_queued_bytes(&self, face: FaceId) -> usize {
        let (buffered_bytes, written_bytes) = self.count_output_bytes(face);
        buffered_bytes + written_bytes.saturating_sub(SOCKET_BUFFER_BYTES)
    }

    fn get_unacknowledged_bytes(&self, face: FaceId) -> usize {
        let (buffered_bytes, written_bytes) = self.count_output_bytes(face);
        buffered_bytes + written_bytes
    }

    fn get_input_delay(&self) -> Duration {
        let now = self.network.cpu.get_free_time(self.timeline.now, self.host);
        let timing = self.network.interfaces[self.host].input_timing;
        timing.map_or(Duration::ZERO, |(arrival_time, _)| now - arrival_time)
    }

    fn get_read_delay(&self) -> Duration {
        let (_, transfer_time) = self.network.interfaces[self.host]
            .input_timing
            .unwrap_or_default();
        self.get_input_delay().saturating_sub(transfer_time)
    }

    fn abort(&mut self, face: FaceId) {
        if let Some(id) = self.find_open_socket(face) {
            let socket = self.network.get_socket(id);
            socket.buffers = Default::default();
            socket.uplink_sender.drop_segments(0);
        }
        self.close(face);
    }

    fn close(&mut self, face: FaceId) {
        if let Some(id) = self.find_open_socket(face) {
            self.network
                .flush_buffer(self.timeline, id, Priority::Normal);
            self.network
                .get_socket(id)
                .uplink_sender
                .drop_segments(SOCKET_BUFFER_BYTES);
            self.network.send_segment(self.timeline, id, Segment::Close);
            self.network.close_socket(self.timeline, id);
        }
        if let Some(face) = self.network.interfaces[self.host].faces.get_mut(face) {
            face.is_closed_by_process = true;
        }
    }

    fn connect(&mut self, _name: &str, address: &str) {
        let remote = self.network.resolve_address(address);
        let targets = &mut self.network.interfaces[self.host].dial_targets;
        if let std::collections::btree_map::Entry::Vacant(target) = targets.entry(remote) {
            target.insert(None);
            let prompt_until = self.timeline.now + FIRST_PROMPT_REDIAL_PERIOD;
            self.network
                .dial_host(self.timeline, self.host, remote, prompt_until);
        }
    }

    fn disconnect(&mut self, name: &str) {
        let remote = self.network.resolve_address(name);
        if let Some(Some(face)) = self.network.interfaces[self.host]
            .dial_targets
            .remove(&remote)
        {
            self.close(face);
        }
    }
}
