//! Decides which Interests are so old that their calls may have been answered on another path.

use std::time::Duration;

use nearfield_wire::limits::{MIN_STALE_DELAY, PROGRESS_TIMEOUT};
use nearfield_wire::link::PeerClock;
use nearfield_wire::{FaceId, Role, Time};

use crate::HashMap;
use crate::waiters::Waiter;

/// Outcomes' ages count in whole seconds. A lower limit would add round trips to an overload.
pub(crate) const MAX_INTEREST_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct InterestAges {
    clocks: HashMap<FaceId, PeerClock>,
    /// When a map last deleted outcomes or changed a function's versions.
    pub last_invalidation: Time,
}

impl InterestAges {
    pub fn add_face(&mut self, now: Time, face: FaceId, role: Role) {
        // A node that is still starting misses a peer's probe, and only routers repeat theirs.
        let opened_at = (role != Role::Compute).then_some(now);
        self.clocks.insert(face, PeerClock::new(opened_at));
    }

    pub fn remove_face(&mut self, face: FaceId) {
        self.clocks.remove(&face);
    }

    /// Returns the age of the packet from `face` that has `timestamp_ns`.
    fn record_timestamp(&mut self, now: Time, face: FaceId, timestamp_ns: u64) -> Duration {
        let clock = self.clocks.get_mut(&face).filter(|_| timestamp_ns != 0);
        clock.map_or(Duration::ZERO, |clock| {
            clock.record_timestamp(now, timestamp_ns)
        })
    }

    pub fn record_probe(&mut self, now: Time, face: FaceId, sent_at_ns: u64) {
        if let Some(clock) = self.clocks.get_mut(&face).filter(|_| sent_at_ns != 0) {
            clock.record_probe(now, sent_at_ns);
        }
    }

    pub fn record_confirmation(&mut self, now: Time, face: FaceId) {
        (self.clocks.entry(face)).and_modify(|clock| clock.record_answer(now));
    }

    /// Dates `waiter` by the `timestamp_ns` of its Interest, and decides whether it needs a confirmation
    /// to start a run.
    pub fn record_interest(&mut self, now: Time, timestamp_ns: u64, waiter: &mut Waiter) {
        let age = self.record_timestamp(now, waiter.face, timestamp_ns);
        if timestamp_ns != 0 {
            waiter.timestamp = now - age;
        }
        let max_age = match waiter.is_detached_call() {
            // Routers move such a call without a caller, for as long as its entry lives.
            true => PROGRESS_TIMEOUT,
            false => (now - self.last_invalidation).clamp(MIN_STALE_DELAY, MAX_INTEREST_AGE),
        };
        waiter.is_delayed = age > max_age;
    }
}
