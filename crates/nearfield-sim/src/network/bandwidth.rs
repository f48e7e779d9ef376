//! The rate of each host's link, and an uplink that all devices share.
//!
//! A host's link has an unbounded queue. The uplink drops what exceeds its buffer, so its connections
//! have a congestion window and a retransmission timeout. Receive buffers are unbounded.

use std::collections::VecDeque;
use std::time::Duration;

use nearfield_wire::Time;

use super::{Network, Segment};
use crate::host::HostId;
use crate::network_event::{NetworkEvent, SocketId};
use crate::timeline::{Event, Timeline};

const PACKET_BYTES: usize = 1448;
const INITIAL_WINDOW_BYTES: usize = 10 * PACKET_BYTES;
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);

/// One direction of a link: a FIFO queue.
#[derive(Clone, Copy, Debug)]
pub struct Channel {
    pub bytes_per_second: f64,
    free_time: Time,
}

impl Channel {
    pub fn new(bytes_per_second: f64) -> Self {
        Self {
            bytes_per_second,
            free_time: Time::ZERO,
        }
    }

    /// Returns when the last of `byte_count` bytes has passed.
    fn transmit(&mut self, now: Time, byte_count: usize) -> Time {
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        self.free_time = self.free_time.max(now) + duration;
        self.free_time
    }
}

#[derive(Clone, Copy, Debug)]
pub struct HostLink {
    egress: Channel,
    ingress: Channel,
    /// Added to everything that the host sends.
    pub extra_delay: Duration,
}

impl HostLink {
    pub fn new(bytes_per_second: f64) -> Self {
        Self {
            egress: Channel::new(bytes_per_second),
            ingress: Channel::new(bytes_per_second),
            extra_delay: Duration::ZERO,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Uplink {
    pub channel: Channel,
    /// A packet that would wait longer is dropped.
    pub buffer: Duration,
}

/// The sending state of a device's socket behind the uplink.
#[derive(Default)]
pub(super) struct UplinkSender {
    unsent: VecDeque<Segment>,
    /// The part of the first segment that has been sent.
    sent_bytes: usize,
    /// When the first of those bytes arrives.
    first_arrival: Time,
    window_bytes: usize,
    /// The bytes of the window whose acknowledgement is awaited.
    flight_bytes: usize,
    /// Consecutive windows that were dropped.
    drop_count: u32,
    /// It waits for an acknowledgement or for its retransmission timeout.
    is_waiting: bool,
}

impl UplinkSender {
    /// `undelivered_bytes` are those of the whole segments that have left this sender.
    pub fn count_unacknowledged_bytes(&self, undelivered_bytes: usize) -> usize {
        let bytes_in_flight = if self.is_waiting {
            self.flight_bytes
        } else {
            undelivered_bytes
        };
        self.count_unsent_bytes() + bytes_in_flight
    }

    fn count_unsent_bytes(&self) -> usize {
        self.unsent.iter().map(Segment::count_bytes).sum::<usize>() - self.sent_bytes
    }

    /// Drops the segments that do not start within the next `kept_bytes`.
    pub fn drop_segments(&mut self, kept_bytes: usize) {
        self.sent_bytes *= usize::from(kept_bytes > 0);
        let mut byte_count = 0;
        self.unsent.retain(|segment| {
            let is_kept = byte_count < self.sent_bytes + kept_bytes;
            byte_count += segment.count_bytes();
            is_kept
        });
    }
}

impl Network {
    /// Returns when a segment that leaves `from` now has passed the links of both hosts.
    pub(super) fn pass_host_links(
        &mut self,
        now: Time,
        [from, to]: [HostId; 2],
        byte_count: usize,
    ) -> Time {
        let Some(link) = self.host_links.get_mut(from) else {
            return now;
        };
        let (sent_at, extra_delay) = (link.egress.transmit(now, byte_count), link.extra_delay);
        sent_at.max(self.host_links[to].ingress.transmit(now, byte_count)) + extra_delay
    }

    pub(super) fn send_through_uplink(
        &mut self,
        timeline: &mut Timeline,
        id: SocketId,
        segment: Segment,
    ) {
        let sender = &mut self.get_socket(id).uplink_sender;
        sender.unsent.push_back(segment);
        if !sender.is_waiting {
            // An idle connection starts slowly again.
            sender.window_bytes = INITIAL_WINDOW_BYTES;
            self.send_window(timeline, id);
        }
    }

    /// Sends one congestion window, and schedules the next.
    pub(super) fn send_window(&mut self, timeline: &mut Timeline, id: SocketId) {
        let uplink = self
            .uplink
            .as_mut()
            .expect("the socket is behind the uplink");
        let socket = &mut self.connections[id.connection][id.side];
        let sender = &mut socket.uplink_sender;
        sender.flight_bytes = 0;
        sender.is_waiting = !sender.unsent.is_empty();
        if !sender.is_waiting {
            return;
        }
        let next_time = if uplink.channel.free_time - timeline.now > uplink.buffer {
            let timeout = (MIN_RETRANSMISSION_TIMEOUT + uplink.buffer) * (1 << sender.drop_count);
            sender.window_bytes = 2 * PACKET_BYTES;
            sender.drop_count = (sender.drop_count + 1).min(6);
            timeline.now + timeout
        } else {
            let byte_count = sender.window_bytes.min(sender.count_unsent_bytes());
            let latency = self.model.min_latency_seconds..=self.model.max_latency_seconds;
            let latency = timeline.draw_duration(latency);
            let arrival = uplink.channel.transmit(timeline.now, byte_count) + latency;
            (sender.window_bytes, sender.drop_count) = (sender.window_bytes + byte_count, 0);
            if sender.sent_bytes == 0 {
                sender.first_arrival = arrival;
            }
            sender.flight_bytes = byte_count;
            sender.sent_bytes += byte_count;
            while let Some(mut segment) =
                (sender.unsent).pop_front_if(|segment| segment.count_bytes() <= sender.sent_bytes)
            {
                sender.sent_bytes -= segment.count_bytes();
                if let Segment::Frames(_, transfer_time) = &mut segment {
                    *transfer_time =
                        arrival - std::mem::replace(&mut sender.first_arrival, arrival);
                }
                socket.in_flight.push_back((arrival, segment));
            }
            arrival + latency
        };
        timeline.schedule_event(next_time, Event::Network(NetworkEvent::SendWindow(id)));
        self.schedule_delivery(timeline, id);
    }
}
