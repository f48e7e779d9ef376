//! Tells an earlier version of a map from a fork of it.
//!
//! Controllers that start from old disks reuse version numbers, so each term of leadership marks its
//! versions with a random branch identifier.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::history::Term;
use super::{ClusterId, ClusterMap};

/// The number of latest terms that a map remembers.
const MAX_BRANCH_COUNT: usize = 256;

/// A random number that identifies the map versions of one term of leadership.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BranchId(pub u64);

/// Identifies the content of one map.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MapPosition {
    pub cluster_id: ClusterId,
    pub version: u64,
    pub branch: BranchId,
}

impl fmt::Display for MapPosition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{:016x}", self.version, self.branch.0)
    }
}

/// The first version of each branch that a map descends from, in ascending order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Lineage(Vec<(u64, BranchId)>);

impl Default for Lineage {
    fn default() -> Self {
        Self::starting_at(0, BranchId::default())
    }
}

impl Lineage {
    /// Creates a lineage that supersedes every version below `version`, on any branch.
    pub fn starting_at(version: u64, branch: BranchId) -> Self {
        Self(vec![(version, branch)])
    }

    pub fn get_first_version(&self) -> u64 {
        self.0.first().map_or(0, |(start, _)| *start)
    }

    /// Returns the branch of `version`, or `None` if the lineage starts after it.
    pub fn find_branch(&self, version: u64) -> Option<BranchId> {
        let index = self.0.partition_point(|(start, _)| *start <= version);
        Some(self.0[index.checked_sub(1)?].1)
    }

    /// Returns whether `position` is on one of the branches, or may be on one that was dropped.
    pub fn covers_position(&self, position: MapPosition) -> bool {
        match self.find_branch(position.version) {
            Some(branch) => branch == position.branch,
            None => self.0.len() == MAX_BRANCH_COUNT,
        }
    }

    /// Iterates over the terms of the map that has this lineage and `last_version`.
    pub fn iter_terms(&self, last_version: u64) -> impl Iterator<Item = Term> {
        let last_versions = (self.0.iter().skip(1)).map(|(start, _)| start - 1);
        (self.0.iter().zip(last_versions.chain([last_version])))
            .map(|(&(first, branch), last)| (first, last, branch))
    }

    pub fn append_version(&mut self, version: u64, branch: BranchId) {
        if self.find_branch(version) != Some(branch) {
            self.0.push((version, branch));
            self.0
                .drain(..self.0.len().saturating_sub(MAX_BRANCH_COUNT));
        }
    }
}

/// Returns whether `position` is one of `maps`, each a version with its lineage, or an ancestor of one.
pub(super) fn precedes_any_map(position: MapPosition, maps: &[(u64, Lineage)]) -> bool {
    (maps.iter())
        .any(|(version, lineage)| position.version <= *version && lineage.covers_position(position))
}

impl ClusterMap {
    /// Iterates over the last version and the lineage of each recovery's base, and then of this map.
    pub(super) fn iter_lineages(&self) -> impl Iterator<Item = (u64, &Lineage)> {
        let bases = (self.recovery_bases.iter()).map(|(version, lineage)| (*version, lineage));
        bases.chain([(self.version, &self.lineage)])
    }
}
