//! Simulated time, the event queue and the only source of randomness.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::RangeInclusive;
use std::time::Duration;

use nearfield_wire::Time;
use rand::Rng;
use rand::rngs::SmallRng;
use slotmap::{DefaultKey, SlotMap};

use crate::host::HostId;
use crate::network_event::NetworkEvent;

pub enum Event {
    Network(NetworkEvent),
    /// The host's process handles its inputs and its timer.
    RunBatch(HostId),
    /// The key of a closure that the simulation holds.
    Callback(DefaultKey),
}

pub struct Timeline {
    pub now: Time,
    pub rng: SmallRng,
    /// Events with equal times run in the order in which they were scheduled.
    order: BinaryHeap<Reverse<(Time, u64, DefaultKey)>>,
    events: SlotMap<DefaultKey, Event>,
    scheduled_count: u64,
}

impl Timeline {
    pub fn new(rng: SmallRng) -> Self {
        Self {
            now: Time::ZERO,
            rng,
            order: BinaryHeap::new(),
            events: SlotMap::new(),
            scheduled_count: 0,
        }
    }

    pub fn get_microseconds(&self) -> u64 {
        self.now.as_nanos() / 1_000
    }

    pub fn schedule_event(&mut self, time: Time, event: Event) {
        self.scheduled_count += 1;
        self.order.push(Reverse((
            time.max(self.now),
            self.scheduled_count,
            self.events.insert(event),
        )));
    }

    /// Advances to the next event, or to `deadline` if that comes first.
    pub fn pop_event(&mut self, deadline: Time) -> Option<Event> {
        let next = self
            .order
            .peek()
            .map(|entry| entry.0)
            .filter(|(time, ..)| *time <= deadline);
        self.now = next.map_or(deadline, |(time, ..)| time);
        let (.., key) = next?;
        self.order.pop();
        self.events.remove(key)
    }

    pub fn draw_duration(&mut self, seconds: RangeInclusive<f64>) -> Duration {
        draw_duration(&mut self.rng, seconds)
    }
}

/// Draws a duration that is skewed towards the low end of `seconds`, like a latency. It uses no
/// transcendental function, whose rounding would make a seed depend on the platform.
pub fn draw_duration(rng: &mut SmallRng, seconds: RangeInclusive<f64>) -> Duration {
    let fraction: f64 = rng.random();
    let seconds =
        seconds.start() + (seconds.end() - seconds.start()) * fraction * fraction * fraction;
    Duration::from_nanos((seconds * 1e9) as u64)
}
