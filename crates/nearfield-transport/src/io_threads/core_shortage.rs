//! Detects that the host has too few cores for its threads. See `journal/core-shortage.md`.
//!
//! Each wake-up then preempts another thread or waits for one. So the protocol thread pauses before it
//! waits for input, and handles more of it at once.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// The pause grows to its maximum over these shares of the time in which the thread waits for a core.
const WAIT_SHARES: Range<f32> = 0.25..0.5;
const MAX_WAKEUP_INTERVAL: Duration = Duration::from_millis(4);
/// The wait's share is an average over about this time.
const AVERAGING_PERIOD: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct CoreShortage {
    /// The thread's scheduler statistics. Without them there is never a shortage.
    statistics_file: Option<File>,
    total_wait_time: Duration,
    wait_share: f32,
}

impl CoreShortage {
    pub fn for_current_thread() -> Self {
        let mut shortage = Self {
            statistics_file: File::open("/proc/thread-self/schedstat").ok(),
            ..Self::default()
        };
        shortage.total_wait_time = shortage.read_wait_time().unwrap_or_default();
        shortage
    }

    /// Returns the thread's total time in a run queue.
    fn read_wait_time(&self) -> Option<Duration> {
        let mut bytes = [0; 64];
        let length = self.statistics_file.as_ref()?.read_at(&mut bytes, 0).ok()?;
        let nanos = str::from_utf8(&bytes[..length]).ok()?.split(' ').nth(1)?;
        nanos.parse().ok().map(Duration::from_nanos)
    }

    /// `elapsed` is the time since the last call.
    pub fn sample_wait(&mut self, elapsed: Duration) {
        if let Some(total_wait_time) = self.read_wait_time() {
            let previous_time = std::mem::replace(&mut self.total_wait_time, total_wait_time);
            self.record_wait(total_wait_time.saturating_sub(previous_time), elapsed);
        }
    }

    fn record_wait(&mut self, wait_time: Duration, elapsed: Duration) {
        let weight = elapsed.div_duration_f32(AVERAGING_PERIOD).min(1.0);
        self.wait_share += weight * (wait_time.div_duration_f32(elapsed) - self.wait_share);
    }

    pub fn is_active(&self) -> bool {
        self.wait_share > WAIT_SHARES.start
    }

    /// Returns the least time between two wake-ups of the thread.
    pub fn compute_wakeup_interval(&self) -> Duration {
        let fraction =
            (self.wait_share - WAIT_SHARES.start) / (WAIT_SHARES.end - WAIT_SHARES.start);
        MAX_WAKEUP_INTERVAL.mul_f64(fraction.clamp(0.0, 1.0).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);

    #[test]
    fn only_a_sustained_wait_is_a_shortage_and_an_idle_period_ends_it() {
        let mut shortage = CoreShortage::default();
        shortage.record_wait(SAMPLE_INTERVAL, SAMPLE_INTERVAL);
        assert!(!shortage.is_active());
        assert_eq!(shortage.compute_wakeup_interval(), Duration::ZERO);

        (0..20).for_each(|_| shortage.record_wait(SAMPLE_INTERVAL * 3 / 4, SAMPLE_INTERVAL));
        assert!(shortage.is_active());
        assert_eq!(shortage.compute_wakeup_interval(), MAX_WAKEUP_INTERVAL);

        shortage.record_wait(SAMPLE_INTERVAL, 10 * AVERAGING_PERIOD);
        assert_eq!(shortage.compute_wakeup_interval(), Duration::ZERO);
    }

    #[test]
    fn wait_time_is_the_second_field_of_the_statistics() -> anyhow::Result<()> {
        let file = tempfile::tempfile()?;
        file.write_all_at(b"900000000 4000000 17\n", 0)?;
        let shortage = CoreShortage {
            statistics_file: Some(file),
            ..CoreShortage::default()
        };
        assert_eq!(shortage.read_wait_time(), Some(Duration::from_millis(4)));
        Ok(())
    }
}
