//! The outcomes that an operator has deleted. A disk may return at any time, so entries never expire.

use nearfield_wire::Selector;
use serde::{Deserialize, Serialize};

use super::ClusterMap;

/// Every node stores the list with each map, and checks old outcomes against it.
pub const MAX_DELETIONS: usize = 1_000;

/// Deletes the selected outcomes whose executors had a map version below `number`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Deletion {
    /// The map version that added the entry.
    pub number: u64,
    pub selector: Selector,
}

impl ClusterMap {
    /// Returns the deletions in ascending order, without those that a later one covers.
    pub fn get_deletions(&self) -> &[Deletion] {
        &self.deletions
    }

    /// Returns a deletion of all that `selector` selects, added after `map_version`.
    pub fn find_deletion(&self, selector: &Selector, map_version: u64) -> Option<&Deletion> {
        let mut deletions = self.deletions.iter();
        deletions
            .find(|deletion| deletion.number > map_version && deletion.selector.covers(selector))
    }

    /// A restored deletion cannot replace the entries that its original did, so entries of that form
    /// count separately.
    pub(crate) fn has_capacity_for_deletion(&self, selector: &Selector) -> bool {
        let has_restored_form =
            |selector: &Selector| selector.saved_before.is_some() && selector.includes_undated;
        self.deletions
            .iter()
            .filter(|deletion| has_restored_form(&deletion.selector) == has_restored_form(selector))
            .filter(|deletion| !selector.covers(&deletion.selector))
            .count()
            < MAX_DELETIONS
    }

    pub(super) fn append_deletion(&mut self, deletion: Deletion) {
        self.deletions
            .retain(|earlier| !deletion.selector.covers(&earlier.selector));
        self.deletions.push(deletion);
    }
}
