//! A device's connections: which edge router is active, when to probe it, and when to dial another.

use std::time::Duration;

use nearfield_wire::link::LinkMessage;
use nearfield_wire::{FaceId, Outbox, Time};

use crate::Edge;

/// While calls wait without a healthy edge router, the device dials one more at this interval.
const DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// A restarted edge router gets this long to learn its routes before its devices return to it.
const FAILBACK_DELAY: Duration = Duration::from_secs(2);
/// A connection that stays silent this long is closed and dialed again, because TCP's
/// retransmission back-off would notice a healed partition much later.
const REDIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// A NAT or firewall may have dropped the state of a connection that was idle this long.
const IDLE_PROBE_THRESHOLD: Duration = Duration::from_secs(2);
/// The time for the answer to an idle probe, in probe intervals. It is 1 s by default.
const IDLE_PROBE_INTERVAL_COUNT: u32 = 10;
/// A timer this late shows that the device, and not its edge router, is behind.
const LATE_TIMER_THRESHOLD: Duration = Duration::from_millis(20);
/// A probe and its answer wait for the device's event loop up to this many times.
const LATENESS_FACTOR: u32 = 4;
/// The limit of [`Links::timeout_extension`]. It leaves a call time to move before a 2 s deadline.
const MAX_TIMEOUT_EXTENSION: Duration = Duration::from_secs(1);

pub(super) struct Links {
    /// In order of preference.
    edges: Vec<Edge>,
    /// One element for each dialed edge. Those are always a prefix of `edges`.
    connections: Vec<Option<Connection>>,
    /// The index of the edge that gets new Interests.
    active: usize,
    next_dial: Time,
    /// The silence before a probe, and the time allowed for its answer.
    probe_interval: Duration,
    /// Further time for a probe's answer. It grows with a late timer and with each false suspicion,
    /// and the next prompt reply resets it. See `journal/zone-loss.md`.
    timeout_extension: Duration,
    /// The active connection's unsent bytes at the last observation.
    queued_bytes: usize,
}

#[derive(Clone, Copy)]
struct Connection {
    face: FaceId,
    opened: Time,
    liveness: Liveness,
    liveness_changed: Time,
    is_draining: bool,
    /// When a probe ended an idle period, if no frame has arrived since.
    idle_probe_sent: Option<Time>,
}

#[derive(Clone, Copy, PartialEq)]
enum Liveness {
    Responsive,
    Probed,
    /// The probe is unanswered after `probe_interval`, and the timeout extension is running.
    Overdue,
    Silent,
}

impl Connection {
    fn is_healthy(self) -> bool {
        self.liveness != Liveness::Silent && !self.is_draining
    }
}

impl Links {
    pub fn new(edges: Vec<Edge>, silence_timeout: Duration) -> Self {
        Self {
            edges,
            connections: vec![None],
            active: 0,
            next_dial: Time::ZERO,
            probe_interval: silence_timeout / 2,
            timeout_extension: Duration::ZERO,
            queued_bytes: 0,
        }
    }

    /// Dials the last edge that has an element in `connections`.
    pub fn dial_edge(&mut self, now: Time, out: &mut impl Outbox) {
        let edge = &self.edges[self.connections.len() - 1];
        out.connect(&edge.name, &edge.address);
        self.next_dial = now + DIAL_INTERVAL;
    }

    pub fn get_name(&self, edge: usize) -> &str {
        &self.edges[edge].name
    }

    pub fn get_active_edge(&self) -> usize {
        self.active
    }

    /// Returns the face for new Interests. A silent edge still gets them, as it may only be slow.
    pub fn get_active_face(&self) -> Option<FaceId> {
        let connection = self.connections[self.active]?;
        (!connection.is_draining).then_some(connection.face)
    }

    pub fn is_healthy(&self, edge: usize) -> bool {
        self.connections[edge].is_some_and(Connection::is_healthy)
    }

    pub fn is_probe_overdue(&self) -> bool {
        self.connections[self.active].is_some_and(|open| open.liveness == Liveness::Overdue)
    }

