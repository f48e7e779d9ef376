//! The entries that an edge router has in flight, and a limit on them that exists only in an overload.
//!
//! A router has one for its backlog, and one for each function's refusals.
//! See `journal/transit-time-window.md`.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use nearfield_wire::{Priority, Time};

use super::request_counts::RequestCounts;

/// A limit ends once it has neither refused a request nor been lowered for this long.
const LIMIT_LIFETIME: Duration = Duration::from_secs(1);
/// An edge router with 20 requests/s has about one entry pending, so more would not drain a backlog.
const MIN_LIMIT: f32 = 2.0;
/// A caller's own entries count this many more times against it. The callers with the most entries
/// are therefore refused first, and leave room for the others.
const OWN_ENTRY_WEIGHT: u32 = 2;
/// A low-priority request gets the limit divided by this.
const LOW_PRIORITY_WEIGHT: f32 = 4.0;
/// A light caller gets this many times the limit. A flood's refused requests can by themselves keep
/// results late and the limit at its minimum.
const LIGHT_CALLER_MULTIPLIER: f32 = 32.0;
/// No request reaches a limit of this many times the weight in flight, so a higher one does not grow.
const MAX_LIMIT_RATIO: f32 = LOW_PRIORITY_WEIGHT * (OWN_ENTRY_WEIGHT + 2) as f32;
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(1);

/// A caller and a priority, which a compute node's scheduler treats alike.
pub type Flow = (u64, Priority);

#[derive(Debug, Default)]
pub struct AdaptiveLimit {
    /// The sum of the entries' weights.
    total_weight: u32,
    weight_by_caller: HashMap<u64, u32, FixedState>,
    /// The requests since the limit began.
    request_counts: RequestCounts,
    /// The expiries of admitted requests whose devices have yet to send the offered inputs.
    reservations: VecDeque<Time>,
    value: f32,
    expiry: Time,
}

impl AdaptiveLimit {
    #[inline]
    pub fn is_active(&self, now: Time) -> bool {
        now < self.expiry
    }

    pub fn is_at_minimum(&self, now: Time) -> bool {
        self.is_active(now) && self.value == MIN_LIMIT
    }

    /// Returns whether a request of `flow` may start new work.
    #[inline]
    pub fn admit_request(&mut self, now: Time, (caller, priority): Flow) -> bool {
        if !self.is_active(now) {
            return true;
        }
        while (self.reservations.pop_front_if(|expiry| *expiry <= now)).is_some() {}
        let own_weight = self.weight_by_caller.get(&caller).unwrap_or(&0);
        let is_light = self.request_counts.record_request(caller);
        let multiplier = match priority {
            Priority::Normal | Priority::High if is_light => LIGHT_CALLER_MULTIPLIER,
            Priority::High => 2.0,
            Priority::Normal => 1.0,
            Priority::Low => 1.0 / LOW_PRIORITY_WEIGHT,
        };
        let is_admitted =
            ((self.get_use() + OWN_ENTRY_WEIGHT * own_weight) as f32) < multiplier * self.value;
        if !is_admitted {
            self.expiry = now + LIMIT_LIFETIME;
        }
        is_admitted
    }

    /// Counts an admitted request until [`release_reservation`](Self::release_reservation).
    pub fn add_reservation(&mut self, now: Time) {
        if self.is_active(now) {
            self.reservations.push_back(now + RESERVATION_TIMEOUT);
        }
    }

    pub fn release_reservation(&mut self) {
        self.reservations.pop_front();
    }

    #[inline]
    pub fn add_entry(&mut self, caller: u64, weight: u32) {
        self.total_weight += weight;
        *self.weight_by_caller.entry(caller).or_default() += weight;
    }

    #[inline]
    pub fn remove_entry(&mut self, caller: u64, weight: u32) {
        self.total_weight -= weight;
        let own = self.weight_by_caller.entry(caller);
        own.and_replace_entry_with(|_, own| Some(own - weight).filter(|own| *own > 0));
    }

    /// Sets the limit to `fraction` of the entries in flight.
    pub fn activate(&mut self, now: Time, fraction: f32) {
        self.reservations.clear();
        self.request_counts = RequestCounts::default();
        self.value = MIN_LIMIT.max(fraction * self.total_weight as f32);
        self.expiry = now + LIMIT_LIFETIME;
    }

    /// Applies the sample of one entry of `weight`. If all entries in flight have the same `step`,
    /// the limit changes by about that fraction in one round trip.
    pub fn adjust_value(&mut self, now: Time, step: f32, weight: u32) {
        let used = (self.get_use() + weight) as f32;
        if step < 0.0 {
            self.expiry = now + LIMIT_LIFETIME;
        } else if self.value > MAX_LIMIT_RATIO * used {
            return;
        }
        self.value = MIN_LIMIT.max(self.value * (1.0 + step * weight as f32 / used));
    }

    #[inline]
    fn get_use(&self) -> u32 {
        self.total_weight + self.reservations.len() as u32
    }
}
