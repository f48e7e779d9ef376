//! Partitions, stalls, resets, and the fate of a dead process's connections.

use std::time::Duration;

use rand::Rng;

use super::{Network, Segment};
use crate::host::HostId;
use crate::network_event::SocketId;
use crate::timeline::Timeline;

impl Network {
    pub fn list_open_sockets(&self, host: HostId, remote: Option<HostId>) -> Vec<SocketId> {
        let faces = self.interfaces[host].faces.values();
        faces
            .filter(|face| {
                remote.is_none_or(|remote| face.remote == remote) && self.is_open(face.socket)
            })
            .map(|face| face.socket)
            .collect()
    }

    /// Whether a connection between two nodes has closed at one end only.
    pub fn has_half_open_link(&self) -> bool {
        self.connections.values().any(|sockets| {
            sockets.iter().any(|socket| socket.face.is_none())
                && !sockets
                    .iter()
                    .any(|socket| self.interfaces[socket.host].is_device)
        })
    }

    /// Drops the packets from `from` to `to` until a matching [`unblock_path`](Self::unblock_path).
    pub fn block_path(&mut self, timeline: &mut Timeline, from: HostId, to: HostId) {
        *self.blocked_paths.entry((from, to)).or_default() += 1;
        // One end lacks data and the other lacks acknowledgements, so both time out.
        for (host, remote) in [(from, to), (to, from)] {
            for id in self.list_open_sockets(host, Some(remote)) {
                self.schedule_silence_check(timeline, id);
            }
        }
    }

    pub fn unblock_path(&mut self, timeline: &mut Timeline, from: HostId, to: HostId) {
        let count = self
            .blocked_paths
            .get_mut(&(from, to))
            .expect("the path is blocked");
        *count -= 1;
        if *count > 0 {
            return;
        }
        self.blocked_paths.remove(&(from, to));
        for receiver in self.list_open_sockets(to, Some(from)) {
            let retransmission_delay = timeline.draw_duration(0.0..=1.6);
            self.stall_socket(timeline, receiver.get_remote(), retransmission_delay);
        }
    }

    /// Delays everything that `id` has sent, or sends, until `duration` has passed.
    pub fn stall_socket(&mut self, timeline: &mut Timeline, id: SocketId, duration: Duration) {
        self.get_socket(id).stalled_until = timeline.now + duration;
        self.schedule_delivery(timeline, id);
    }

    /// Closes `id` without notice to the other end, which still receives what is in flight.
    pub fn reset_socket(&mut self, timeline: &mut Timeline, id: SocketId) {
        if self.is_open(id) {
            self.close_socket(timeline, id);
        }
    }

    /// Ends the connections of a dead process, each of which may lose a suffix of its frames. Only
    /// a host that `is_powered` notifies the other ends.
    pub fn stop_listening(&mut self, timeline: &mut Timeline, host: HostId, is_powered: bool) {
        for id in self.list_open_sockets(host, None) {
            let in_flight = &mut self.get_socket(id).in_flight;
            in_flight.truncate(timeline.rng.random_range(0..=in_flight.len()));
            if is_powered {
                self.send_segment(timeline, id, Segment::Close);
            }
            self.close_socket(timeline, id);
        }
        self.arrivals.retain(|(receiver, _)| *receiver != host);
        let interface = &mut self.interfaces[host];
        interface.faces.clear();
        interface.dial_targets.clear();
        interface.is_listening = false;
        interface.is_powered &= is_powered;
    }
}
