//! Tells an earlier version of a map from a fork of it.
//!
//! Controllers that start from old disks reuse version numbers, so each term of leadership marks its
//! versions with a random branch identifier.

use std::fmt;

use nearfield_wire::link::RouteLineage;
use serde::{Deserialize, Serialize};

use super::{ClusterId, ClusterMap};
use crate::rules::Rule;

/// The first version, the last version and the branch of one term of leadership.
pub(super) type Term = (u64, u64, BranchId);

/// Exceeds the number of versions that may have committed without reaching a reporting node. Ballots
/// and routes contain version numbers, so none may be used twice.
pub(super) const VERSION_GAP: u64 = 1_000_000;

/// The number of latest terms that a map remembers below protocol version 2, and that routers receive.
const RECENT_BRANCH_COUNT: usize = 256;
/// The same from protocol version 2 on. `restore` needs the term in which the disks were copied.
const MAX_BRANCH_COUNT: usize = 65_536;

/// A random number that identifies the map versions of one term of leadership.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BranchId(pub u64);

impl BranchId {
    /// The branch of the versions that an upgrade has skipped. No map has any of them.
    pub(super) const SKIPPED: Self = Self(u64::MAX);
}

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
            None => self.0.len() >= RECENT_BRANCH_COUNT,
        }
    }

    /// Iterates over the terms of the map that has this lineage and `last_version`.
    pub fn iter_terms(&self, last_version: u64) -> impl Iterator<Item = Term> {
        let last_versions = (self.0.iter().skip(1)).map(|(start, _)| start - 1);
        (self.0.iter().zip(last_versions.chain([last_version])))
            .map(|(&(first, branch), last)| (first, last, branch))
            .filter(|(.., branch)| *branch != BranchId::SKIPPED)
    }

    pub fn append_version(&mut self, version: u64, branch: BranchId, protocol_version: u32) {
        let max_count = match protocol_version {
            2.. => MAX_BRANCH_COUNT,
            _ => RECENT_BRANCH_COUNT,
        };
        if self.find_branch(version) != Some(branch) {
            self.0.push((version, branch));
            self.0.drain(..self.0.len().saturating_sub(max_count));
        }
    }
}

impl ClusterMap {
    /// Returns whether a release up to 0.6.0 has run a compute node, and no later one has started the age counter.
    pub(super) fn awaits_upgrade(&self) -> bool {
        self.age.is_none() && self.nodes.iter().any(|node| node.generation > 0)
    }

    /// Iterates over the last version and the lineage of each recovery's base, and then of this map.
    pub(super) fn iter_lineages(&self) -> impl Iterator<Item = (u64, &Lineage)> {
        let bases = (self.recovery_bases.iter()).map(|(version, lineage)| (*version, lineage));
        bases.chain([(self.version, &self.lineage)])
    }

    /// Returns the terms of this map and of the bases of its recoveries, back to the first gap.
    pub fn create_route_lineage(&self) -> RouteLineage {
        let mut terms = Vec::new();
        for (_, Lineage(branches)) in self.iter_lineages() {
            if branches.len() >= RECENT_BRANCH_COUNT {
                terms.clear();
            }
            let recent = &branches[branches.len().saturating_sub(RECENT_BRANCH_COUNT)..];
            terms.extend(recent.iter().map(|(start, branch)| (*start, branch.0)));
        }
        terms.into()
    }

    /// Returns whether the map at `position` is this one or an ancestor.
    pub fn has_ancestor(&self, position: MapPosition) -> bool {
        let mut first_version = 0;
        for (last_version, lineage) in self.iter_lineages() {
            if (first_version..=last_version).contains(&position.version) {
                return position.cluster_id == self.cluster_id && lineage.covers_position(position);
            }
            first_version = last_version + VERSION_GAP;
        }
        false
    }

    /// Returns whether `position` is an ancestor, or on a fork that release 0.6.0 has merged.
    pub(crate) fn includes_position(&self, position: MapPosition) -> bool {
        let is_merged = |(version, lineage): &(u64, Lineage)| {
            position.version <= *version && lineage.covers_position(position)
        };
        self.has_ancestor(position)
            || position.cluster_id == self.cluster_id && self.merged_forks.iter().any(is_merged)
    }

    /// Returns whether the lineage starts after `version`.
    pub(crate) fn was_recovered_after(&self, version: u64) -> bool {
        version < self.lineage.get_first_version()
    }

    /// Returns whether `position` is a later version of this map, or on a fork.
    pub(crate) fn conflicts_with(&self, position: MapPosition) -> bool {
        // A recovery by a release up to 0.5.0 has recorded neither its base nor the forks that it merged.
        let may_be_included = (self.iter_lineages().next())
            .is_some_and(|(_, first)| position.version + VERSION_GAP <= first.get_first_version());
        position.cluster_id == self.cluster_id
            && !self.includes_position(position)
            && !may_be_included
            && Rule::CheckMapLineage.is_enforced()
            && (Rule::RefuseForks.is_enforced() || !self.was_recovered_after(position.version))
    }
}
