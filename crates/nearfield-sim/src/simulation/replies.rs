//! Checks P2 at the edge routers. A device times out by itself, which would hide a dropped reply.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nearfield_wire::link::{LinkMessage, decode_token};
use nearfield_wire::{Channel, Packet, Role, Time};

use super::Simulation;
use super::frames::Link;
use crate::host::HostId;

/// How long after a fault a device may still be retransmitting, redialing or probing.
const LINK_RECOVERY_TIME: Duration = Duration::from_secs(5);
/// Covers the wake-ups of a device and its edge router, and their timers' granularity.
const SCHEDULING_SLACK: Duration = Duration::from_millis(3);

#[derive(Default)]
pub struct Replies {
    /// The edge router, the device and the call ID of each delivered Interest whose reply has not arrived.
    outstanding: BTreeSet<(HostId, HostId, u64)>,
    /// The calls whose reply has arrived from an edge router.
    answered: BTreeSet<u64>,
    /// By edge router, when the last fault of its process or of its links to devices has passed.
    healthy_since: BTreeMap<HostId, Time>,
    /// The routers that have received SIGTERM, and send their devices elsewhere.
    pub draining_routers: BTreeSet<HostId>,
}

impl Replies {
    /// Notes a delivered frame. `roles` are those of its sender and its receiver.
    pub fn record_frame(&mut self, link: Link, roles: [Role; 2], frame: &[u8]) {
        if roles == [Role::Device, Role::Edge]
            && let Ok(Packet::Interest(interest)) = Packet::parse(frame)
        {
            self.outstanding
                .extend(decode_token(interest.token).map(|id| (link.receiver, link.sender, id)));
        } else if roles == [Role::Edge, Role::Device]
            && let Some(id) = parse_reply_id(frame)
        {
            self.outstanding.remove(&(link.sender, link.receiver, id));
            self.answered.insert(id);
        }
    }
}

/// Returns the call ID of a Data, a Nack or a status.
pub fn parse_reply_id(frame: &[u8]) -> Option<u64> {
    match Packet::parse(frame) {
        Ok(Packet::Data(data)) => decode_token(data.token),
        Ok(Packet::Nack(nack)) => decode_token(nack.token),
        Ok(Packet::Message(Channel::Link, payload)) => match LinkMessage::decode(payload) {
            Ok(LinkMessage::Status(reply)) => Some(reply.token),
            _ => None,
        },
        _ => None,
    }
}

impl Simulation {
    /// Notes that a fault affects `host` or its links for `duration`.
    pub fn record_edge_fault(&mut self, host: HostId, duration: Duration) {
        if self.peers[host].role == Role::Edge {
            let since = self.recorder.replies.healthy_since.entry(host).or_default();
            *since = (*since).max(self.timeline.now + duration + LINK_RECOVERY_TIME);
        }
    }

    /// Notes that the process on `host` has lost its connection to `remote`.
    pub fn record_close(&mut self, host: HostId, remote: HostId) {
        // A device closes its connection to a fallback edge router once it awaits nothing from it.
        let replies = &mut self.recorder.replies;
        replies
            .outstanding
            .retain(|&(edge, device, _)| (edge, device) != (host, remote));
        // An idle device notices that an earlier fault has broken its connection only with its next call.
        if self.peers[host].role == Role::Device && replies.healthy_since.contains_key(&remote) {
            self.record_edge_fault(remote, Duration::ZERO);
        }
    }

    fn is_edge_healthy(&self, edge: HostId, call_id: u64) -> bool {
        let request = &self.recorder.history.requests[call_id as usize];
        let since = self.recorder.replies.healthy_since.get(&edge);
        self.hosts[edge].process.is_some()
            && !self.recorder.replies.draining_routers.contains(&edge)
            && since.is_none_or(|since| since.as_nanos() / 1_000 < request.sent_us)
    }

    /// Requires that a call which its device has just timed out gets its edge router's reply within
    /// one round trip, unless a fault has affected an edge router that the call may have used.
    pub fn check_device_timeout(&mut self, call_id: u64) {
        let round_trip = Duration::from_secs_f64(2.0 * self.scenario.network.max_latency_seconds)
            + 2 * self.scenario.network.site_latency;
        self.schedule_callback(round_trip + SCHEDULING_SLACK, move |simulation| {
            let device = simulation.recorder.history.requests[call_id as usize].device;
            let mut edges = simulation.list_device_edges(device as HostId).into_iter();
            assert!(
                simulation.recorder.replies.answered.contains(&call_id)
                    || edges.any(|edge| !simulation.is_edge_healthy(edge, call_id)),
                "P2: call {call_id} timed out on its device, although its edge routers were healthy"
            );
        });
    }

    /// Requires that each healthy edge router has answered every Interest. No call may be pending.
    pub fn check_edge_replies(&self) {
        let call_count = self.recorder.history.requests.len() as u64;
        for &(edge, _, call_id) in &self.recorder.replies.outstanding {
            assert!(
                call_id >= call_count || !self.is_edge_healthy(edge, call_id),
                "P2: {} was healthy and never answered call {call_id}",
                self.peers[edge].name
            );
        }
    }
}
