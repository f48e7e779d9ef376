//! Decides when a device whose connections are all silent opens a fresh one.
//!
//! A connection that an address change or a NAT has broken looks like a stalled link or an overloaded
//! edge router. Only a fresh connection tells them apart, so the active one stays open meanwhile. See
//! `journal/roaming-devices.md`.

use std::time::Duration;

use nearfield_wire::{FaceId, Outbox, Time};

use super::pool::Pool;

/// A redial waits this many probe timeouts beyond two round trips. By default that outlasts TCP's
/// retransmission of one lost packet.
const PROBE_TIMEOUT_COUNT: u32 = 4;
/// The least time between two redials. It doubles while they prove needless.
const MIN_INTERVAL: Duration = Duration::from_secs(4);
const MAX_INTERVAL: Duration = Duration::from_secs(64);

pub(super) struct Redialer {
    min_delay: Duration,
    interval: Duration,
    earliest_redial: Time,
    /// The active connection at the last redial, until it answers a probe.
    silent_face: Option<FaceId>,
}

impl Redialer {
    pub fn new(probe_timeout: Duration) -> Self {
        Self {
            min_delay: PROBE_TIMEOUT_COUNT * probe_timeout,
            interval: MIN_INTERVAL,
            earliest_redial: Time::ZERO,
            silent_face: None,
        }
    }

    pub fn record_probe_reply(&mut self, face: FaceId) {
        self.silent_face.take_if(|silent_face| *silent_face == face);
    }

    /// Returns when to call [`redial`](Self::redial), or [`Time::MAX`]. The dial at `last_dial` gets
    /// as long to answer as the active connection's probe.
    pub fn get_redial_time(&self, pool: &Pool, last_dial: Option<Time>) -> Time {
        let Some(active) = pool.get_active().filter(|open| open.silence.is_suspected()) else {
            return Time::MAX;
        };
        let (Some(probe_time), Some((_, round_trip))) =
            (active.silence.get_unanswered_probe(), active.last_sample)
        else {
            return Time::MAX;
        };
        if pool.has_undialed_edge()
            || !(pool.iter_connections()).all(|(_, open)| open.silence.is_suspected())
            || !(pool.has_undialed_duplicate() || find_inactive_edge(pool).is_some())
        {
            return Time::MAX;
        }
        let wait_start = probe_time.max(last_dial.unwrap_or_default());
        (wait_start + self.min_delay + 2 * round_trip)
            .max(self.earliest_redial)
            .max(active.get_transfer_timeout())
    }

    /// Replaces an inactive connection, or dials the only edge router a second time.
    pub fn redial(&mut self, now: Time, pool: &mut Pool, out: &mut impl Outbox) {
        match find_inactive_edge(pool).and_then(|edge| pool.get_connection_mut(edge)) {
            Some(open) => open.abort(out),
            None => pool.dial_next_edge(out),
        }
        let was_needless = self.silent_face.is_none() && self.earliest_redial > Time::ZERO;
        self.interval = match was_needless && now < self.earliest_redial + MAX_INTERVAL {
            true => MAX_INTERVAL.min(2 * self.interval),
            false => MIN_INTERVAL,
        };
        self.earliest_redial = now + self.interval;
        self.silent_face = pool.get_active().map(|open| open.face);
    }
}

/// Returns the inactive connection that answered last, as its edge router is the likeliest to be up.
fn find_inactive_edge(pool: &Pool) -> Option<usize> {
    (pool.iter_connections())
        .filter(|&(edge, _)| edge != pool.active)
        .max_by_key(|(_, open)| open.last_sample)
        .map(|(edge, _)| edge)
}
