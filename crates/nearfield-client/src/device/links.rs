//! Decides which edge router is active, and when to dial another.
//!
//! A device leaves an edge router that closes or drains, or for one that answers probes sooner. See
//! `journal/device-failover.md`.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use nearfield_wire::limits::{MAX_ATTACHED_BYTES, PROGRESS_TIMEOUT};
use nearfield_wire::{FaceId, Outbox, RetryBudget, Time};

use super::connection::{Connection, is_slower};
use super::pool::Pool;
use super::prober::{Prober, RETENTION_PERIOD};
use super::redialer::Redialer;
use super::site::SiteAffinity;
use crate::Edge;

/// While the active edge router is closed or unreachable, the device dials one more at this interval.
/// The interval quadruples while the connection is open, as the device's own link may be the cause.
const DIAL_INTERVAL: Duration = Duration::from_millis(50);
/// The interval while the edge router is reachable. It may be overloaded, and the others with it. For
/// the same reason, slowness causes no dial, and silence no redial, for this long after a busy reply.
const OVERLOAD_DIAL_INTERVAL: Duration = Duration::from_secs(4);
/// After a silence this long, overload is an unlikely cause, and pending calls have 1 s left to move.
const HANG_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval from `HANG_TIMEOUT` into the edge router's silence until its calls would fail.
const HANG_DIAL_INTERVAL: Duration = Duration::from_millis(300);
/// The interval while a device's only address leads to a draining edge router. The address may be a
/// load balancer's, which sends a new connection to another.
const DRAIN_DIAL_INTERVAL: Duration = Duration::from_millis(500);
/// A device returns to an edge router that has been healthy for one to four times this long.
const RETURN_DELAY: Duration = Duration::from_secs(2);
/// The same for an edge router that it has left for slowness. One that is short of CPU looks healthy
/// once its devices have left.
const SLOW_RETURN_DELAY: Duration = Duration::from_secs(20);

pub(super) struct Links {
    pub pool: Pool,
    pub prober: Prober,
    pub retry_budget: RetryBudget,
    pub site: SiteAffinity,
    redialer: Redialer,
    /// The last dial, unless the active edge router has been healthy since.
    last_dial: Option<Time>,
    dial_interval: Duration,
    overloaded_until: Time,
    keep_spares_until: Time,
}

impl Links {
    pub fn new(edges: Vec<Edge>, silence_timeout: Duration) -> Self {
        Self {
            pool: Pool::new(edges),
            prober: Prober::new(silence_timeout / 2),
            retry_budget: RetryBudget::new(MAX_ATTACHED_BYTES),
            redialer: Redialer::new(silence_timeout / 2),
            site: SiteAffinity::default(),
            last_dial: None,
            dial_interval: DIAL_INTERVAL,
            overloaded_until: Time::ZERO,
            keep_spares_until: Time::ZERO,
        }
    }

    pub fn start(&mut self, now: Time, out: &mut impl Outbox) {
        self.pool.dial_next_edge(out);
        self.last_dial = Some(now);
    }

    pub fn handle_open(&mut self, now: Time, face: FaceId, name: &str, out: &mut impl Outbox) {
        let mut dialed = self.pool.connections.iter().zip(&self.pool.edges);
        let Some(edge) = dialed.position(|(entry, edge)| entry.is_none() && edge.name == name)
        else {
            return out.close(face);
        };
        if edge > 0 && !self.pool.has_duplicate() {
            self.site.send_origin(&self.pool, face, out);
        }
        let mut open = Connection::new(face, self.prober.probe_timeout);
        open.may_be_draining = self.pool.has_duplicate()
            && (self.pool.iter_connections()).any(|(_, other)| other.is_draining);
        open.silence.start_waiting(now);
        open.send_probe(now, out);
        self.pool.connections[edge] = Some(open);
        if edge < self.pool.active {
            self.postpone_return(now, edge);
        }
    }

