//! Detects that lookups queue behind saturated event loops.
//!
//! Slots bound a node's claims, but a request without a slot still costs a lookup on three nodes.
//! Unchecked, those lookups delay the claims past every deadline. See
//! `journal/event-loop-overload.md`.

use std::time::Duration;

use nearfield_wire::Time;

/// A lookup that takes longer is late.
const MAX_LOOKUP_DELAY: Duration = Duration::from_millis(100);
/// A series of late lookups ends after this long without an answer.
const SERIES_TIMEOUT: Duration = Duration::from_millis(500);
/// With fewer jobs, late lookups are due to a slow network or replica, and refusing would not help.
const MIN_JOB_COUNT: usize = 1024;

#[derive(Debug, Default)]
pub(crate) struct OverloadDetector {
    /// When the first and the last lookup of the current series of late ones were answered.
    late_series: Option<(Time, Time)>,
}

impl OverloadDetector {
    /// Records a lookup that a quorum has answered. One that fails shows an outage, not a backlog.
    pub fn record_lookup(&mut self, now: Time, started_at: Time) {
        let series_start = self.get_late_series(now).map_or(now, |(first, _)| first);
        self.late_series = (now - started_at > MAX_LOOKUP_DELAY).then_some((series_start, now));
    }

    /// A short series of late lookups shows only the end of a pause or a burst.
    pub fn is_overloaded(&self, now: Time, job_count: usize) -> bool {
        job_count >= MIN_JOB_COUNT
            && self
                .get_late_series(now)
                .is_some_and(|(first, last)| last - first >= MAX_LOOKUP_DELAY)
    }

    fn get_late_series(&self, now: Time) -> Option<(Time, Time)> {
        self.late_series
            .filter(|&(_, last)| now - last <= SERIES_TIMEOUT)
    }
}
