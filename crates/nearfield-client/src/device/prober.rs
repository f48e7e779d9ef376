//! Decides when a device probes its edge routers.

use std::time::Duration;

use nearfield_wire::{Outbox, Time};

use super::pool::Pool;

/// A device that is in use probes after this long without a reply, so that it has usually left a
/// silent zone before its next call.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A probe precedes a call, in the same write, if no probe or no call has been sent for this long.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(2);
/// A device is in use for this long after its last call. A spare connection stays open this long
/// after its last cause, which bounds the rate of dials.
pub(super) const RETENTION_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Prober {
    pub probe_timeout: Duration,
    last_probe: Time,
    /// When a call last started or advanced.
    pub last_activity: Time,
    /// `None` while the device is idle, and so has no timer and sends nothing.
    pub in_use_until: Option<Time>,
}

impl Prober {
    pub fn new(probe_timeout: Duration) -> Self {
        Self {
            probe_timeout,
            ..Self::default()
        }
    }

    /// Call it before a call's first Interest. `has_calls` excludes that call.
    pub fn prepare_call(
        &mut self,
        now: Time,
        pool: &mut Pool,
        has_calls: bool,
        out: &mut impl Outbox,
    ) {
        let was_idle = self.in_use_until.replace(now + RETENTION_PERIOD).is_none();
        let last_use = std::mem::replace(&mut self.last_activity, now);
        for open in pool.connections.iter_mut().flatten() {
            if was_idle || !(has_calls || open.is_probed) {
                open.silence.start_waiting(now);
            }
        }
        let max_sample_age = match pool.get_active() {
            Some(open) if open.slowness > 0 => self.probe_timeout,
            _ => MAX_SAMPLE_AGE,
        };
        if now < self.last_probe.min(last_use) + max_sample_age
            || pool
                .get_active()
                .is_some_and(|open| now < open.get_earliest_probe())
        {
            return;
        }
        self.send_probes(now, pool, out);
        if was_idle && let Some(open) = &mut pool.connections[pool.active] {
            // An old notice is no reason to dial. The probe renews it.
            open.is_ready = true;
        }
    }

    /// Probes edge routers at once, so that their round trips are comparable. A spare is probed rarely
    /// unless the active one has been slower.
    fn send_probes(&mut self, now: Time, pool: &mut Pool, out: &mut impl Outbox) {
        self.last_probe = now;
        let (active, is_comparing) = (
            pool.active,
            pool.get_active()
                .is_none_or(|open| open.slowness > 0 || !open.is_ready),
        );
        for (edge, entry) in pool.connections.iter_mut().enumerate() {
            if let Some(open) = entry
                && !open.is_probed
                && (edge <= active
                    || is_comparing
                    || open.get_earliest_probe() + RETENTION_PERIOD <= now)
            {
                open.silence.start_waiting(now);
                open.send_probe(now, out);
            }
        }
    }

    pub fn handle_timeout(
        &mut self,
        now: Time,
        pool: &mut Pool,
        has_calls: bool,
        out: &mut impl Outbox,
    ) {
        self.in_use_until = self.in_use_until.filter(|&time| has_calls || now < time);
        if self.in_use_until.is_none() {
            return;
        }
        if get_heartbeat_time(pool) <= now {
            self.send_probes(now, pool, out);
        }
        for edge in [pool.active].into_iter().chain(0..pool.connections.len()) {
            let is_waiting = self.get_earliest_probe(pool, edge, has_calls) <= now;
            if let Some(open) = &mut pool.connections[edge] {
                open.handle_timeout(now, is_waiting, out);
            }
        }
    }

    pub fn poll_timeout(&self, pool: &Pool, has_calls: bool) -> Option<Time> {
        let idle_time = (self.in_use_until).map(|time| if has_calls { Time::MAX } else { time })?;
        let timeouts = (pool.iter_connections())
            .map(|(edge, open)| open.poll_timeout(self.get_earliest_probe(pool, edge, has_calls)));
        Some(timeouts.fold(idle_time.min(get_heartbeat_time(pool)), Time::min))
    }

    /// Returns the earliest time at which silence causes a probe of `edge`. The active edge router's
    /// probes back off while no call advances. The others are probed only while it is suspected.
    fn get_earliest_probe(&self, pool: &Pool, edge: usize, has_calls: bool) -> Time {
        let Some(open) = pool.get_connection(edge).filter(|open| !open.is_probed) else {
            return Time::ZERO;
        };
        let (answered_at, _) = open.get_sample().unwrap_or_default();
        if edge == pool.active && has_calls {
            (answered_at + (answered_at - self.last_activity) / 2).max(open.get_earliest_probe())
        } else if edge != pool.active
            && pool
                .get_active()
                .is_some_and(|open| open.silence.is_suspected())
        {
            open.get_earliest_probe()
        } else {
            Time::MAX
        }
    }
}

fn get_heartbeat_time(pool: &Pool) -> Time {
    let open = (pool.get_connection(pool.active)).filter(|open| !open.is_probed);
    open.map_or(Time::MAX, |open| {
        open.silence.get_silence_start() + HEARTBEAT_INTERVAL
    })
}