    pub fn record_probe_reply(
        &mut self,
        now: Time,
        edge: usize,
        sent_at: Time,
        round_trip: Duration,
    ) {
        let other_sample = (self.pool.iter_connections())
            .filter(|&(other, _)| other != edge)
            .filter_map(|(_, open)| open.get_sample())
            .min_by_key(|&(_, round_trip)| round_trip);
        let Some(open) = &mut self.pool.connections[edge] else {
            return;
        };
        self.redialer.record_probe_reply(open.face);
        self.site.has_first_edge_answered |= edge == 0;
        let is_slow = open.record_probe_reply(now, sent_at, round_trip, other_sample);
        if now < self.overloaded_until && other_sample.is_none() {
            open.slowness = 0;
        }
        if is_slow || !open.is_ready {
            self.postpone_return(now, edge);
        }
        if let Some(active) = self.pool.get_connection_mut(self.pool.active)
            && (active.get_sample()).is_some_and(|(_, own)| is_slower(own, round_trip))
        {
            active.silence.end_backoff();
        }
        if edge == self.pool.active && is_slower(round_trip, Duration::ZERO) {
            self.keep_spares_until = now + RETENTION_PERIOD;
        }
    }

    pub fn record_busy(&mut self, now: Time) {
        self.overloaded_until = now + OVERLOAD_DIAL_INTERVAL;
    }

    fn postpone_return(&mut self, now: Time, edge: usize) {
        let return_time = self.draw_return_time(now, edge, RETURN_DELAY);
        if let Some(open) = &mut self.pool.connections[edge] {
            open.avoid_until = return_time;
        }
    }

    /// The jitter spreads the return of an edge router's, or a zone's, devices.
    fn draw_return_time(&self, now: Time, edge: usize, min_delay: Duration) -> Time {
        let jitter = FixedState::default().hash_one((now, &self.pool.edges[edge].name)) as u32;
        now + min_delay + 3 * min_delay * jitter / u32::MAX
    }

