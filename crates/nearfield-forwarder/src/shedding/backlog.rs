//! Limits an edge router's new work while links or event loops cannot keep up with it.
//!
//! A compute node's scheduler bounds the work that it has read, but sees no backlog in sockets. The
//! signal is a request's *transit time*: its latency less all its stages on the compute node. A slow
//! disk, worker or upload therefore starts no limit. See `journal/transit-time-window.md`.

use std::time::Duration;

use nearfield_wire::Time;

use crate::table::adaptive_limit::AdaptiveLimit;

/// The queueing delay that the limit maintains.
pub const TARGET_DELAY: Duration = Duration::from_millis(100);
/// The limit begins at a delay of an eighth of a request's timeout, or at this.
const MAX_TOLERATED_DELAY: Duration = Duration::from_secs(1);
/// The limit begins only after late samples for this long.
const MIN_LATE_PERIOD: Duration = Duration::from_millis(250);
/// A request that arrives this long after a late period's start begins another, so that an earlier
/// peak hides no overload.
const MAX_LATE_PERIOD: Duration = Duration::from_secs(1);
/// The fraction by which one round trip without any delay raises the limit, and one with twice the
/// target delay lowers it.
const GAIN: f32 = 0.5;
/// A claim and a store cross the congested event loops too, at most this many times as often as the
/// request itself. The rest of their time is the disks'.
const MAX_REPLICATION_RATIO: u32 = 3;
/// A transit time that the lowest limit has not reduced in this time is the path's own.
const DRAIN_DURATION: Duration = Duration::from_secs(2);
/// The baseline is not raised above this, since other routers' backlogs could raise it for ever.
const MAX_RAISED_BASELINE: Duration = Duration::from_millis(500);

/// One request's passage through the links and event loops.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub arrived_at: Time,
    pub transit_time: Duration,
    /// The time in the claim and the store.
    pub replication_time: Duration,
    pub timeout: Duration,
    pub weight: u32,
}

#[derive(Debug, Default)]
pub struct Backlog {
    pub limit: AdaptiveLimit,
    /// The transit time without a backlog.
    baseline: Option<Duration>,
    /// Since when the limit has been at its minimum, and the transit time then.
    drain_start: Option<(Time, Duration)>,
    late_period: Option<LatePeriod>,
}

/// A period in which every sample has exceeded the target delay.
#[derive(Debug)]
struct LatePeriod {
    start: Time,
    first_delay: Duration,
    /// The highest delay, and when its request arrived.
    peak: (Duration, Time),
}

impl Backlog {
    #[inline]
    pub fn record_result(&mut self, now: Time, sample: Sample) {
        let mut baseline = self.baseline.unwrap_or(Duration::MAX);
        if self.has_drain_failed(now, sample.transit_time) {
            baseline = baseline.max(MAX_RAISED_BASELINE);
        }
        let baseline = *self.baseline.insert(baseline.min(sample.transit_time));
        self.record_delay(now, sample, sample.transit_time - baseline);
    }

    /// Records a lower bound of the transit time of a request that is still pending.
    #[inline]
    pub fn record_wait(&mut self, now: Time, sample: Sample) {
        if sample.transit_time > TARGET_DELAY {
            self.record_delay(now, sample, sample.transit_time);
        }
    }

    #[inline]
    fn record_delay(&mut self, now: Time, sample: Sample, delay: Duration) {
        if self.limit.is_active(now) {
            let delay = delay + sample.replication_time.min(MAX_REPLICATION_RATIO * delay);
            let error = (1.0 - delay.div_duration_f32(TARGET_DELAY)).max(-1.0);
            self.limit.adjust_value(now, GAIN * error, sample.weight);
            self.late_period = None;
        } else if delay <= TARGET_DELAY {
            self.late_period = None;
        } else if self.confirm_overload(now, sample, delay) {
            self.limit.activate(now, 0.5);
        }
    }

    #[inline]
    fn has_drain_failed(&mut self, now: Time, transit_time: Duration) -> bool {
        if !self.limit.is_at_minimum(now) {
            self.drain_start = None;
            return false;
        }
        self.drain_start.get_or_insert((now, transit_time));
        (self
            .drain_start
            .take_if(|(start, _)| now >= *start + DRAIN_DURATION))
        .is_some_and(|(_, first_time)| transit_time > first_time * 3 / 4)
    }

    /// A stall delays the first request that meets it most, and a slow path all alike. In an
    /// overload, later requests wait ever longer.
    fn confirm_overload(&mut self, now: Time, sample: Sample, delay: Duration) -> bool {
        let peak = (delay, sample.arrived_at);
        let period = self.late_period.as_mut();
        let Some(period) = period.filter(|old| sample.arrived_at < old.start + MAX_LATE_PERIOD)
        else {
            self.late_period = Some(LatePeriod {
                start: now,
                first_delay: delay,
                peak,
            });
            return false;
        };
        let is_growing = delay >= period.peak.0 && sample.arrived_at > period.peak.1;
        period.peak = period.peak.max(peak);
        is_growing
            && delay >= period.first_delay + TARGET_DELAY
            && now >= period.start + MIN_LATE_PERIOD
            && delay >= MAX_TOLERATED_DELAY.min(sample.timeout / 8)
    }
}
