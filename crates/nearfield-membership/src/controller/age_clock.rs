//! Advances the [age counter](AgeCounter) by the leader's monotonic clock.
//!
//! Each second the leader sends its reading to the compute nodes, and commits it once half of the
//! members have synced it. Restarted controllers wait for most members, so they hear of it.
//!
//! A leader resumes from the highest value of the map's epoch that it knows of. That is a compute
//! node's if the controllers were down, or have started from old disks. It then begins an epoch of
//! its own, so that a node which returns later with a higher value cannot make the counter jump.

use std::collections::BTreeMap;
use std::time::Duration;

use nearfield_wire::Time;

use super::{Command, cutoffs};
use crate::AgeReport;
use crate::map::*;
use crate::rules::Rule;

/// When a proposal is considered lost. It is long, because each one waits in a leader without a quorum.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
struct NodeReports {
    /// It covers the values that this controller's log may have lost. Later ones are in the log.
    first: Option<AgeReport>,
    latest: AgeReport,
}

/// The fields of the first [`AgeCounter`] of a leader.
#[derive(Clone, Copy, Debug, Default)]
struct StartValues {
    seconds: u64,
    doubtful_seconds: u64,
    reading_seconds: u64,
}

/// The reports of each compute node, by name. Followers keep them too.
#[derive(Clone, Debug, Default)]
pub(super) struct AgeReports(BTreeMap<String, NodeReports>);

impl AgeReports {
    pub fn record_report(&mut self, name: &str, report: Option<AgeReport>) {
        match (self.0.get_mut(name), report) {
            (Some(reports), Some(report)) => {
                reports.first.get_or_insert(report);
                reports.latest = report;
            }
            (None, Some(latest)) => {
                let first = Some(latest);
                self.0
                    .insert(name.to_owned(), NodeReports { first, latest });
            }
            (_, None) => {}
        }
    }

    /// Reports that the log may have lost values since the nodes' first reports.
    pub fn discard_first_reports(&mut self) {
        self.0.values_mut().for_each(|reports| reports.first = None);
    }

    /// Returns the values from which a new leader resumes the counter.
    fn find_start_values(&self, map: &ClusterMap) -> StartValues {
        let Some(age) = map.get_age() else {
            let seconds = self.find_first_seconds(map.get_cluster_id());
            return StartValues {
                seconds,
                doubtful_seconds: 0,
                reading_seconds: seconds,
            };
        };
        let is_usable = |counter: &AgeCounter| {
            Rule::ResumeAgeFromNodes.is_enforced()
                && (counter.epoch == age.epoch || !Rule::IgnoreOtherAgeEpochs.is_enforced())
        };
        let find_counter = |report| match report {
            AgeReport::Counter(counter) if is_usable(&counter) => Some(counter),
            _ => None,
        };
        let (mut merged, mut doubtful_seconds) = (age, age.doubtful_seconds);
        for &NodeReports { first, latest } in self.0.values() {
            merged = merged.merge_values(find_counter(latest).unwrap_or(age));
            // The log may have committed that reading, but it may also be on a minority of disks.
            if let Some(first) = find_counter(first.unwrap_or(latest)) {
                doubtful_seconds = doubtful_seconds.max(first.reading_seconds);
            }
        }
        StartValues {
            seconds: match Rule::DoubtResumedAge.is_enforced() {
                true => merged.seconds,
                false => merged.seconds.max(doubtful_seconds),
            },
            doubtful_seconds,
            reading_seconds: merged.reading_seconds.max(doubtful_seconds),
        }
    }

    /// Continues the Unix times of a release up to 0.6.0, so that its dates stay valid. A new
    /// cluster starts at 0.
    fn find_first_seconds(&self, own_cluster_id: ClusterId) -> u64 {
        let (mut confirmed_times, mut local_times) = (Vec::new(), Vec::new());
        for reports in self.0.values() {
            match reports.latest {
                AgeReport::WallClock {
                    cluster_id,
                    unix_seconds,
                    is_confirmed,
                } if cluster_id == own_cluster_id => match is_confirmed {
                    true => confirmed_times.push(unix_seconds),
                    false => local_times.push(unix_seconds),
                },
                _ => {}
            }
        }
        local_times.sort_unstable();
        let lower_median = local_times.get(local_times.len().saturating_sub(1) / 2);
        *confirmed_times.iter().max().or(lower_median).unwrap_or(&0)
    }
}

/// The counter during one term of leadership.
#[derive(Clone, Debug)]
pub(super) struct AgeClock {
    branch: BranchId,
    /// When this leader resumed the counter, and from which values.
    start: Option<(Time, StartValues)>,
    /// The last value that each node has reported as synced.
    synced: BTreeMap<NodeId, AgeCounter>,
    /// The highest of those whose reading half of the members have synced.
    durable: Option<AgeCounter>,
    next_second_at: Time,
    /// When to check for a value to commit.
    next_proposal_at: Time,
    proposed_at: Option<Time>,
}

impl AgeClock {
    pub fn new(branch: BranchId) -> Self {
        Self {
            branch,
            start: None,
            synced: BTreeMap::new(),
            durable: None,
            next_second_at: Time::MAX,
            next_proposal_at: Time::MAX,
            proposed_at: None,
        }
    }

    /// Returns the clock's reading, once `map` has an epoch of this leader.
    pub fn read_clock(&self, now: Time, map: &ClusterMap) -> Option<Duration> {
        let (started_at, start) = self.start?;
        (map.get_age()?.epoch.branch == self.branch)
            .then(|| Duration::from_secs(start.reading_seconds).saturating_add(now - started_at))
    }

