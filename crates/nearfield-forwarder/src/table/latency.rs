//! Detects a next hop whose results keep arriving later than those of the others.
//!
//! Identities are spread by hash, so equal next hops have equal latency distributions, whatever the
//! functions do. The comparison needs no message. See `journal/slow-next-hops.md`.

use std::time::Duration;

use nearfield_wire::Time;

/// A result is late if it takes a quarter longer than its function's 90th percentile, and this much.
const MIN_EXCESS_LATENCY: Duration = Duration::from_millis(5);
/// The percentile takes one sample per interval, so that a slow next hop is detected before its
/// results have raised it.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// A sample below the estimate lowers it by one part in a divisor, which grows through this range.
const STEP_DIVISORS: std::ops::Range<u32> = 8..512;

/// A timely result lowers the score by 1, so it rises while over one result in six is late.
const LATE_RESULT_SCORE: u32 = 5;
const SLOW_SCORE: u32 = 8 * LATE_RESULT_SCORE;
/// A shorter run of late results shows only a pause or a burst.
const MIN_LATE_PERIOD: Duration = Duration::from_millis(250);
/// A slow next hop is avoided for this long, and twice as long each time that it is still slow.
const MIN_AVOIDANCE: Duration = Duration::from_secs(1);
const MAX_AVOIDANCE: Duration = Duration::from_secs(16);

/// A running estimate of the 90th percentile of one function's latency.
#[derive(Debug, Default)]
pub struct LatencyPercentile {
    estimate: Duration,
    sample_count: u32,
    next_sample_time: Time,
}

impl LatencyPercentile {
    /// Returns whether a result that took `latency` is late.
    #[inline]
    pub fn record_latency(&mut self, now: Time, latency: Duration) -> bool {
        if self.next_sample_time <= now {
            self.next_sample_time = now + SAMPLE_INTERVAL;
            let divisor = STEP_DIVISORS.start + self.sample_count;
            let step = self.estimate / divisor + Duration::from_micros(1);
            self.estimate = match self.sample_count {
                0 => latency,
                _ if latency > self.estimate => self.estimate + 9 * step,
                _ => self.estimate.saturating_sub(step),
            };
            self.sample_count += u32::from(divisor < STEP_DIVISORS.end);
        }
        latency > self.estimate + MIN_EXCESS_LATENCY.max(self.estimate / 4)
    }
}

/// The recent late results of one next hop.
#[derive(Debug, Default)]
pub struct SlownessDetector {
    score: u32,
    /// When `score` was last zero.
    late_since: Time,
    slow_until: Time,
    avoidance: Duration,
}

impl SlownessDetector {
    #[inline]
    pub fn is_slow(&self, now: Time) -> bool {
        now < self.slow_until
    }

    pub fn is_timely(&self, now: Time) -> bool {
        self.score < SLOW_SCORE / 2 && !self.is_slow(now)
    }

    /// Returns whether late results have persisted.
    #[inline]
    pub fn record_result(&mut self, now: Time, is_late: bool) -> bool {
        if !is_late || self.is_slow(now) {
            self.score = self.score.saturating_sub(1);
            return false;
        }
        if self.score == 0 {
            self.late_since = now;
        }
        self.score = SLOW_SCORE.min(self.score + LATE_RESULT_SCORE);
        self.score == SLOW_SCORE && self.late_since + MIN_LATE_PERIOD <= now
    }

    pub fn mark_slow(&mut self, now: Time) {
        let is_still_slow = now < self.slow_until + self.avoidance;
        self.avoidance = match is_still_slow {
            true => MAX_AVOIDANCE.min(2 * self.avoidance),
            false => MIN_AVOIDANCE,
        };
        (self.slow_until, self.score) = (now + self.avoidance, 0);
    }
}
