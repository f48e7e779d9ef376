//! Detects that the event loop has a standing backlog.

use std::time::Duration;

use nearfield_wire::Time;
use nix::sys::resource::{UsageWho, getrusage};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);
/// A shorter busy period shows only a burst, or that larger batches are catching up with the load.
const MIN_BUSY_PERIOD: Duration = Duration::from_millis(250);

/// A thread that has not slept between two samples has had input waiting all that time. Unlike its
/// CPU share, that also holds when it competes with other processes for a core.
#[derive(Default)]
pub(crate) struct SaturationMonitor {
    sampled_at: Time,
    slept_at: Time,
    sleep_count: i64,
}

impl SaturationMonitor {
    /// Returns whether the calling thread is saturated, if a new sample is due.
    #[inline]
    pub fn poll_sample(&mut self, now: Time) -> Option<bool> {
        if now < self.sampled_at + SAMPLE_INTERVAL {
            return None;
        }
        self.sampled_at = now;
        let sleep_count = getrusage(UsageWho::RUSAGE_THREAD)
            .ok()?
            .voluntary_context_switches();
        if std::mem::replace(&mut self.sleep_count, sleep_count) != sleep_count {
            self.slept_at = now;
        }
        Some(now - self.slept_at >= MIN_BUSY_PERIOD)
    }
}
