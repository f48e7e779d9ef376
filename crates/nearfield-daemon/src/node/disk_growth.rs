//! Extrapolates the store's growth to the time at which its disk is full.

use std::collections::VecDeque;
use std::time::Duration;

use nearfield_store::DiskUsage;
use nearfield_wire::Time;

/// Long enough to average out compactions.
const WINDOW: Duration = Duration::from_secs(6 * 3600);

/// The store's size at each sampling time within [`WINDOW`], oldest first.
#[derive(Default)]
pub(crate) struct DiskGrowth(VecDeque<(Time, u64)>);

impl DiskGrowth {
    pub fn record_size(&mut self, now: Time, used_bytes: u64) {
        self.0.retain(|(time, _)| now - *time < WINDOW);
        self.0.push_back((now, used_bytes));
    }

    /// Returns `None` unless the store has grown within the window.
    pub fn predict_seconds_left(&self, usage: DiskUsage) -> Option<u64> {
        let ((start, initial_bytes), (end, final_bytes)) = (self.0.front()?, self.0.back()?);
        let growth = final_bytes
            .checked_sub(*initial_bytes)
            .filter(|bytes| *bytes > 0)?;
        Some(((*end - *start).as_secs_f64() * usage.free_bytes as f64 / growth as f64) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_forecast_follows_the_growth_within_the_window() {
        let mut growth = DiskGrowth::default();
        let usage = DiskUsage {
            used_bytes: 0,
            free_bytes: 24_000,
            table_bytes: 0,
        };
        let get_time = |hour: u64| Time::from_millis(hour * 3_600_000);
        (0..10).for_each(|hour| growth.record_size(get_time(hour), hour * 1000));
        assert_eq!(growth.predict_seconds_left(usage), Some(24 * 3600));
        (10..20).for_each(|hour| growth.record_size(get_time(hour), 9000));
        assert_eq!(growth.predict_seconds_left(usage), None);
    }

    mod known_issues {
        use super::*;

        /// The forecast extrapolates the copy that has filled a replaced disk.
        #[test]
        #[should_panic(expected = "the idle store is forecast to fill its disk")]
        fn a_finished_repair_causes_no_forecast() {
            let mut growth = DiskGrowth::default();
            let usage = DiskUsage {
                used_bytes: 2 << 30,
                free_bytes: 50 << 30,
                table_bytes: 0,
            };
            growth.record_size(Time::ZERO, 0);
            for minute in 1..=30 {
                growth.record_size(Time::from_millis(minute * 60_000), usage.used_bytes);
            }
            assert_eq!(
                growth.predict_seconds_left(usage),
                None,
                "the idle store is forecast to fill its disk"
            );
        }
    }
}
