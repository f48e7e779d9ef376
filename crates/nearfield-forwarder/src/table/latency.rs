//! Detects a next hop whose results keep arriving later than those of the others.
//!
//! Identities are spread by hash, so equal next hops have equal latency distributions, whatever the
//! functions do. The comparison needs no message. See `journal/slow-next-hops.md`.

use std::time::Duration;

use nearfield_wire::Time;

use super::next_hop::HopIndex;

/// A result is late if it exceeds the usual 90th percentile by a quarter, and by this much.
const MIN_EXCESS_LATENCY_US: u32 = 5_000;
const RESULTS_PER_MEDIAN: u64 = 32;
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
/// An edge router's link to a compute node needs this long to carry enough results for a verdict.
const MIN_RECOVERY_PERIOD: Duration = Duration::from_secs(4);

/// A running estimate of the 90th percentile of a latency.
#[derive(Clone, Copy, Debug, Default)]
struct Percentile {
    estimate_us: u32,
    sample_count: u32,
}

impl Percentile {
    #[inline]
    fn add_sample(&mut self, latency_us: u32) {
        let divisor = STEP_DIVISORS.start + self.sample_count;
        let step_us = self.estimate_us / divisor + 1;
        self.estimate_us = match self.sample_count {
            0 => latency_us,
            _ if latency_us > self.estimate_us => {
                self.estimate_us.saturating_add(step_us.saturating_mul(9))
            }
            _ => self.estimate_us.saturating_sub(step_us),
        };
        self.sample_count += u32::from(divisor < STEP_DIVISORS.end);
    }
}

/// The latency of one function through each next hop.
#[derive(Debug, Default)]
pub struct RouteLatency {
    /// By hop index.
    percentiles: Vec<Percentile>,
    /// The lower median of `percentiles`, which slow next hops do not raise.
    usual_us: u32,
    result_count: u64,
}

impl RouteLatency {
    /// Returns whether a result that took `latency` is late.
    #[inline]
    pub fn record_result(&mut self, hop: HopIndex, latency: Duration) -> bool {
        let (index, latency_us) = (
            hop.0 as usize,
            latency.as_micros().try_into().unwrap_or(u32::MAX),
        );
        if self.percentiles.len() <= index {
            self.percentiles.resize(index + 1, Percentile::default());
        }
        self.percentiles[index].add_sample(latency_us);
        if self.result_count.is_multiple_of(RESULTS_PER_MEDIAN) {
            let sampled = self
                .percentiles
                .iter()
                .filter(|percentile| percentile.sample_count > 0);
            let mut estimates: Vec<_> = sampled.map(|percentile| percentile.estimate_us).collect();
            let median_index = (estimates.len() - 1) / 2;
            self.usual_us = *estimates.select_nth_unstable(median_index).1;
        }
        self.result_count += 1;
        latency_us.saturating_sub(self.usual_us) > MIN_EXCESS_LATENCY_US.max(self.usual_us / 4)
    }

    pub fn remove_hop(&mut self, hop: HopIndex) {
        self.percentiles.get_mut(hop.0 as usize).map(std::mem::take);
    }
}

/// The recent late results of one next hop.
#[derive(Debug, Default)]
pub struct SlownessDetector {
    score: u32,
    /// When `score` was last zero, or the last avoidance ended.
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
        if self.is_slow(now) {
            return false;
        }
        if !is_late {
            self.score = self.score.saturating_sub(1);
            return false;
        }
        if self.score == 0 {
            self.late_since = now;
        }
        self.score = SLOW_SCORE.min(self.score + LATE_RESULT_SCORE);
        self.score == SLOW_SCORE && self.late_since + MIN_LATE_PERIOD <= now
    }

    pub fn avoid_until(&mut self, time: Time) {
        self.slow_until = self.slow_until.max(time);
    }

    pub fn mark_slow(&mut self, now: Time) {
        let is_still_slow = now < self.slow_until + self.avoidance.max(MIN_RECOVERY_PERIOD);
        self.avoidance = match is_still_slow {
            true => (2 * self.avoidance).clamp(MIN_AVOIDANCE, MAX_AVOIDANCE),
            false => MIN_AVOIDANCE,
        };
        self.slow_until = now + self.avoidance;
        // Until its next results show otherwise, it is no alternative to another late next hop.
        (self.score, self.late_since) = (SLOW_SCORE / 2, self.slow_until);
    }
}
