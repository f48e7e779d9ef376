//! The versions that `restore` has finished with, in a file beside the restore log.
//!
//! A restored map does not descend from the backup's. These records show that it has the backup's
//! state nevertheless. They have their own file, because an unknown entry in the log stops earlier
//! releases.

use std::collections::HashSet;
use std::iter::once;

use nearfield_daemon::config::ClusterConfig;
use nearfield_membership::{ClusterMap, MapPosition};
use serde::{Deserialize, Serialize};

use crate::control::RestoreLog;

/// The map that a backup was made from, and when.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct BackupPosition {
    pub map_position: MapPosition,
    pub unix_seconds: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct RestoreRecord {
    pub backup: BackupPosition,
    /// The backups that had been restored when `backup` was made.
    #[serde(default)]
    pub earlier_backups: Vec<BackupPosition>,
    pub function: String,
    pub versions: Vec<String>,
    /// The map after the restoration of `versions`.
    pub map_position: MapPosition,
}

impl BackupPosition {
    /// The time is compared too, because restored disks use version numbers again.
    fn is_at_or_before(self, other: Self) -> bool {
        self.map_position == other.map_position
            || self.map_position.cluster_id == other.map_position.cluster_id
                && self.map_position.version <= other.map_position.version
                && self.unix_seconds <= other.unix_seconds
    }
}

impl RestoreRecord {
    /// Reads the restorations of `backup`, or of a later one, that `map` descends from.
    pub fn read_records(
        config: &ClusterConfig,
        backup: BackupPosition,
        map: &ClusterMap,
    ) -> anyhow::Result<Vec<Self>> {
        let mut records = Self::read_ancestors(config, map)?;
        records.retain(|record| {
            record
                .iter_backups()
                .any(|other| backup.is_at_or_before(other))
        });
        Ok(records)
    }

    /// Lists the backups whose state `map` has received from `restore`, directly or through a later backup.
    pub fn list_restored_backups(
        config: &ClusterConfig,
        map: &ClusterMap,
    ) -> anyhow::Result<Vec<BackupPosition>> {
        let records = Self::read_ancestors(config, map)?;
        let backups = HashSet::<_>::from_iter(records.iter().flat_map(Self::iter_backups));
        Ok(Vec::from_iter(backups))
    }

    fn read_ancestors(config: &ClusterConfig, map: &ClusterMap) -> anyhow::Result<Vec<Self>> {
        let remedy = "remove it, and check `function list` after the next `restore`";
        let mut records =
            RestoreLog::read_path::<Self>(&RestoreLog::get_history_path(config), remedy)?;
        records.retain(|record| map.has_ancestor(record.map_position));
        Ok(records)
    }

    fn iter_backups(&self) -> impl Iterator<Item = BackupPosition> {
        once(self.backup).chain(self.earlier_backups.iter().copied())
    }

    pub fn append_to_history(self, config: &ClusterConfig) -> anyhow::Result<()> {
        RestoreLog::open_path(RestoreLog::get_history_path(config))?.append_entries(&[self])
    }
}
