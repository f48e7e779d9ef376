//! One timer per PIT entry.
//!
//! No entry's timer is further away than the progress timeout, so a single wheel suffices. Removing
//! an entry unlinks its timer, which leaves no stale timer to hit a later entry.

use nearfield_wire::Time;

use super::lists::Lists;

/// A tick is 2^20 ns, about a millisecond.
const TICK_BITS: u32 = 20;
const SLOT_COUNT: u64 = 4096;

#[derive(Debug)]
pub struct TimerWheel {
    slots: Lists,
    /// One bit per slot that has a timer.
    occupancy: [u64; SLOT_COUNT as usize / 64],
    timer_count: usize,
    /// Every timer's tick lies in `first_tick..first_tick + SLOT_COUNT`.
    first_tick: u64,
    /// No timer has an earlier tick. Removals do not update it, so that it rarely moves.
    earliest_tick: Option<u64>,
}

impl Default for TimerWheel {
    fn default() -> Self {
        Self {
            slots: Lists::default(),
            occupancy: [0; _],
            timer_count: 0,
            first_tick: 0,
            earliest_tick: None,
        }
    }
}

impl TimerWheel {
    /// Sets the timer of `item`. It fires within a tick after `time`, or earlier if `time` is
    /// beyond the wheel's range.
    #[inline]
    pub fn set(&mut self, now: Time, item: u32, time: Time) {
        self.remove(item);
        self.advance_range(now);
        let tick = time
            .as_nanos()
            .div_ceil(1 << TICK_BITS)
            .clamp(self.first_tick, self.first_tick + SLOT_COUNT - 1);
        let slot = tick % SLOT_COUNT;
        self.slots.insert(slot as u32, item);
        self.occupancy[slot as usize / 64] |= 1 << (slot % 64);
        self.timer_count += 1;
        self.earliest_tick = Some(
            self.earliest_tick
                .map_or(tick, |earliest| earliest.min(tick)),
        );
    }

    #[inline]
    pub fn remove(&mut self, item: u32) {
        let Some(slot) = self.slots.remove(item) else {
            return;
        };
        self.timer_count -= 1;
        if self.slots.get_first(slot).is_none() {
            self.occupancy[slot as usize / 64] &= !(1 << (slot % 64));
        }
    }

    /// Removes and returns one item whose timer has fired.
    pub fn pop_expired(&mut self, now: Time) -> Option<u32> {
        if now < self.get_next_time() {
            return None;
        }
        self.earliest_tick = self.find_earliest_tick();
        self.advance_range(now);
        let tick = self.earliest_tick.filter(|_| self.get_next_time() <= now)?;
        let item = self
            .slots
            .get_first((tick % SLOT_COUNT) as u32)
            .expect("an occupied slot has an item");
        self.remove(item);
        Some(item)
    }

    /// Returns a time before which no timer fires.
    #[inline]
    pub fn get_next_time(&self) -> Time {
        self.earliest_tick
            .map_or(Time::MAX, |tick| Time::from_nanos(tick << TICK_BITS))
    }

    #[inline]
    fn advance_range(&mut self, now: Time) {
        let earliest = self
            .earliest_tick
            .filter(|_| self.timer_count > 0)
            .unwrap_or(u64::MAX);
        self.first_tick = self
            .first_tick
            .max(earliest.min(now.as_nanos() >> TICK_BITS));
    }

    fn find_earliest_tick(&self) -> Option<u64> {
        if self.timer_count == 0 {
            return None;
        }
        let mut tick = self.first_tick;
        loop {
            let slot = tick % SLOT_COUNT;
            match self.occupancy[slot as usize / 64] >> (slot % 64) {
                0 => tick += 64 - slot % 64,
                bits => return Some(tick + u64::from(bits.trailing_zeros())),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::time::Duration;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Steps include pauses longer than the wheel's range, with or without a call to
        /// `pop_expired`.
        #[test]
        fn every_due_timer_fires(steps in prop::collection::vec((0..8u32, 0..9000u64, 0..14u32, 0..3u8), 1..200)) {
            let mut wheel = TimerWheel::default();
            let mut model = BTreeMap::new();
            let mut now = Time::from_millis(1_000_000);
            for (item, delay_ms, pause_bits, action) in steps {
                now += Duration::from_millis(1 << pause_bits);
                if action == 0 {
                    wheel.remove(item);
                    model.remove(&item);
                    continue;
                }
                let time = now + Duration::from_millis(delay_ms);
                wheel.set(now, item, time);
                model.insert(item, time);
                if action == 1 {
                    continue;
                }
                while let Some(item) = wheel.pop_expired(now) {
                    if model[&item] <= now {
                        model.remove(&item);
                    } else {
                        wheel.set(now, item, model[&item]);
                    }
                }
                prop_assert!(wheel.get_next_time() > now);
                for &time in model.values() {
                    prop_assert!(wheel.get_next_time() <= time + Duration::from_nanos(1 << TICK_BITS));
                }
            }
        }
    }
}
