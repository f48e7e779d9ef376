//! Keeps a longer retention from reviving results that have expired.
//!
//! A replica that was down may hold a result whose request has run again, and whose successor has
//! expired too. So the map version that lengthens a retention also deletes what had expired by the
//! latest time up to which a node has applied expiries. The leader reads no clock.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nearfield_wire::{OutcomeClass, Selector, Time};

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
                    .flat_map(|version| self.select_expired_outcomes(name, version))
                    .for_each(|selector| draft.add_deletion(selector));
            }
        }
    }

    /// Selects what both retentions of `version` have ended, which nodes of any release apply, and
    /// then what only the shorter one has.
    fn select_expired_outcomes(&self, name: &str, version: &FunctionVersion) -> Vec<Selector> {
        let latest_expiry = self.latest_expiries.values().copied().max();
        let [results, errors] = version.get_retentions();
        let shorter = match results.cmp(&errors) {
            Ordering::Less => Some((Some(OutcomeClass::Results), results)),
            Ordering::Greater => Some((Some(OutcomeClass::Failures), errors)),
            Ordering::Equal => None,
        };
        let retentions = std::iter::once((None, results.max(errors))).chain(shorter);
        Vec::from_iter(retentions.filter_map(|(class, retention)| {
            let cutoff = Duration::from_secs(latest_expiry?).checked_sub(retention)?;
            Some(Selector {
                saved_before: Some(cutoff.as_secs()),
                ..Selector::for_version(name.parse().ok()?, &version.version, class)
            })
        }))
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