    pub fn poll_timeout(&self, has_calls: bool) -> Option<Time> {
        let probe_timeout = self.prober.poll_timeout(&self.pool, has_calls)?;
        Some(
            probe_timeout
                .min(self.get_dial_time())
                .min(self.get_redial_time())
                .min(self.get_drain_dial_time())
                .min(self.site.poll_timeout(&self.pool)),
        )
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
            self.prober.in_use_until = Some(now + RETENTION_PERIOD);
        }
        let is_idle = self.prober.in_use_until.is_none();
        if self.pool.connections.len() > 1 {
            self.site.update_connections(now, &mut self.pool);
            self.mark_lost_edges(now, out);
            self.activate_best_edge(now);
        }
        if self
            .pool
            .get_active()
            .is_none_or(Connection::needs_comparison)
            || self.site.is_searching()
        {
            self.keep_spares_until = now + RETENTION_PERIOD;
            if !is_idle && self.get_dial_time() <= now {
                self.dial_next_edge(now, out);
            } else if !is_idle && self.get_redial_time() <= now {
                self.redialer.redial(now, &mut self.pool, out);
            } else if !is_idle && self.get_drain_dial_time() <= now {
                self.redial_sole_edge(now, get_used_edges(), out);
            }
        } else if !self.pool.has_spares() {
            (self.last_dial, self.dial_interval) = (None, DIAL_INTERVAL);
        } else if is_idle || self.keep_spares_until <= now {
            self.keep_spares_until = now + RETENTION_PERIOD;
            if get_used_edges() >> (self.pool.active + 1) == 0 {
                self.pool.close_spares(out);
            }
        }
    }

    fn mark_lost_edges(&mut self, now: Time, out: &mut impl Outbox) {
        for edge in 0..self.pool.connections.len() {
            let Some(open) =
                (self.pool.get_connection(edge)).filter(|open| open.silence.is_suspected())
            else {
                continue;
            };
            // A slow transfer would only restart on another connection to the same edge router.
            let is_lost = open.is_serving()
                && !(self.pool.has_duplicate() && now < open.get_transfer_timeout())
                && (self.pool.iter_connections())
                    .filter_map(|(_, other)| other.get_sample())
                    .any(|sample| open.is_outpaced_by(now, sample));
            self.postpone_return(now, edge);
            if is_lost && let Some(open) = &mut self.pool.connections[edge] {
                open.set_lost(out);
            }
        }
    }

    fn activate_best_edge(&mut self, now: Time) {
        let compute_rank = |&(edge, open): &(usize, &Connection)| {
            let is_active = edge == self.pool.active;
            let is_avoided = match is_active {
                true => open.is_slow(),
                false => now < open.avoid_until.max(open.slow_until),
            };
            (
                !open.is_serving(),
                !is_active && open.get_sample().is_none(),
                !open.is_ready,
                (is_avoided, is_avoided && !is_active),
                edge,
            )
        };
        let candidates = (self.pool.iter_connections()).filter(|(_, open)| open.accepts_calls());
        let best = candidates.min_by_key(compute_rank).map(|(edge, _)| edge);
        let Some(best) = best.filter(|&edge| edge != self.pool.active) else {
            return;
        };
        let previous = std::mem::replace(&mut self.pool.active, best);
        let return_time = self.draw_return_time(now, previous, SLOW_RETURN_DELAY);
        if let Some(open) = (self.pool.get_connection_mut(previous)).filter(|open| open.is_slow()) {
            open.slow_until = return_time;
        }
        self.postpone_return(now, previous);
        self.keep_spares_until = now + RETENTION_PERIOD;
    }

    fn dial_next_edge(&mut self, now: Time, out: &mut impl Outbox) {
        if self.pool.get_active().is_some() && self.last_dial.is_some() {
            self.dial_interval = OVERLOAD_DIAL_INTERVAL.min(4 * self.dial_interval);
        }
        self.pool.dial_next_edge(out);
        self.site.record_dial(now);
        self.last_dial = Some(now);
    }

    /// Dials the second connection, or replaces one that is not in the mask `used_edges`.
    fn redial_sole_edge(&mut self, now: Time, used_edges: u64, out: &mut impl Outbox) {
        self.last_dial = Some(now);
        if self.pool.has_undialed_duplicate() {
            return self.pool.dial_next_edge(out);
        }
        let mut connections = self.pool.iter_connections();
        if let Some((_, open)) = connections.find(|(edge, _)| used_edges & (1 << edge) == 0) {
            out.close(open.face);
        }
    }

    fn get_drain_dial_time(&self) -> Time {
        match self.pool.is_sole_edge_draining() {
            true => (self.last_dial).map_or(Time::ZERO, |time| time + DRAIN_DIAL_INTERVAL),
            false => Time::MAX,
        }
    }

    fn get_redial_time(&self) -> Time {
        (self.redialer.get_redial_time(&self.pool, self.last_dial)).max(self.overloaded_until)
    }

    fn get_dial_time(&self) -> Time {
        let interval = match self.pool.get_active() {
            None => DIAL_INTERVAL,
            Some(_) if self.site.is_searching() => DIAL_INTERVAL,
            Some(open) if open.is_unreachable() => self.dial_interval,
            Some(open) if open.needs_comparison() => OVERLOAD_DIAL_INTERVAL,
            Some(_) => return Time::MAX,
        };
        let is_alternative =
            |(edge, open): (usize, &Connection)| edge != self.pool.active && open.is_alternative();
        if !self.pool.has_undialed_edge() || self.pool.iter_connections().any(is_alternative) {
            return Time::MAX;
        }
        let Some(last_dial) = self.last_dial else {
            return Time::ZERO;
        };
        let suspected = (self.pool.get_active()).filter(|open| open.silence.is_suspected());
        let hang_dial_time = suspected.and_then(|open| {
            let silence_start = open.silence.get_silence_start();
            let time = (silence_start + HANG_TIMEOUT).max(last_dial + HANG_DIAL_INTERVAL);
            (time < silence_start + PROGRESS_TIMEOUT).then_some(time)
        });
        (last_dial + interval).min(hang_dial_time.unwrap_or(Time::MAX))
    }
}
