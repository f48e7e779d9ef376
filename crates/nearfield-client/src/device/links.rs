//! A device's connections: which edge router is active, when to probe, and when to dial another.
//!
//! A device leaves an edge router that closes or drains, or for one that answers probes sooner. See
//! `journal/device-failover.md`.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use nearfield_wire::limits::MAX_ATTACHED_BYTES;
use nearfield_wire::{FaceId, Outbox, RetryBudget, SilenceDetector, Time};

use super::connection::{Connection, is_slower};
use crate::Edge;

/// While the device needs another edge router, it dials one more at this interval. The interval
/// doubles with each dial that an open connection's slowness has caused.
const DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// A device that is in use probes after this long without a reply, so that it has usually left a
/// silent zone before its next call.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A probe precedes a call, in the same write, if none has been sent for this long.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);
/// The probe interval while the active edge router has recently been slow.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(250);
/// A device is in use for this long after its last call. A spare connection stays open this long
/// after its last cause, which bounds the rate of dials.
const RETENTION_PERIOD: Duration = Duration::from_secs(10);
/// A device returns to an edge router that has been healthy for one to four times this long.
const RETURN_DELAY: Duration = Duration::from_secs(2);
/// The same for an edge router that it has left for slowness. One that is short of CPU looks healthy
/// once its devices have left.
const SLOW_RETURN_DELAY: Duration = Duration::from_secs(20);
/// A device with one edge router redials it if the probe after an idle period is unanswered for this
/// many probe timeouts. A NAT or firewall may have dropped the connection's state.
const IDLE_PROBE_TIMEOUT_COUNT: u32 = 10;

/// The part of the connections' state that decides where calls go. Masks have one bit per edge.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Routes {
    pub active_face: Option<FaceId>,
    pub serving_edges: u64,
    pub responsive_edges: u64,
}

pub(super) struct Links {
    /// In order of preference.
    edges: Vec<Edge>,
    /// One element for each dialed edge. Those are always a prefix of `edges`.
    connections: Vec<Option<Connection>>,
    /// The index of the edge that gets new Interests.
    active: usize,
    probe_timeout: Duration,
    pub retry_budget: RetryBudget,
    next_dial: Time,
    dial_interval: Duration,
    last_probe: Time,
    /// `None` while the device is idle, and so has no timer and sends nothing.
    in_use_until: Option<Time>,
    keep_spares_until: Time,
}

impl Links {
    pub fn new(edges: Vec<Edge>, silence_timeout: Duration) -> Self {
        Self {
            edges,
            connections: vec![None],
            active: 0,
            probe_timeout: silence_timeout / 2,
            retry_budget: RetryBudget::new(MAX_ATTACHED_BYTES),
            next_dial: Time::ZERO,
            dial_interval: DIAL_INTERVAL,
            last_probe: Time::ZERO,
            in_use_until: None,
            keep_spares_until: Time::ZERO,
        }
    }

    /// Dials the last edge that has an element in `connections`.
    pub fn dial_edge(&mut self, now: Time, out: &mut impl Outbox) {
        let edge = &self.edges[self.connections.len() - 1];
        out.connect(&edge.name, &edge.address);
        self.next_dial = now + self.dial_interval;
    }

    pub fn get_name(&self, edge: usize) -> &str {
        &self.edges[edge].name
    }

    pub fn get_active_edge(&self) -> usize {
        self.active
    }

    /// Returns the connection for new Interests. A silent edge still gets them, as it may only be slow.
    pub fn get_active(&self) -> Option<&Connection> {
        (self.get_connection(self.active)).filter(|open| !open.is_draining)
    }

    pub fn get_connection(&self, edge: usize) -> Option<&Connection> {
        self.connections.get(edge)?.as_ref()
    }

    pub fn get_connection_mut(&mut self, edge: usize) -> Option<&mut Connection> {
        self.connections.get_mut(edge)?.as_mut()
    }

    fn iter_connections(&self) -> impl Iterator<Item = (usize, &Connection)> {
        (self.connections.iter().enumerate())
            .filter_map(|(edge, entry)| Some((edge, entry.as_ref()?)))
    }

    pub fn find_edge(&self, face: FaceId) -> Option<usize> {
        (self.iter_connections()).find_map(|(edge, open)| (open.face == face).then_some(edge))
    }

    pub fn get_routes(&self) -> Routes {
        let mut routes = Routes {
            active_face: self.get_active().map(|open| open.face),
            ..Routes::default()
        };
        for (edge, open) in self.iter_connections() {
            routes.serving_edges |= u64::from(open.is_serving()) << edge;
            routes.responsive_edges |= u64::from(open.is_responsive()) << edge;
        }
        routes
    }

