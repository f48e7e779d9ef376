//! Detects frames that are slow to arrive.

use nearfield_wire::Time;
use nearfield_wire::limits::SLOW_FRAME_INTERVAL;

/// Decides when one face's input causes [`Endpoint::handle_slow_frame`](nearfield_wire::Endpoint::handle_slow_frame).
#[derive(Default)]
pub(super) struct SlowFrameDetector {
    /// When the incomplete frame began to arrive, or was last reported.
    interval_start: Option<Time>,
}

impl SlowFrameDetector {
    /// Records input that arrived at `arrival`, and returns whether to report it. `has_ended_frame` is
    /// whether it completed any frame, and `is_inside_frame` whether it left one incomplete.
    pub fn record_input(
        &mut self,
        arrival: Time,
        has_ended_frame: bool,
        is_inside_frame: bool,
    ) -> bool {
        let is_slow =
            (self.interval_start).is_some_and(|start| start + SLOW_FRAME_INTERVAL <= arrival);
        let start = (self.interval_start).filter(|_| !is_slow && !has_ended_frame);
        self.interval_start = is_inside_frame.then(|| start.unwrap_or(arrival));
        is_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times of the reports for input that arrives every 30 ms.
    fn list_reports(has_ended_frame: bool, is_inside_frame: bool) -> Vec<u64> {
        let mut detector = SlowFrameDetector::default();
        let is_reported = |&millis: &u64| {
            detector.record_input(Time::from_millis(millis), has_ended_frame, is_inside_frame)
        };
        (0..200).step_by(30).filter(is_reported).collect()
    }

    #[test]
    fn only_a_frame_that_outlasts_the_interval_is_reported() {
        assert_eq!(list_reports(false, true), [60, 120, 180]);
        assert!(list_reports(true, true).is_empty());
        assert!(list_reports(true, false).is_empty());
    }
}
