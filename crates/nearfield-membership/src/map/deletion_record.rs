//! Repeats deletions in a map that has lost them.
//!
//! Controllers that start from old disks reuse version numbers, so a deletion's number does not separate
//! the outcomes that preceded it from later ones. The first version outside its history does.

use std::collections::HashSet;

use nearfield_wire::Selector;
use serde::{Deserialize, Serialize};

use super::{AgeOrigin, ClusterMap, Deletion, History, MapPosition, Restoration};
use crate::rules::Rule;

/// A deletion, independent of any map.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeletionRecord {
    pub selector: Selector,
    /// As [`Deletion::get_end_version`].
    pub end_version: u64,
    /// The versions below `end_version`. Releases up to 0.6.0 recorded none, so their `selector` ends
    /// at the deletion's time instead.
    pub history: History,
    /// A release up to 0.6.0 wrote this record, so it precedes the map's [`AgeOrigin`].
    /// An empty `history` does not imply that: a map forgets the terms of its oldest deletions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub predates_age_counter: bool,
}

impl DeletionRecord {
    /// Describes the deletion of the outcomes that `selector` selects, and that were saved under the
    /// versions of `history` below `end_version`.
    pub fn new(selector: Selector, end_version: u64, history: &History) -> Self {
        Self {
            selector,
            end_version,
            history: history.truncate_to(end_version),
            predates_age_counter: false,
        }
    }

    /// Returns `None` if `history` is that of another cluster, which has none of the outcomes.
    fn plan_restoration(
        &self,
        history: &History,
        age_origin: Option<AgeOrigin>,
    ) -> Option<Restoration> {
        let unshared_version = match Rule::EndDeletionsAtFork.is_enforced() {
            true => history.find_first_unshared_version(&self.history),
            false => u64::MAX,
        };
        let upgrade_version = match age_origin {
            Some(origin) if self.predates_age_counter => origin.map_version,
            _ => u64::MAX,
        };
        (history.cluster_id == self.history.cluster_id).then(|| Restoration {
            end_version: self.end_version.min(unshared_version).min(upgrade_version),
            original: MapPosition {
                cluster_id: history.cluster_id,
                version: self.end_version,
                branch: self.history.get_last_branch().unwrap_or_default(),
            },
        })
    }

    /// Returns whether `entry` may be the restoration of this deletion by a release up to 0.6.0.
    fn is_restored_by_time(&self, entry: &Deletion) -> bool {
        self.predates_age_counter
            && entry.selector.saved_before.is_some()
            && entry.selector.covers(&self.selector)
    }
}

impl ClusterMap {
    /// Returns the deletions that this map needs in order to have the effect of all `records`.
    pub fn list_missing_deletions<'a>(
        &self,
        records: impl IntoIterator<Item = &'a DeletionRecord>,
    ) -> Vec<(Selector, Restoration)> {
        let history = self.get_history();
        let mut plans = Vec::from_iter((records.into_iter()).filter_map(|record| {
            Some((record, record.plan_restoration(&history, self.age_origin)?))
        }));
        plans.sort_by_key(|(record, plan)| (plan.end_version, record.end_version));
        // The map too drops a deletion that a later one covers.
        let mut effective: Vec<(&DeletionRecord, Restoration)> = Vec::new();
        for (record, plan) in plans {
            effective.retain(|(earlier, _)| !record.selector.covers(&earlier.selector));
            effective.push((record, plan));
        }
        effective.retain(|(record, plan)| {
            !self.has_restored_deletion(&record.selector, *plan)
                && !(self.deletions.iter()).any(|entry| record.is_restored_by_time(entry))
        });
        Vec::from_iter(
            (effective.into_iter()).map(|(record, plan)| (record.selector.clone(), plan)),
        )
    }

    /// Returns a record of each deletion in this map that is not among `records`.
    pub fn list_unrecorded_deletions<'a>(
        &self,
        records: impl IntoIterator<Item = &'a DeletionRecord>,
    ) -> Vec<DeletionRecord> {
        let history = self.get_history();
        let recorded: HashSet<_> = (records.into_iter())
            .filter_map(|record| {
                Some((
                    &record.selector,
                    record
                        .plan_restoration(&history, self.age_origin)?
                        .end_version,
                ))
            })
            .collect();
        (self.deletions.iter())
            .map(|entry| (&entry.selector, entry.get_end_version()))
            .filter(|entry| !recorded.contains(entry))
            .map(|(selector, end)| DeletionRecord::new(selector.clone(), end, &history))
            .collect()
    }
}

#[cfg(test)]
mod tests;
