//! Keeps a longer retention from reviving results that have expired.
//!
//! A replica that was down may hold a result whose request has run again, and whose successor has
//! expired too. So the map version that lengthens a retention also deletes what had expired by the
//! latest expiry that two nodes have applied. The leader reads no clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nearfield_wire::{Selector, Time};

use super::Operation;
use crate::map::*;
use crate::{HEARTBEAT_INTERVAL, Heartbeat};

/// How long a new leader delays a longer retention while a member has not reported.
const REPORT_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(3);

#[derive(Clone, Debug, Default)]
pub(super) struct Expiries {
    latest_expiries: BTreeMap<NodeId, u64>,
    report_deadline: Option<Time>,
}

impl Expiries {
    pub fn record_heartbeat(&mut self, heartbeat: &Heartbeat) {
        (self.latest_expiries).insert(heartbeat.request.holder.node, heartbeat.latest_expiry);
    }

    /// Returns whether a longer retention must wait. The first call starts `REPORT_TIMEOUT`.
    pub fn awaits_reports(&mut self, now: Time, map: &ClusterMap) -> bool {
        now < *self.report_deadline.get_or_insert(now + REPORT_TIMEOUT)
            && map.get_nodes().iter().any(|node| {
                node.state == NodeState::Member && !self.latest_expiries.contains_key(&node.id)
            })
    }

    /// Adds a deletion for each retention that `draft` lengthens, except in `restored_functions`.
    pub fn plan_deletions(&self, draft: &mut Draft, restored_functions: &[String]) {
        for (name, previous) in draft.get_base().get_functions() {
            let current = Arc::clone(&draft.get_functions()[name]);
            if !Arc::ptr_eq(&current, previous) && !restored_functions.contains(name) {
                (current.iter_lengthened_versions(previous))
                    .filter_map(|version| self.select_expired_outcomes(name, version))
                    .for_each(|selector| draft.add_deletion(selector));
            }
        }
    }

    fn select_expired_outcomes(&self, name: &str, version: &FunctionVersion) -> Option<Selector> {
        let mut expiries = Vec::from_iter(self.latest_expiries.values().copied());
        expiries.sort_unstable();
        let unix_time = Duration::from_secs(expiries.into_iter().nth_back(1)?);
        // A deletion also selects errors, which may have the longer retention.
        let [results, errors] = version.get_retentions();
        Some(Selector {
            version: Some(version.version.clone()),
            saved_before: Some(unix_time.checked_sub(results.max(errors))?.as_secs()),
            ..Selector::new(name.parse().ok()?)
        })
    }
}

pub(super) fn lengthens_retention(operation: &Operation, map: &ClusterMap) -> bool {
    let Operation::ChangeFunction { function, change } = operation else {
        return false;
    };
    (change.apply_to(map, function).ok())
        .zip(map.get_functions().get(function))
        .is_some_and(|(changed, previous)| changed.lengthens_retention(previous))
}
