//! Records that a disk has outcomes from a later map than its stored one.
//!
//! Controllers that start from copies of the disks would otherwise use those version numbers again,
//! and deletions would spare the outcomes. No save waits for a map.

use nearfield_membership::{BranchId, MapPosition};

use super::{Database, MetadataTag, StorageResult, read_value};
use crate::{OpenError, Storage, Table};

const KEY: [u8; 1] = [MetadataTag::OutcomePosition as u8];

/// Returns the last value of [`Engine::get_outcome_position`](crate::Engine::get_outcome_position)
/// for `storage`. The stored map may have passed it.
pub fn read_outcome_position(storage: &impl Storage) -> Result<Option<MapPosition>, OpenError> {
    Ok(read_value(storage, Table::Metadata, &KEY)?)
}

#[derive(Clone, Debug)]
pub(crate) struct MapPositions {
    /// The latest of the stored map and of those in peers' messages. Every message carries it, so no
    /// outcome that reaches this node has a higher map version.
    pub latest: MapPosition,
    /// What this process has last written to [`KEY`].
    pub outcomes: Option<MapPosition>,
    /// The higher version of `outcomes` and the stored map.
    recorded_version: u64,
}

impl MapPositions {
    pub fn new(stored: MapPosition) -> Self {
        Self {
            latest: stored,
            outcomes: None,
            recorded_version: stored.version,
        }
    }

    pub fn record_stored_map(&mut self, position: MapPosition) {
        self.recorded_version = self.recorded_version.max(position.version);
        if position.version >= self.latest.version {
            self.latest = position;
        }
    }

    pub fn record_peer_position(&mut self, version: u64, branch: BranchId) {
        if version > self.latest.version {
            (self.latest.version, self.latest.branch) = (version, branch);
        }
    }
}

impl<S: Storage> Database<S> {
    /// It must precede the write of an outcome with `map_version`, since a store keeps a prefix of its writes.
    pub(super) fn record_outcome_position(&mut self, map_version: u64) -> StorageResult {
        let latest = self.map_positions.latest;
        if map_version.min(latest.version) <= self.map_positions.recorded_version {
            return Ok(());
        }
        self.map_positions.recorded_version = latest.version;
        self.map_positions.outcomes = Some(latest);
        self.write(Table::Metadata, &KEY, &latest)
    }
}
