//! Records a deletion from before its commit until the restore log has it.
//!
//! Each record is a file of its own beside the log, because a refused deletion must be taken back.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::Context;
use nearfield_daemon::checksummed_line::encode_checksummed_line;
use nearfield_daemon::config::ClusterConfig;
use nearfield_membership::{ClusterMap, DeletionRecord, MapPosition};
use nearfield_transport::security::write_private_file;
use nearfield_wire::Selector;
use serde::{Deserialize, Serialize};

use super::{DatedDeletion, RestoreLog};

const FILE_NAME_PREFIX: &str = "pending-deletion-v1-";

/// A deletion that may have committed, but whose command has not logged it.
#[derive(Serialize, Deserialize)]
pub struct PendingDeletion {
    #[serde(flatten)]
    pub deletion: DatedDeletion,
    /// A map version that committed while the command ran. Releases up to 0.7.0 recorded none.
    barrier: Option<MapPosition>,
}

impl PendingDeletion {
    /// `barrier` must have committed since the command's start. The record ends at its version.
    pub(super) fn new(selector: Selector, barrier: &ClusterMap) -> Self {
        Self {
            deletion: DatedDeletion {
                record: DeletionRecord::new(
                    selector,
                    barrier.get_version(),
                    &barrier.get_history(),
                ),
                unix_seconds: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs(),
                is_time_upper_bound: false,
            },
            barrier: Some(barrier.get_position()),
        }
    }

    /// Returns whether the record spares the outcomes that were saved after its command. One of release
    /// 0.7.0 does not: it ends at the next map version, whenever that commits.
    pub fn is_bounded(&self) -> bool {
        self.barrier.is_some() || self.deletion.record.predates_age_counter
    }

    /// Returns whether `map` comes from disks that precede the command. Any other map has the deletion
    /// if that has committed.
    pub fn is_newer_than(&self, map: &ClusterMap) -> bool {
        (self.barrier).is_none_or(|barrier| !map.has_ancestor(barrier))
    }

    pub(super) fn create_file(&self, config: &ClusterConfig) -> anyhow::Result<PendingFile> {
        let file_name = format!("{FILE_NAME_PREFIX}{:016x}.txt", rand::random::<u64>());
        let path = RestoreLog::get_path(config).with_file_name(file_name);
        write_private_file(&path, &encode_checksummed_line(self))?;
        Ok(PendingFile(path))
    }
}

pub(super) struct PendingFile(PathBuf);

impl PendingFile {
    pub fn remove_file(self) -> anyhow::Result<()> {
        std::fs::remove_file(&self.0).with_context(|| format!("cannot remove {}", self.0.display()))
    }
}

impl RestoreLog {
    pub fn read_pending_deletions(config: &ClusterConfig) -> anyhow::Result<Vec<PendingDeletion>> {
        let directory = Self::get_path(config).with_file_name(".");
        let files = match (directory.read_dir()).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            files => files.with_context(|| format!("cannot read {}", directory.display()))?,
        };
        let mut deletions = Vec::new();
        for file in files {
            if (file.file_name().to_string_lossy()).starts_with(FILE_NAME_PREFIX) {
                let remedy = "remove the file and repeat its `delete`";
                deletions.append(&mut Self::read_path(&file.path(), remedy)?);
            }
        }
        Ok(deletions)
    }
}

#[cfg(test)]
mod tests {
    use nearfield_daemon::checksummed_line::decode_checksummed_line;
    use nearfield_membership::{ClusterId, History};

    use super::*;

    #[test]
    fn a_record_of_0_7_0_is_readable_but_unbounded() {
        let history = History::without_terms(ClusterId(u64::MAX));
        let deletion = DatedDeletion {
            record: DeletionRecord::new(Selector::new("/f".parse().unwrap()), 5, &history),
            unix_seconds: 100,
            is_time_upper_bound: false,
        };
        let pending: PendingDeletion =
            decode_checksummed_line(&encode_checksummed_line(&deletion)).unwrap();
        assert_eq!(pending.deletion, deletion);
        assert!(!pending.is_bounded());
    }
}