    /// Gives `draft` the current value, and a new epoch if it needs one. It must be the last edit,
    /// and the map must have been verified.
    pub fn plan_age(&mut self, now: Time, reports: &AgeReports, draft: &mut Draft) {
        let map = draft.get_base();
        let (started_at, start) = *self.start.get_or_insert_with(|| {
            self.next_second_at = now + Duration::from_secs(1);
            (now, reports.find_start_values(map))
        });
        let reading_seconds = start
            .reading_seconds
            .saturating_add((now - started_at).as_secs());
        let seconds = self.get_durable_seconds(map);
        let lengthens_retention = cutoffs::plan_cutoffs(seconds.max(start.doubtful_seconds), draft);
        let epoch = match map.get_age() {
            Some(age)
                if age.epoch.branch == self.branch
                    && !(lengthens_retention && Rule::LengtheningEndsAgeEpoch.is_enforced()) =>
            {
                age.epoch
            }
            _ => MapPosition {
                cluster_id: map.get_cluster_id(),
                version: draft.get_version(),
                branch: self.branch,
            },
        };
        draft.set_age(AgeCounter {
            epoch,
            seconds,
            doubtful_seconds: start.doubtful_seconds,
            reading_seconds,
        });
    }

    /// Returns the highest value that may be committed on top of `map`.
    fn get_durable_seconds(&self, map: &ClusterMap) -> u64 {
        let start_seconds = self.start.map_or(0, |(_, start)| start.seconds);
        let Some(age) = map.get_age() else {
            return start_seconds;
        };
        let durable = self.durable.filter(|durable| durable.epoch == age.epoch);
        let seconds = durable.map_or(0, |durable| durable.reading_seconds);
        seconds.max(age.seconds).max(start_seconds)
    }

    /// Records that `node` has synced `counter`.
    pub fn record_sync(&mut self, now: Time, node: NodeId, counter: AgeCounter, map: &ClusterMap) {
        self.synced.insert(node, counter);
        if map.get_age().is_none_or(|age| age.epoch != counter.epoch)
            || counter.reading_seconds <= self.get_durable_seconds(map)
        {
            return;
        }
        let has_synced = |id| {
            self.synced.get(&id).is_some_and(|synced| {
                synced.epoch == counter.epoch && synced.reading_seconds >= counter.reading_seconds
            })
        };
        if map.is_stored_on_half(has_synced) || !Rule::StoreAgeOnHalf.is_enforced() {
            self.durable = Some(counter);
            self.next_proposal_at = now;
        }
    }

    /// Reports that the log has applied a proposal, or a map version that makes it obsolete.
    pub fn handle_commit(&mut self, now: Time) {
        self.proposed_at = None;
        self.next_proposal_at = now;
    }

    pub fn poll_timeout(&self) -> Time {
        self.next_second_at.min(self.next_proposal_at)
    }

    /// Returns the value with the reading of the second that has begun, for the nodes to sync.
    pub fn take_reading(&mut self, now: Time, map: &ClusterMap) -> Option<AgeCounter> {
        let (started_at, _) = self.start.filter(|_| now >= self.next_second_at)?;
        self.next_second_at = started_at + Duration::from_secs((now - started_at).as_secs() + 1);
        self.next_proposal_at = now;
        Some(AgeCounter {
            reading_seconds: self.read_clock(now, map)?.as_secs(),
            ..map.get_age()?
        })
    }

    /// Returns a proposal if one is due. `may_propose` requires a verified map and a recent quorum.
    pub fn take_proposal(
        &mut self,
        now: Time,
        map: &ClusterMap,
        may_propose: impl FnOnce() -> bool,
    ) -> Option<Command> {
        if now < self.next_proposal_at {
            return None;
        }
        self.next_proposal_at = Time::MAX;
        let age = map.get_age()?;
        let counter = AgeCounter {
            seconds: self.get_durable_seconds(map),
            reading_seconds: self.read_clock(now, map)?.as_secs(),
            ..age
        };
        // While most nodes are down, only the log carries the reading to the next leader.
        let is_due = counter.seconds > age.seconds
            || counter.reading_seconds > age.reading_seconds.saturating_add(1);
        let is_pending = (self.proposed_at).is_some_and(|time| now < time + PROPOSAL_TIMEOUT);
        (is_due && !is_pending && may_propose()).then(|| {
            self.proposed_at = Some(now);
            Command::AdvanceAge {
                map_version: map.get_version(),
                counter,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `times` is a node's Unix second, and whether a second clock has confirmed it.
    fn find_first_seconds(times: &[(u64, bool)]) -> u64 {
        let mut reports = AgeReports::default();
        let foreign_times = [(ClusterId(2), &(u64::MAX, true))];
        let all_times = (times.iter().map(|time| (ClusterId(1), time))).chain(foreign_times);
        for (index, (cluster_id, &(unix_seconds, is_confirmed))) in all_times.enumerate() {
            let report = AgeReport::WallClock {
                cluster_id,
                unix_seconds,
                is_confirmed,
            };
            reports.record_report(&index.to_string(), Some(report));
        }
        reports.find_first_seconds(ClusterId(1))
    }

    #[test]
    fn counter_starts_at_the_latest_confirmed_time() {
        assert_eq!(
            find_first_seconds(&[(90, true), (100, true), (900, false)]),
            100
        );
    }

    #[test]
    fn one_unconfirmed_clock_does_not_raise_the_first_value() {
        assert_eq!(
            find_first_seconds(&[(1, false), (100, false), (900, false)]),
            100
        );
        assert_eq!(find_first_seconds(&[(100, false), (900, false)]), 100);
        assert_eq!(find_first_seconds(&[]), 0);
    }
}