    pub fn find_edge(&self, face: FaceId) -> Option<usize> {
        self.connections
            .iter()
            .position(|entry| entry.is_some_and(|open| open.face == face))
    }

    pub fn handle_open(&mut self, now: Time, face: FaceId, name: &str, out: &mut impl Outbox) {
        let mut dialed = self.connections.iter_mut().zip(&self.edges);
        let Some((entry, _)) = dialed.find(|(entry, edge)| entry.is_none() && edge.name == name)
        else {
            return out.close(face);
        };
        *entry = Some(Connection {
            face,
            opened: now,
            liveness: Liveness::Responsive,
            liveness_changed: now,
            is_draining: false,
            idle_probe_sent: None,
        });
        self.next_dial = now;
    }

    pub fn handle_close(&mut self, edge: usize) {
        self.connections[edge] = None;
    }

    pub fn record_frame(&mut self, edge: usize) {
        if let Some(connection) = &mut self.connections[edge] {
            connection.idle_probe_sent = None;
        }
    }

    /// Records that the link worked in both directions at `time`. Frames that the edge sends unasked,
    /// such as progress, do not show that.
    pub fn record_round_trip(&mut self, time: Time, edge: usize) {
        if let Some(connection) = &mut self.connections[edge]
            && connection.liveness_changed <= time
        {
            let previous = std::mem::replace(&mut connection.liveness, Liveness::Responsive);
            connection.liveness_changed = time;
            if previous == Liveness::Silent {
                self.extend_timeout(2 * self.timeout_extension + self.probe_interval);
            }
        }
    }

    /// Records the time from a call's submission to its reply.
    pub fn record_latency(&mut self, latency: Duration) {
        if latency < self.probe_interval {
            self.timeout_extension = Duration::ZERO;
        }
    }

    /// Call it before [`Self::record_round_trip`].
    pub fn record_probe_reply(&mut self, now: Time, edge: usize) {
        if let Some(connection) = self.connections[edge]
            && connection.liveness == Liveness::Probed
        {
            // Unlike a call, a prompt probe includes no execution time.
            self.record_latency(2 * (now - connection.liveness_changed));
        }
    }

    /// A probe waits behind the uploads in the socket. A backlog that shrinks after the probe shows
    /// that the edge router acknowledges them.
    pub fn record_queue_length(&mut self, now: Time, queued_bytes: usize) {
        let previous = std::mem::replace(&mut self.queued_bytes, queued_bytes);
        if (1..previous).contains(&queued_bytes)
            && self.connections[self.active]
                .is_some_and(|open| matches!(open.liveness, Liveness::Probed | Liveness::Overdue))
        {
            self.record_round_trip(now, self.active);
        }
    }

    fn extend_timeout(&mut self, extension: Duration) {
        self.timeout_extension = extension.clamp(self.timeout_extension, MAX_TIMEOUT_EXTENSION);
    }

    pub fn set_draining(&mut self, edge: usize, is_draining: bool) {
        if let Some(connection) = &mut self.connections[edge] {
            connection.is_draining = is_draining;
        }
    }

    /// Activates the most preferred healthy edge. Returns whether there is one.
    pub fn activate_healthy_edge(&mut self, now: Time) -> bool {
        let Some(edge) = (0..self.connections.len()).find(|&edge| self.is_healthy(edge)) else {
            return false;
        };
        self.active = edge;
        self.record_round_trip(now, edge);
        true
    }

    /// Ends a period without calls: returns to the preferred edge if it has recovered, closes the
    /// spare connections, and restarts the silence timer, since an idle link is silent by right.
    pub fn end_idle_period(&mut self, now: Time, out: &mut impl Outbox) {
        let is_settled = |entry: &Option<Connection>| {
            entry.is_some_and(|open| open.is_healthy() && open.opened + FAILBACK_DELAY <= now)
        };
        let preferred = self.connections[..self.active].iter().position(is_settled);
        self.active = preferred.unwrap_or(self.active);
        if self.is_healthy(self.active) {
            for edge in &self.edges[self.active + 1..self.connections.len()] {
                out.disconnect(&edge.name);
            }
            self.connections.truncate(self.active + 1);
            self.send_idle_probe(now, out);
            self.record_round_trip(now, self.active);
        }
    }

