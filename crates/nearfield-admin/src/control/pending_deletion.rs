//! Records a deletion from before its commit until the restore log has it.
//!
//! Each record is a file of its own beside the log, because a refused deletion must be taken back.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use anyhow::Context;
use nearfield_daemon::checksummed_line::encode_checksummed_line;
use nearfield_daemon::config::ClusterConfig;
use nearfield_transport::security::write_private_file;

use super::{DatedDeletion, RestoreLog};

const FILE_NAME_PREFIX: &str = "pending-deletion-v1-";

pub(super) struct PendingDeletion(PathBuf);

impl PendingDeletion {
    pub fn create_file(config: &ClusterConfig, deletion: &DatedDeletion) -> anyhow::Result<Self> {
        let file_name = format!("{FILE_NAME_PREFIX}{:016x}.txt", rand::random::<u64>());
        let path = RestoreLog::get_path(config).with_file_name(file_name);
        write_private_file(&path, &encode_checksummed_line(deletion))?;
        Ok(Self(path))
    }

    pub fn remove_file(self) -> anyhow::Result<()> {
        std::fs::remove_file(&self.0).with_context(|| format!("cannot remove {}", self.0.display()))
    }
}

impl RestoreLog {
    /// Reads the deletions that may have committed, but whose commands have not logged them.
    pub fn read_pending_deletions(config: &ClusterConfig) -> anyhow::Result<Vec<DatedDeletion>> {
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
