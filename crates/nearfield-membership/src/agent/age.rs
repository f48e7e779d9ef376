//! What a compute node knows of the [age counter](AgeCounter).

use std::time::Duration;

use nearfield_wire::Time;
use nearfield_wire::limits::MAX_CLOCK_RATIO;

use crate::rules::Rule;
use crate::{AgeCounter, AgeReport};

/// While no reading arrives, a node stores its own estimate this often.
const ESTIMATE_INTERVAL_SECONDS: u64 = 2;

/// A lower and an upper bound on the age counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AgeBounds {
    /// Only this value expires outcomes.
    pub committed: AgeCounter,
    /// A local time at which no leader's clock had passed `reading`.
    read_at: Time,
    reading: Duration,
}

impl AgeBounds {
    pub fn new(committed: AgeCounter, read_at: Time, reading: Duration) -> Self {
        Self {
            committed,
            read_at,
            reading,
        }
    }

    /// Returns the highest value that the counter can have at `now`. Outcomes are dated by it.
    pub fn compute_max_seconds(&self, now: Time) -> u64 {
        if !Rule::ExtrapolateAge.is_enforced() {
            return self.committed.seconds;
        }
        let reading = (self.reading).saturating_add((now - self.read_at).mul_f64(MAX_CLOCK_RATIO));
        reading.as_secs().max(self.committed.reading_seconds)
    }
}

#[derive(Clone, Debug)]
pub(super) struct AgeTracker {
    started_at: Time,
    /// With the time at which its committed value arrived.
    bounds: Option<(AgeBounds, Time)>,
    /// The last value that the node has reported as synced.
    pub synced: Option<AgeCounter>,
}

impl AgeTracker {
    pub fn new(now: Time) -> Self {
        Self {
            started_at: now,
            bounds: None,
            synced: None,
        }
    }

    fn get_bounds(&self) -> Option<AgeBounds> {
        self.bounds.map(|(bounds, _)| bounds)
    }

    /// Returns the bounds with the reading of [`Self::create_report`], for the disk. A power loss would
    /// otherwise take the counter back to the start of a controller outage, behind the outcomes' dates.
    pub fn estimate_bounds(&self, now: Time) -> Option<AgeBounds> {
        let (mut bounds, received_at) = self.bounds?;
        let seconds = compute_min_seconds(now - received_at);
        let reading = &mut bounds.committed.reading_seconds;
        *reading = reading.saturating_add(seconds - seconds % ESTIMATE_INTERVAL_SECONDS);
        Some(bounds)
    }

    /// Records a value whose epoch is that of the node's map.
    pub fn record_commit(&mut self, now: Time, committed: AgeCounter) {
        let bounds = match self.get_bounds() {
            // The first map has this process's registration, so it was planned after the start.
            None => {
                let reading = Duration::from_secs(committed.reading_seconds.saturating_add(1));
                AgeBounds::new(committed, self.started_at, reading)
            }
            Some(bounds) if bounds.committed.epoch == committed.epoch => {
                let committed = bounds.committed.merge_values(committed);
                if committed == bounds.committed {
                    return;
                }
                AgeBounds {
                    committed,
                    ..bounds
                }
            }
            Some(bounds) => AgeBounds {
                committed,
                ..bounds
            },
        };
        self.bounds = Some((bounds, now));
    }

    /// Records the leader's `reading` in reply to the heartbeat that was sent at `sent_at`.
    pub fn record_reading(&mut self, sent_at: Time, reading: Duration) {
        if let Some((bounds, _)) = &mut self.bounds
            && bounds.read_at <= sent_at
        {
            *bounds = AgeBounds::new(bounds.committed, sent_at, reading);
        }
    }

    /// Returns a reading that the clock of the epoch's leader has reached by `now`, or would have.
    pub fn create_report(&self, now: Time) -> Option<AgeReport> {
        let (AgeBounds { committed, .. }, received_at) = self.bounds?;
        let seconds = compute_min_seconds(now - received_at);
        Some(AgeReport::Counter(AgeCounter {
            reading_seconds: committed.reading_seconds.saturating_add(seconds),
            ..committed
        }))
    }
}

/// Returns the seconds that any leader's clock has counted while this node's has counted `elapsed`.
fn compute_min_seconds(elapsed: Duration) -> u64 {
    elapsed.div_f64(MAX_CLOCK_RATIO).as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BranchId, ClusterId, MapPosition};

    fn create_counter(seconds: u64) -> AgeCounter {
        let epoch = MapPosition {
            cluster_id: ClusterId(1),
            version: 1,
            branch: BranchId(1),
        };
        AgeCounter {
            epoch,
            seconds,
            doubtful_seconds: 0,
            reading_seconds: seconds,
        }
    }

    #[test]
    fn upper_bound_counts_from_the_heartbeat_and_covers_a_faster_leader() {
        let to_time = |seconds| Time::ZERO + Duration::from_secs(seconds);
        let mut tracker = AgeTracker::new(to_time(0));
        tracker.record_commit(to_time(20), create_counter(500));
        let compute_max_seconds = |tracker: &AgeTracker| {
            (tracker.get_bounds().unwrap()).compute_max_seconds(to_time(1000))
        };
        assert_eq!(compute_max_seconds(&tracker), 501 + 1100);
        tracker.record_reading(to_time(100), Duration::from_secs(580));
        assert_eq!(compute_max_seconds(&tracker), 580 + 990);
    }

    #[test]
    fn report_covers_a_slower_leader() {
        let mut tracker = AgeTracker::new(Time::ZERO);
        tracker.record_commit(Time::ZERO, create_counter(500));
        let report = tracker.create_report(Time::ZERO + Duration::from_secs(1101));
        let expected = AgeCounter {
            reading_seconds: 1500,
            ..create_counter(500)
        };
        assert_eq!(report, Some(AgeReport::Counter(expected)));
    }
}
