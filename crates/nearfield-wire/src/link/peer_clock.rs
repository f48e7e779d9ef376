//! Measures how long a neighbour's packet has taken, on hosts that share no clock.
//!
//! A pause or a cut can deliver an Interest long after its call has been answered on another path.
//! Its arrival time does not show that, so it carries a time on the sender's clock.

use std::time::Duration;

use super::confirmation::DRIFT_DIVISOR;
use crate::Time;

/// A neighbour's first probe follows the link's opening by about a round trip. One that arrives later
/// than this has been delayed too.
const MAX_FIRST_SAMPLE_DELAY: Duration = Duration::from_millis(500);

/// A neighbour's clock, as its fastest recent packet has shown it.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    opened_at: Option<Time>,
    /// The least excess of an arrival time over its packet's timestamp, as of `last_arrival`.
    min_offset_ns: Option<i64>,
    /// Until when a probe replaces `min_offset_ns`.
    reset_deadline: Time,
    last_arrival: Time,
}

impl PeerClock {
    /// Without `opened_at`, the first packet counts as prompt whenever it arrives.
    pub fn new(opened_at: Option<Time>) -> Self {
        Self {
            opened_at,
            min_offset_ns: None,
            reset_deadline: Time::ZERO,
            last_arrival: Time::ZERO,
        }
    }

    /// Records a packet with `timestamp_ns` that has arrived at `now`, and returns its age beyond that of
    /// the fastest one.
    #[inline]
    pub fn record_timestamp(&mut self, now: Time, timestamp_ns: u64) -> Duration {
        let compute_offset = |time: Time| time.as_nanos().wrapping_sub(timestamp_ns) as i64;
        let drift_ns =
            now.as_nanos().saturating_sub(self.last_arrival.as_nanos()) / u64::from(DRIFT_DIVISOR);
        let bound_ns = match self.min_offset_ns {
            Some(offset_ns) => offset_ns.saturating_add_unsigned(drift_ns),
            None => compute_offset(
                self.opened_at
                    .map_or(now, |time| time + MAX_FIRST_SAMPLE_DELAY),
            ),
        };
        let offset_ns = compute_offset(now);
        self.last_arrival = now;
        let min_offset_ns = *(self.min_offset_ns).insert(bound_ns.min(offset_ns));
        Duration::from_nanos(offset_ns.abs_diff(min_offset_ns))
    }

    /// Records a packet that was sent at `sent_at_ns`, unlike an Interest, which may have waited upstream.
    pub fn record_probe(&mut self, now: Time, sent_at_ns: u64) {
        if now < std::mem::take(&mut self.reset_deadline) {
            (self.opened_at, self.min_offset_ns) = (None, None);
        }
        self.record_timestamp(now, sent_at_ns);
    }

    /// The neighbour has answered a query, so a probe that follows soon counts as prompt. A clock that
    /// has stopped, or a path that has become longer, then causes no further queries.
    pub fn record_answer(&mut self, now: Time) {
        self.reset_deadline = now + MAX_FIRST_SAMPLE_DELAY;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The neighbour's clock is an hour ahead.
    fn measure_age_ms(clock: &mut PeerClock, sent_ms: u64, arrival_ms: u64) -> u128 {
        let timestamp_ns = Time::from_millis(3_600_000 + sent_ms).as_nanos();
        (clock.record_timestamp(Time::from_millis(arrival_ms), timestamp_ns)).as_millis()
    }

    fn record_probe(clock: &mut PeerClock, sent_ms: u64, arrival_ms: u64) {
        let sent_at_ns = Time::from_millis(3_600_000 + sent_ms).as_nanos();
        clock.record_probe(Time::from_millis(arrival_ms), sent_at_ns);
    }

    #[test]
    fn every_packet_of_a_stalled_link_has_its_own_age() {
        let mut clock = PeerClock::new(Some(Time::ZERO));
        assert_eq!(measure_age_ms(&mut clock, 0, 40), 0);
        assert_eq!(measure_age_ms(&mut clock, 1_000, 10_040), 8_980);
        assert_eq!(measure_age_ms(&mut clock, 9_000, 10_040), 980);
        assert_eq!(measure_age_ms(&mut clock, 11_000, 11_040), 0);
    }

    #[test]
    fn first_packet_has_an_age_if_it_arrives_long_after_the_opening() {
        let mut clock = PeerClock::new(Some(Time::ZERO));
        assert_eq!(measure_age_ms(&mut clock, 0, 10_000), 9_500);
        assert_eq!(measure_age_ms(&mut clock, 0, 10_000), 9_500);
    }

    #[test]
    fn drift_is_no_age_and_a_stopped_clock_is_one_until_the_reset() {
        let mut clock = PeerClock::new(Some(Time::ZERO));
        measure_age_ms(&mut clock, 0, 0);
        assert_eq!(measure_age_ms(&mut clock, 999_000, 1_000_000), 0);
        assert_eq!(measure_age_ms(&mut clock, 999_000, 1_010_000), 9_980);
        clock.record_answer(Time::from_millis(1_010_000));
        record_probe(&mut clock, 999_100, 1_010_100);
        assert_eq!(measure_age_ms(&mut clock, 1_000_000, 1_011_000), 0);
    }

    #[test]
    fn answer_hides_no_delay() {
        let mut clock = PeerClock::new(Some(Time::ZERO));
        measure_age_ms(&mut clock, 0, 0);
        assert_eq!(measure_age_ms(&mut clock, 0, 10_000), 9_980);
        clock.record_answer(Time::from_millis(10_000));
        assert_eq!(measure_age_ms(&mut clock, 0, 10_000), 9_980);
        // A cut delays the next probe.
        record_probe(&mut clock, 10_000, 20_000);
        assert_eq!(measure_age_ms(&mut clock, 10_000, 20_000), 9_960);
    }

    #[test]
    fn extreme_timestamps_do_not_overflow() {
        let mut clock = PeerClock::new(Some(Time::ZERO));
        for timestamp_ns in [u64::MAX, 1 << 63, 0, (1 << 63) + 1] {
            clock.record_timestamp(Time::ZERO, timestamp_ns);
        }
        clock.record_answer(Time::ZERO);
        clock.record_probe(Time::ZERO, (1 << 63) + 1);
        assert!(clock.record_timestamp(Time::ZERO, (1 << 63) + 1).is_zero());
    }
}
