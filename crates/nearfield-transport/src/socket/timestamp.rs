//! Converts the kernel's receive timestamps, which are on the wall clock, to monotonic time.

use std::mem::replace;
use std::time::SystemTime;

use nearfield_wire::Time;

use crate::read_clock;

/// Both clocks at one instant.
#[derive(Clone, Copy)]
pub(super) struct ClockSample {
    wall_time: SystemTime,
    pub(super) time: Time,
}

impl ClockSample {
    pub(super) fn read_clocks() -> Self {
        // In this order, a pause between the reads can only make a timestamp seem later.
        let wall_time = SystemTime::now();
        let time = read_clock();
        Self { wall_time, time }
    }

    fn convert_timestamp(self, timestamp: SystemTime) -> Time {
        match timestamp.duration_since(self.wall_time) {
            Ok(elapsed) => self.time + elapsed,
            Err(error) => self.time - error.duration(),
        }
    }
}

/// Converts one socket's timestamps. When in doubt it returns the later time, so no deadline ends early.
pub(super) struct TimestampConverter {
    last_read: ClockSample,
    last_timestamp: SystemTime,
}

impl TimestampConverter {
    /// `start` precedes the socket's input.
    pub(super) fn new(start: ClockSample) -> Self {
        Self {
            last_read: start,
            last_timestamp: start.wall_time,
        }
    }

    /// Returns the arrival time of input that is read at `now`.
    pub(super) fn compute_arrival(&mut self, now: ClockSample, timestamp: SystemTime) -> Time {
        let last_read = replace(&mut self.last_read, now);
        // The wall clock has stepped back, and may have stepped forward again since the arrival.
        if timestamp < replace(&mut self.last_timestamp, timestamp) {
            return now.time;
        }
        // After a step, `timestamp` may be from either side of it.
        let arrival = now.convert_timestamp(timestamp);
        (arrival.max(last_read.convert_timestamp(timestamp))).min(now.time)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn create_sample(time_s: u64, offset_s: u64) -> ClockSample {
        ClockSample {
            wall_time: SystemTime::UNIX_EPOCH + Duration::from_secs(time_s + offset_s),
            time: Time::ZERO + Duration::from_secs(time_s),
        }
    }

    #[test]
    fn a_wall_clock_step_never_makes_an_arrival_earlier() {
        // The previous read is at 100 s with an offset of 1,000 s, the arrival at 105 s, and its read at 107 s.
        for (arrival_offset_s, read_offset_s, expected_s) in [
            (1000, 1000, 105),
            (1000, 1030, 105),
            (1030, 1030, 107),
            (1000, 970, 107),
            (970, 970, 107),
            (970, 1000, 107),
        ] {
            let timestamp = create_sample(105, arrival_offset_s).wall_time;
            let arrival = TimestampConverter::new(create_sample(100, 1000))
                .compute_arrival(create_sample(107, read_offset_s), timestamp);
            assert_eq!(arrival, Time::ZERO + Duration::from_secs(expected_s));
        }
    }

    mod known_issues {
        use super::*;

        #[test]
        #[should_panic(expected = "the arrival time is too early")]
        fn steps_back_and_forward_do_not_age_input_on_an_idle_socket() {
            let timestamp = create_sample(200, 970).wall_time;
            let now = create_sample(200, 1000);
            let arrival =
                TimestampConverter::new(create_sample(100, 1000)).compute_arrival(now, timestamp);
            assert_eq!(arrival, now.time, "the arrival time is too early");
        }
    }
}
