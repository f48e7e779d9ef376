//! Which history of the map the data on a node's disk belongs to.
//!
//! A replica accepts outcomes from nodes with a later map, so its stored map alone does not say that.
//! Deletions compare version numbers, and would miss such an outcome if its number were used again.

use crate::rules::Rule;
use crate::{ClusterMap, MapPosition};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct DiskPosition {
    pub map: MapPosition,
    /// A later position than `map`, which no stored outcome's map version exceeds.
    pub outcomes: Option<MapPosition>,
}

impl DiskPosition {
    /// Returns the position by which a controller with `map` judges the disk. That is the outcomes' only
    /// if `map` has used their version numbers again, or still could.
    pub fn select_position(self, map: &ClusterMap) -> MapPosition {
        let is_ahead = |position: &MapPosition| position.version > map.get_version();
        (self.find_lost_position(map).filter(is_ahead))
            .or_else(|| self.find_forked_position(map))
            .unwrap_or(self.map)
    }

    /// Returns the outcomes' position if `map` has given one of their version numbers to another branch.
    pub fn find_forked_position(self, map: &ClusterMap) -> Option<MapPosition> {
        self.find_lost_position(map).filter(|position| {
            map.find_last_branch(position.version)
                .is_some_and(|branch| branch != self.map.branch && branch != position.branch)
        })
    }

    /// Returns the outcomes' position if `map` descends from the stored map, but not from that.
    fn find_lost_position(self, map: &ClusterMap) -> Option<MapPosition> {
        self.outcomes.filter(|position| {
            map.includes_position(self.map)
                && !map.includes_position(*position)
                && Rule::CheckOutcomePosition.is_enforced()
        })
    }
}