    pub fn handle_open(&mut self, now: Time, face: FaceId, name: &str, out: &mut impl Outbox) {
        let is_dialed =
            |&edge: &usize| self.connections[edge].is_none() && self.get_name(edge) == name;
        let Some(edge) = (0..self.connections.len()).find(is_dialed) else {
            return out.close(face);
        };
        let open = self.connections[edge].insert(Connection::new(face, self.probe_timeout));
        open.silence.start_waiting(now);
        open.send_probe(now, out);
        if edge < self.active {
            self.postpone_return(now, edge);
        }
    }

    pub fn handle_close(&mut self, edge: usize) {
        self.connections[edge] = None;
    }

    /// The probe reply arrived `input_delay` before `now`, which is the device's own delay.
    pub fn record_probe_reply(
        &mut self,
        now: Time,
        edge: usize,
        sent_at: Time,
        input_delay: Duration,
    ) {
        let round_trip = now - input_delay - sent_at;
        let other_round_trip = (self.iter_connections())
            .filter(|&(other, _)| other != edge)
            .filter_map(|(_, open)| Some(open.get_sample()?.1))
            .min();
        let Some(open) = &mut self.connections[edge] else {
            return;
        };
        if open.record_probe_reply(now, sent_at, round_trip, other_round_trip) || !open.is_ready {
            self.postpone_return(now, edge);
        }
        if edge == self.active && is_slower(round_trip, Duration::ZERO) {
            self.keep_spares_until = now + RETENTION_PERIOD;
        }
    }

    fn postpone_return(&mut self, now: Time, edge: usize) {
        let return_time = self.draw_return_time(now, edge, RETURN_DELAY);
        if let Some(open) = &mut self.connections[edge] {
            open.avoid_until = return_time;
        }
    }

    /// The jitter spreads the return of an edge router's, or a zone's, devices.
    fn draw_return_time(&self, now: Time, edge: usize, min_delay: Duration) -> Time {
        let jitter = FixedState::default().hash_one((now, self.get_name(edge))) as u32;
        now + min_delay + 3 * min_delay * jitter / u32::MAX
    }

    /// Call it before a call's first Interest. `has_calls` excludes that call.
    pub fn prepare_call(&mut self, now: Time, has_calls: bool, out: &mut impl Outbox) {
        let was_idle = self.in_use_until.replace(now + RETENTION_PERIOD).is_none();
        // An old notice is no reason to dial. The probe below renews it.
        if was_idle && let Some(open) = &mut self.connections[self.active] {
            open.is_ready = true;
        }
        if was_idle || !self.is_waiting(has_calls) {
            self.start_waiting(now);
        }
        if self.last_probe + MAX_SAMPLE_AGE <= now {
            self.send_probes(now, out);
            if was_idle
                && let [Some(open)] = &mut self.connections[..]
                && self.edges.len() == 1
            {
                open.redial_time = now + IDLE_PROBE_TIMEOUT_COUNT * self.probe_timeout;
            }
        }
    }

    /// While the active edge router owes a reply, the others are probed too, for comparison.
    fn is_waiting(&self, has_calls: bool) -> bool {
        has_calls || (self.get_connection(self.active)).is_some_and(|open| open.is_probed)
    }

    fn start_waiting(&mut self, now: Time) {
        (self.connections.iter_mut().flatten()).for_each(|open| open.silence.start_waiting(now));
    }

    fn send_probes(&mut self, now: Time, out: &mut impl Outbox) {
        self.last_probe = now;
        for open in self.connections.iter_mut().flatten() {
            if open.silence.get_unanswered_probe().is_none() {
                open.send_probe(now, out);
            }
        }
    }

    pub fn handle_timeout(&mut self, now: Time, has_calls: bool, out: &mut impl Outbox) {
        self.in_use_until = self.in_use_until.filter(|&time| has_calls || now < time);
        if self.in_use_until.is_none() {
            return;
        }
        if self.get_heartbeat_time() <= now {
            if !has_calls {
                self.start_waiting(now);
            }
            self.send_probes(now, out);
        }
        let is_waiting = self.is_waiting(has_calls);
        (self.connections.iter_mut().flatten())
            .for_each(|open| open.handle_timeout(now, is_waiting, out));
    }

    pub fn poll_timeout(&self, has_calls: bool) -> Option<Time> {
        let idle_time = self
            .in_use_until
            .map(|time| if has_calls { Time::MAX } else { time })?;
        let is_waiting = self.is_waiting(has_calls);
        let timeouts = (self.iter_connections()).map(|(_, open)| open.poll_timeout(is_waiting));
        let timeouts = timeouts.chain([self.get_heartbeat_time(), self.get_dial_time()]);
        Some(timeouts.fold(idle_time, Time::min))
    }

