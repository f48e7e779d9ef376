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
    last_offset_ns: i64,
    last_arrival: Time,
}

impl PeerClock {
    /// Without `opened_at`, the first packet counts as prompt whenever it arrives.
    pub fn new(opened_at: Option<Time>) -> Self {
        Self {
            opened_at,
            min_offset_ns: None,
            last_offset_ns: 0,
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
        (self.last_offset_ns, self.last_arrival) = (compute_offset(now), now);
        let min_offset_ns = *(self.min_offset_ns).insert(bound_ns.min(self.last_offset_ns));
        Duration::from_nanos(self.last_offset_ns.abs_diff(min_offset_ns))
    }

    /// Takes the latest packet for a prompt one, after the neighbour has answered a later query. A clock
    /// that has stopped, or a path that has become longer, then costs only that round trip.
    pub fn reset_offset(&mut self) {
        self.min_offset_ns = self.min_offset_ns.map(|_| self.last_offset_ns);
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
        clock.reset_offset();
        assert_eq!(measure_age_ms(&mut clock, 1_000_000, 1_011_000), 0);
    }

    #[test]
    fn extreme_timestamps_do_not_overflow() {
        let mut clock = PeerClock::new(Some(Time::ZERO));
        for timestamp_ns in [u64::MAX, 1 << 63, 0, (1 << 63) + 1] {
            clock.record_timestamp(Time::ZERO, timestamp_ns);
        }
        clock.reset_offset();
        assert!(clock.record_timestamp(Time::ZERO, (1 << 63) + 1).is_zero());
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "the delayed copy seems recent")]
        fn confirmation_hides_no_delay() {
            let mut clock = PeerClock::new(Some(Time::ZERO));
            measure_age_ms(&mut clock, 0, 0);
            assert_eq!(measure_age_ms(&mut clock, 0, 10_000), 9_980);
            clock.reset_offset();
            let age_ms = measure_age_ms(&mut clock, 0, 10_000);
            assert_eq!(age_ms, 9_980, "the delayed copy seems recent");
        }
    }
}
