//! A switch that all connections share, and that forwards a limited number of packets a second.

use std::time::Duration;

use nearfield_wire::Time;

use super::{Network, Segment};
use crate::network_event::SocketId;

/// Linux acknowledges a segment by itself if it has nothing to send for this long.
const DELAYED_ACKNOWLEDGEMENT: Duration = Duration::from_millis(40);
/// One side's share of the TCP and TLS handshakes.
const HANDSHAKE_PACKETS: u32 = 5;

/// A FIFO queue without a bound. Every write is one packet, whatever its size.
#[derive(Clone, Copy, Debug, Default)]
pub struct Switch {
    /// Zero until the switch has a limit.
    pub packet_duration: Duration,
    pub packet_count: u32,
    free_time: Time,
}

impl Network {
    /// Returns when `segment`, which the socket `id` sends now, has passed the switch.
    pub(super) fn pass_switch(&mut self, now: Time, id: SocketId, segment: &Segment) -> Time {
        let received_at = std::mem::take(&mut self.get_socket(id).received_at);
        // A prompt reply saves the acknowledgement that the segment before it was charged for.
        let packet_count = match segment {
            Segment::Hello => HANDSHAKE_PACKETS,
            _ if now < received_at + DELAYED_ACKNOWLEDGEMENT => 1,
            _ => 2,
        };
        let [from, to] = [id, id.get_remote()].map(|id| self.get_socket(id).host);
        if !self.can_deliver(from, to) {
            return now;
        }
        let switch = &mut self.switch;
        switch.packet_count = switch.packet_count.wrapping_add(packet_count);
        switch.free_time = switch.free_time.max(now) + switch.packet_duration * packet_count;
        switch.free_time
    }
}
