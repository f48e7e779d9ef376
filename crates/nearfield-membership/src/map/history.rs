//! The versions that a map descends from, in a form that outlives the map.

use serde::{Deserialize, Serialize};

use super::lineage::Term;
use super::{BranchId, ClusterId, ClusterMap};

/// The terms that a map remembers, in ascending order. A recovery leaves a gap between two of them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    pub cluster_id: ClusterId,
    terms: Vec<Term>,
}

impl History {
    /// Creates a history of which no term is known.
    pub fn without_terms(cluster_id: ClusterId) -> Self {
        let terms = Vec::new();
        Self { cluster_id, terms }
    }

    /// Returns the branch of the latest term, if one is known.
    pub(super) fn get_last_branch(&self) -> Option<BranchId> {
        self.terms.last().map(|(.., branch)| *branch)
    }

    /// Returns the history of the versions below `end_version`.
    pub(super) fn truncate_to(&self, end_version: u64) -> Self {
        let terms = (self.terms.iter())
            .take_while(|(first, ..)| *first < end_version)
            .map(|&(first, last, branch)| (first, last.min(end_version - 1), branch));
        Self {
            cluster_id: self.cluster_id,
            terms: terms.collect(),
        }
    }

    /// Returns the first version of this history that `other` lacks, or else its next version. The
    /// latter is also returned if they remember no common term.
    pub(super) fn find_first_unshared_version(&self, other: &Self) -> u64 {
        let next_version = self.terms.last().map_or(0, |(_, last, _)| last + 1);
        let mut following_version = next_version;
        for &(first, last, branch) in self.terms.iter().rev() {
            let index = other.terms.partition_point(|term| term.0 < first);
            if let Some(&(other_first, other_last, other_branch)) = other.terms.get(index)
                && (other_first, other_branch) == (first, branch)
            {
                return if other_last < last {
                    other_last + 1
                } else {
                    following_version
                };
            }
            following_version = first;
        }
        next_version
    }
}

impl ClusterMap {
    /// Returns the branch of the latest version up to `max_version` that this map descends from.
    pub(crate) fn find_last_branch(&self, max_version: u64) -> Option<BranchId> {
        self.get_history()
            .truncate_to(max_version + 1)
            .get_last_branch()
    }

    pub fn get_history(&self) -> History {
        let lineages = self.iter_lineages();
        History {
            cluster_id: self.cluster_id,
            terms: Vec::from_iter(
                lineages.flat_map(|(version, lineage)| lineage.iter_terms(version)),
            ),
        }
    }
}
