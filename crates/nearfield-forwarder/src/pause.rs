//! Remembers the router's latest pause, during which input has waited for an unknown time.
//!
//! The kernel dates merged segments by the last of them, and HTTP clients send no timestamp.

use std::time::Duration;

use nearfield_wire::Time;
use nearfield_wire::limits::MIN_STALE_DELAY;

use crate::timing::LATE_TIMER_GRACE;

/// For this long, no shorter pause replaces one whose input the router may still be reading.
const RETENTION_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct PauseMonitor {
    last_batch_end: Time,
    next_timer: Option<Time>,
    pause_start: Time,
    pause_end: Time,
}

impl PauseMonitor {
    pub fn record_batch_end(&mut self, now: Time, next_timer: Option<Time>) {
        self.detect_pause(now);
        (self.last_batch_end, self.next_timer) = (now, next_timer.map(|time| time.max(now)));
    }

    /// Returns the earliest time at which input that seems to be from `time` can have arrived.
    #[inline]
    pub fn compute_earliest_arrival(&mut self, now: Time, time: Time) -> Time {
        self.detect_pause(now);
        match self.pause_start < self.pause_end && time < self.pause_end + LATE_TIMER_GRACE {
            true => time.min(self.pause_start),
            false => time,
        }
    }

    #[inline]
    fn detect_pause(&mut self, now: Time) {
        if (self
            .next_timer
            .take_if(|time| now - *time > MIN_STALE_DELAY))
        .is_some()
            && (now - self.last_batch_end > self.pause_end - self.pause_start
                || now - self.pause_end > RETENTION_PERIOD)
        {
            (self.pause_start, self.pause_end) = (self.last_batch_end, now);
        }
    }
}
