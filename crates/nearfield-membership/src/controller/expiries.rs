//! Keeps a longer retention from reviving results that have expired.
//!
//! A replica that was down may hold a result whose request has run again, and whose successor has
//! expired too. So the map version that lengthens a retention also deletes what had expired by the
//! latest time up to which a node has applied expiries. The leader reads no clock.
//!
//! It also adds the [`TimeMark`]s that correct provisional dates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nearfield_wire::config::split_address;
use nearfield_wire::{OutcomeClass, Selector, Time};

use super::Operation;
use crate::map::*;
use crate::{HEARTBEAT_INTERVAL, Heartbeat, TimeReport};

/// How long a new leader delays a longer retention while a member has not reported.
const REPORT_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);
/// Exceeds the time in which a node reads a controller's corrected clock, or a silent one is declared dead.
const TIME_MARK_TIMEOUT: Duration = Duration::from_secs(15);
/// Correct clocks may differ by this much. A time mark omits such a lag unless an outcome is known to need it.
const MAX_UNLISTED_LAG_SECONDS: u64 = 10;

#[derive(Clone, Debug, Default)]
pub(super) struct Expiries {
    latest_expiries: BTreeMap<NodeId, u64>,
    time_reports: BTreeMap<NodeId, (Incarnation, TimeReport)>,
    report_deadline: Option<Time>,
    time_mark_deadline: Option<Time>,
}

impl Expiries {
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat) {
        (self.latest_expiries).insert(heartbeat.request.holder.node, heartbeat.latest_expiry);
        let holder = heartbeat.request.holder;
        (self.time_reports).insert(holder.node, (holder, heartbeat.time_report.clone()));
    }

    /// Adds a time mark if a stored outcome needs one.
    ///
    /// It waits until every incarnation that is not dead knows the time. Each has then saved its last
    /// outcome with a provisional date before its report, so no mark makes an outcome expire early.
    fn plan_time_mark(&self, draft: &mut Draft) {
        let mut mark_seconds = 0;
        let mut measured_lags = BTreeMap::new();
        let mut executors = BTreeSet::<Incarnation>::new();
        let mut is_needed = false;
        for record in draft.iter_records() {
            let outcomes = match self.get_time_report(record.incarnation) {
                None | Some(TimeReport::Unknown) => return,
                Some(TimeReport::LocalClock) => continue,
                Some(TimeReport::Known {
                    unix_seconds,
                    lag_seconds,
                    provisional_outcomes,
                    lag_start_version,
                }) => {
                    mark_seconds = mark_seconds.max(*unix_seconds);
                    let lag = ClockLag {
                        seconds: *lag_seconds,
                        is_measured: true,
                        start_version: *lag_start_version,
                    };
                    measured_lags.insert(record.incarnation, lag);
                    // The nodes that store its outcomes may be down.
                    if *lag_seconds > MAX_UNLISTED_LAG_SECONDS {
                        executors.insert(record.incarnation);
                    }
                    provisional_outcomes
                }
            };
            if let Some(outcomes) = outcomes
                && outcomes.map_version < draft.get_version()
                && TimeMark::find(draft.get_deletions(), outcomes.map_version).is_none()
            {
                is_needed = true;
                executors.extend(&outcomes.unconfirmed_executors);
            }
        }
        if is_needed {
            let lags = BTreeMap::from_iter(
                (executors.into_iter())
                    .map(|executor| (executor, compute_lag(draft, executor, &measured_lags))),
            );
            let max_lag_seconds = measured_lags
                .values()
                .map(|lag| lag.seconds)
                .max()
                .unwrap_or(0);
            draft.add_deletion(TimeMark::create_selector(
                mark_seconds,
                max_lag_seconds,
                &lags,
            ));
        }
    }

    fn get_time_report(&self, incarnation: Incarnation) -> Option<&TimeReport> {
        let (sender, report) = self.time_reports.get(&incarnation.node)?;
        (*sender == incarnation).then_some(report)
    }

    /// Returns whether the deletions by age in `operations` must wait, because a time mark may be about
    /// to correct a slow clock's dates. They wait for at most `TIME_MARK_TIMEOUT`.
    pub fn awaits_time_mark(
        &mut self,
        now: Time,
        operations: &[Operation],
        map: &ClusterMap,
    ) -> bool {
        if !operations.iter().any(deletes_by_age) {
            self.time_mark_deadline = None;
            return false;
        }
        now < *self
            .time_mark_deadline
            .get_or_insert(now + TIME_MARK_TIMEOUT)
            && map.iter_records().any(|record| {
                matches!(
                    self.get_time_report(record.incarnation),
                    None | Some(TimeReport::Unknown)
                )
            })
    }

    /// Returns whether a longer retention must wait. The first call starts `REPORT_TIMEOUT`.
    pub fn awaits_reports(&mut self, now: Time, map: &ClusterMap) -> bool {
        now < *self.report_deadline.get_or_insert(now + REPORT_TIMEOUT)
            && map.get_nodes().iter().any(|node| {
                node.state == NodeState::Member && !self.latest_expiries.contains_key(&node.id)
            })
    }

    /// Adds a deletion for each retention that `draft` lengthens, except in `restored_functions`,
    /// and a time mark if one is due.
    pub fn plan_deletions(&self, draft: &mut Draft, restored_functions: &[String]) {
        self.plan_time_mark(draft);
        for (name, previous) in draft.get_base().get_functions() {
            let current = Arc::clone(&draft.get_functions()[name]);
            if !Arc::ptr_eq(&current, previous) && !restored_functions.contains(name) {
                (current.iter_lengthened_versions(previous))
                    .flat_map(|version| self.select_expired_outcomes(name, version))
                    .for_each(|selector| draft.add_deletion(selector));
            }
        }
    }

    /// Selects what each retention of `version` has ended.
    fn select_expired_outcomes(&self, name: &str, version: &FunctionVersion) -> Vec<Selector> {
        let latest_expiry = self.latest_expiries.values().copied().max();
        let classes = [
            OutcomeClass::Results,
            OutcomeClass::Errors,
            OutcomeClass::Attempts,
        ];

        let retentions = classes.map(Some).into_iter().zip(version.get_retentions());
        Vec::from_iter(retentions.filter_map(|(class, retention)| {
            let cutoff = Duration::from_secs(latest_expiry?).checked_sub(retention)?;
            Some(Selector {
                saved_before: Some(cutoff.as_secs()),
                ..Selector::for_version(name.parse().ok()?, &version.version, class)
            })
        }))
    }
}