    /// A device without a second edge can only dial the same one again. This probe precedes the
    /// call's upload, so a missing answer means a dead connection rather than a slow one.
    fn send_idle_probe(&mut self, now: Time, out: &mut impl Outbox) {
        if self.edges.len() == 1
            && let Some(connection) = &mut self.connections[self.active]
            && connection.liveness_changed + IDLE_PROBE_THRESHOLD <= now
        {
            LinkMessage::Probe(0).send(connection.face, out);
            connection.idle_probe_sent = Some(now);
        }
    }

    /// Probes and suspects the active edge. The device calls it only while it has calls pending.
    pub fn handle_timeout(&mut self, now: Time, out: &mut impl Outbox) {
        let timeout = self.get_liveness_timeout();
        let lateness = now - timeout;
        // Lateness during the extension does not prolong it, so a late device still fails over.
        if lateness > LATE_TIMER_THRESHOLD
            && self.is_healthy(self.active)
            && !self.is_probe_overdue()
        {
            self.extend_timeout(LATENESS_FACTOR * lateness);
        }
        if self.get_idle_probe_timeout() <= now
            && let Some(connection) = &mut self.connections[self.active]
        {
            connection.idle_probe_sent = None;
            return out.close(connection.face);
        }
        if timeout <= now
            && let Some(connection) = &mut self.connections[self.active]
        {
            connection.liveness_changed = now;
            match connection.liveness {
                Liveness::Responsive => {
                    LinkMessage::Probe(0).send(connection.face, out);
                    connection.liveness = Liveness::Probed;
                }
                Liveness::Probed if !self.timeout_extension.is_zero() => {
                    connection.liveness = Liveness::Overdue
                }
                Liveness::Probed | Liveness::Overdue => connection.liveness = Liveness::Silent,
                Liveness::Silent => out.close(connection.face),
            }
        }
    }

    /// Dials the next edge, if the previous dial has had its time and each edge is unhealthy or has
    /// used half of the time for its probe. The handshake thus overlaps the rest of that time.
    /// With a timeout extension the dial follows the suspicion, as handshakes add to an overload.
    pub fn dial_next_edge(&mut self, now: Time, out: &mut impl Outbox) {
        if self.get_dial_timeout() <= now {
            self.connections.push(None);
            self.dial_edge(now, out);
        }
    }

    pub fn get_timeout(&self) -> Time {
        self.get_liveness_timeout()
            .min(self.get_dial_timeout())
            .min(self.get_idle_probe_timeout())
    }

    fn get_idle_probe_timeout(&self) -> Time {
        let timeout = IDLE_PROBE_INTERVAL_COUNT * self.probe_interval + self.timeout_extension;
        self.connections[self.active]
            .and_then(|connection| connection.idle_probe_sent)
            .map_or(Time::MAX, |sent| sent + timeout)
    }

    fn get_liveness_timeout(&self) -> Time {
        self.connections[self.active].map_or(Time::MAX, |connection| match connection.liveness {
            Liveness::Silent => connection.liveness_changed + REDIAL_TIMEOUT,
            Liveness::Overdue => connection.liveness_changed + self.timeout_extension,
            _ => connection.liveness_changed + self.probe_interval,
        })
    }

    fn get_dial_timeout(&self) -> Time {
        if self.connections.len() == self.edges.len() {
            return Time::MAX;
        }
        let open_connections = self.connections.iter().flatten();
        open_connections
            .filter(|connection| connection.is_healthy())
            .map(|connection| match connection.liveness {
                Liveness::Probed if self.timeout_extension.is_zero() => {
                    connection.liveness_changed + self.probe_interval / 2
                }
                _ => Time::MAX,
            })
            .fold(self.next_dial, Time::max)
    }
}