    fn get_heartbeat_time(&self) -> Time {
        match self
            .get_connection(self.active)
            .filter(|open| !open.is_probed)
        {
            None => Time::MAX,
            Some(open) if open.slowness > 0 => self.last_probe + COMPARISON_INTERVAL,
            Some(open) => open.silence.get_silence_start() + HEARTBEAT_INTERVAL,
        }
    }

    /// Reacts to the last event. `get_used_edges` returns the edges that have calls, as a mask.
    pub fn update(
        &mut self,
        now: Time,
        has_calls: bool,
        get_used_edges: impl FnOnce() -> u64,
        out: &mut impl Outbox,
    ) {
        if has_calls {
            self.in_use_until = Some(now + RETENTION_PERIOD);
        }
        if self.connections.len() > 1 {
            self.mark_lost_edges(now, out);
            self.activate_best_edge(now);
        }
        if self.get_active().is_none_or(Connection::needs_comparison) {
            self.keep_spares_until = now + RETENTION_PERIOD;
            self.dial_next_edge(now, out);
        } else {
            (self.next_dial, self.dial_interval) = (now, DIAL_INTERVAL);
            if self.connections.len() > self.active + 1
                && (self.keep_spares_until <= now || self.in_use_until.is_none())
            {
                self.keep_spares_until = now + RETENTION_PERIOD;
                if get_used_edges() >> (self.active + 1) == 0 {
                    self.close_spares(out);
                }
            }
        }
    }

    fn mark_lost_edges(&mut self, now: Time, out: &mut impl Outbox) {
        for edge in 0..self.connections.len() {
            let Some(open) = self
                .get_connection(edge)
                .filter(|open| open.silence.is_suspected())
            else {
                continue;
            };
            let is_lost = open.is_serving()
                && (self.iter_connections())
                    .filter_map(|(_, other)| other.get_sample())
                    .any(|sample| open.is_outpaced_by(now, sample));
            self.postpone_return(now, edge);
            if is_lost && let Some(open) = &mut self.connections[edge] {
                open.set_lost(out);
            }
        }
    }

    fn activate_best_edge(&mut self, now: Time) {
        let compute_rank = |&(edge, open): &(usize, &Connection)| {
            let is_active = edge == self.active;
            let is_avoided = if is_active {
                open.is_slow()
            } else {
                now < open.avoid_until.max(open.slow_until)
            };
            (
                !open.is_serving(),
                !is_active && open.get_sample().is_none(),
                !open.is_ready,
                (is_avoided, is_avoided && !is_active),
                edge,
            )
        };
        let candidates = self
            .iter_connections()
            .filter(|(_, open)| !open.is_draining);
        let best = (candidates.min_by_key(compute_rank)).map_or(self.active, |(edge, _)| edge);
        let previous = std::mem::replace(&mut self.active, best);
        if previous == best {
            return;
        }
        let return_time = self.draw_return_time(now, previous, SLOW_RETURN_DELAY);
        if let Some(open) = self.connections[previous]
            .as_mut()
            .filter(|open| open.is_slow())
        {
            open.slow_until = return_time;
        }
        self.postpone_return(now, previous);
        self.keep_spares_until = now + RETENTION_PERIOD;
    }

    fn close_spares(&mut self, out: &mut impl Outbox) {
        for edge in &self.edges[self.active + 1..self.connections.len()] {
            out.disconnect(&edge.name);
        }
        self.connections.truncate(self.active + 1);
    }

    fn dial_next_edge(&mut self, now: Time, out: &mut impl Outbox) {
        if self.in_use_until.is_none() || now < self.get_dial_time() {
            return;
        }
        // Without budget, a device still leaves an edge router that is gone.
        let is_gone = |open: &Connection| {
            (open.silence.get_unanswered_probe())
                .is_some_and(|sent_at| sent_at + SilenceDetector::MAX_TIMEOUT <= now)
        };
        if self.get_active().is_none_or(is_gone) || self.retry_budget.try_dial() {
            self.connections.push(None);
            self.dial_edge(now, out);
        }
        self.next_dial = now + self.dial_interval;
        if self.get_active().is_some() {
            self.dial_interval = SilenceDetector::MAX_TIMEOUT.min(2 * self.dial_interval);
        }
    }

    fn get_dial_time(&self) -> Time {
        if self.connections.len() == self.edges.len()
            || self
                .get_active()
                .is_some_and(|open| !open.needs_comparison())
        {
            return Time::MAX;
        }
        let is_alternative = |(edge, open): (usize, &Connection)| {
            edge != self.active
                && open.is_ready
                && open
                    .get_sample()
                    .is_some_and(|(time, _)| time >= open.slow_until)
        };
        match self.iter_connections().any(is_alternative) {
            true => Time::MAX,
            false => self.next_dial,
        }
    }
}