/// Only the monotonic clock of `executor` can measure its lag. If it is dead, its host's other processes
/// have at least read the same wall clock.
fn compute_lag(
    map: &ClusterMap,
    executor: Incarnation,
    measured_lags: &BTreeMap<Incarnation, ClockLag>,
) -> ClockLag {
    if let Some(&lag) = measured_lags.get(&executor) {
        return lag;
    }
    let get_host = |incarnation: Incarnation| {
        let address = map.get_node(incarnation.node)?.address.as_str();
        Some(split_address(address).map_or(address, |(host, _)| host))
    };
    let host_lags = (measured_lags.iter())
        .filter(|(incarnation, _)| get_host(**incarnation) == get_host(executor))
        .map(|(_, lag)| lag);
    ClockLag {
        seconds: host_lags.clone().map(|lag| lag.seconds).max().unwrap_or(0),
        is_measured: false,
        start_version: (host_lags.filter(|lag| lag.seconds > MAX_UNLISTED_LAG_SECONDS))
            .map(|lag| lag.start_version)
            .min()
            .unwrap_or(0),
    }
}

pub(super) fn deletes_by_age(operation: &Operation) -> bool {
    matches!(operation, Operation::Delete { selector, .. } if selector.saved_before.is_some())
}

pub(super) fn lengthens_retention(operation: &Operation, map: &ClusterMap) -> bool {
    let Operation::ChangeFunction { function, change } = operation else {
        return false;
    };
    (change.apply_to(map, function).ok())
        .zip(map.get_functions().get(function))
        .is_some_and(|(changed, previous)| changed.lengthens_retention(previous))
}
