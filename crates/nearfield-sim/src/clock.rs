//! A host's monotonic clock. No state machine reads a wall clock.

use std::time::Duration;

use nearfield_wire::Time;
use rand::Rng;

use crate::timeline::Timeline;

const MILLION: u128 = 1_000_000;
/// The largest rate correction that NTP applies.
const MAX_DRIFT_PPM: u128 = 500;

/// `CLOCK_BOOTTIME`, which drifts and restarts at each boot.
pub struct Clock {
    /// A simulated time, and this clock's reading at that time.
    origin: (Time, Time),
    rate_ppm: u128,
}

impl Clock {
    /// Devices read simulated time, because their deadlines are checked against it.
    pub const EXACT: Self = Self {
        origin: (Time::ZERO, Time::ZERO),
        rate_ppm: MILLION,
    };

    pub fn generate_random(timeline: &mut Timeline) -> Self {
        Self {
            origin: (
                timeline.now,
                Time::ZERO + timeline.draw_duration(1.0..=5_000.0),
            ),
            rate_ppm: timeline
                .rng
                .random_range(MILLION - MAX_DRIFT_PPM..=MILLION + MAX_DRIFT_PPM),
        }
    }

    pub fn to_local_time(&self, time: Time) -> Time {
        self.origin.1
            + Duration::from_nanos_u128((time - self.origin.0).as_nanos() * self.rate_ppm / MILLION)
    }

    /// Returns the first simulated time at which the clock reads at least `local_time`.
    pub fn to_simulated_time(&self, local_time: Time) -> Time {
        let elapsed = ((local_time - self.origin.1).as_nanos() * MILLION).div_ceil(self.rate_ppm);
        self.origin.0 + Duration::from_nanos_u128(elapsed)
    }
}
