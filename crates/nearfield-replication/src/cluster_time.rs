//! The cluster time: the median of the machines' wall clocks, which no single one of them can move.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::config::split_address;
use serde::{Deserialize, Serialize};

use crate::limits::EXPIRY_MARGIN;

/// Bounds on a time since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeBounds {
    pub earliest: Duration,
    pub latest: Duration,
}

impl TimeBounds {
    /// Bounds a clock on arrival of its reading `unix_time`, which was requested `round_trip` ago.
    pub fn from_reading(unix_time: Duration, round_trip: Duration) -> Self {
        Self {
            earliest: unix_time,
            latest: unix_time.saturating_add(round_trip),
        }
    }

    pub fn advance_by(self, elapsed: Duration) -> Self {
        Self {
            earliest: self.earliest.saturating_add(elapsed),
            latest: self.latest.saturating_add(elapsed),
        }
    }

    /// Returns whether the bounds differ by no more than correct clocks may.
    pub fn is_precise(self) -> bool {
        self.latest.saturating_sub(self.earliest) <= EXPIRY_MARGIN
    }

    /// Of an even number of `clocks`, the result includes both in the middle.
    fn compute_median(mut clocks: Vec<Self>) -> Option<Self> {
        let (lower_index, upper_index) = (clocks.len().checked_sub(1)? / 2, clocks.len() / 2);
        clocks.sort_unstable_by_key(|clock| clock.earliest);
        let earliest = clocks[lower_index].earliest;
        clocks.sort_unstable_by_key(|clock| clock.latest);
        let latest = clocks[upper_index].latest;
        Some(Self { earliest, latest })
    }
}

/// The wall clocks of some nodes at one instant. Nodes on one host share a clock, and so one vote.
pub struct ClockReadings<'a> {
    /// The reader's own wall clock. It votes only if it is added.
    local_time: Duration,
    hosts: BTreeMap<&'a str, Vec<TimeBounds>>,
}

impl<'a> ClockReadings<'a> {
    pub fn new(local_time: Duration) -> Self {
        Self {
            local_time,
            hosts: BTreeMap::new(),
        }
    }

    /// Adds the node at `address`, with its `clock` if that is known.
    pub fn add_node(&mut self, address: &'a str, clock: Option<TimeBounds>) {
        let host = split_address(address).map_or(address, |(host, _)| host);
        // Where clocks agree, the round trips of their readings must not widen the result.
        let narrow_bounds = |clock: TimeBounds| {
            if clock.is_precise() && (clock.earliest..=clock.latest).contains(&self.local_time) {
                TimeBounds::from_reading(self.local_time, Duration::ZERO)
            } else {
                clock
            }
        };
        let clock = clock.map(narrow_bounds);
        self.hosts.entry(host).or_default().extend(clock);
    }

    /// Returns whether the clocks of two hosts are known, or of two nodes if all share one host.
    pub fn has_second_clock(&self) -> bool {
        let counts = self.hosts.values().map(Vec::len);
        match self.hosts.len() {
            1 => counts.sum::<usize>() > 1,
            _ => counts.filter(|count| *count > 0).count() > 1,
        }
    }

    /// Returns the bounds if a second clock confirms them, and they are precise.
    pub fn compute_agreed_bounds(&self) -> Option<TimeBounds> {
        (self.compute_bounds()).filter(|bounds| self.has_second_clock() && bounds.is_precise())
    }

    /// Returns bounds that hold unless more than half of the known hosts' clocks are wrong.
    pub fn compute_bounds(&self) -> Option<TimeBounds> {
        let hosts = self.hosts.values().cloned();
        TimeBounds::compute_median(hosts.filter_map(TimeBounds::compute_median).collect())
    }

    /// Returns the latest time that the earlier of the two hosts in the middle can have. Of an odd number
    /// of hosts, that is the end of [`Self::compute_bounds`].
    pub(crate) fn compute_earlier_time(&self) -> Option<Duration> {
        let hosts = self
            .hosts
            .values()
            .cloned()
            .filter_map(TimeBounds::compute_median);
        let mut times = Vec::from_iter(hosts.map(|clock| clock.latest));
        times.sort_unstable();
        Some(times[times.len().checked_sub(1)? / 2])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_readings<'a>(nodes: &[(&'a str, Option<u64>)]) -> ClockReadings<'a> {
        let mut readings = ClockReadings::new(Duration::ZERO);
        for (address, seconds) in nodes {
            let unix_time = seconds.map(Duration::from_secs);
            let clock = unix_time.map(|time| TimeBounds::from_reading(time, Duration::ZERO));
            readings.add_node(address, clock);
        }
        readings
    }

    fn compute_seconds(readings: &ClockReadings) -> (u64, u64) {
        let bounds = readings.compute_bounds().unwrap();
        (bounds.earliest.as_secs(), bounds.latest.as_secs())
    }

    #[test]
    fn nodes_of_one_host_have_one_vote() {
        let mut nodes = vec![("a:1", Some(9)), ("a:2", Some(9)), ("a:3", Some(9))];
        assert!(create_readings(&nodes).has_second_clock());
        nodes.push(("b:1", None));
        assert!(!create_readings(&nodes).has_second_clock());
        nodes.push(("c:1", Some(5)));
        assert!(create_readings(&nodes).has_second_clock());
        assert_eq!(compute_seconds(&create_readings(&nodes)), (5, 9));
        nodes.push(("d:1", Some(5)));
        assert_eq!(compute_seconds(&create_readings(&nodes)), (5, 5));
    }

    #[test]
    fn only_a_prompt_reading_confirms_the_local_clock() {
        for (round_trip_seconds, expected) in [(2, (101, 101)), (60, (100, 160))] {
            let mut readings = ClockReadings::new(Duration::from_secs(101));
            let round_trip = Duration::from_secs(round_trip_seconds);
            let clock = TimeBounds::from_reading(Duration::from_secs(100), round_trip);
            readings.add_node("a:1", Some(clock));
            assert_eq!(compute_seconds(&readings), expected);
        }
    }
}
