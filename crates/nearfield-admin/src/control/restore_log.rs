//! The log of revocations and deletions on the operator's machine, which `restore` applies again.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use nearfield_daemon::checksummed_line::{decode_checksummed_line, encode_checksummed_line};
use nearfield_daemon::config::ClusterConfig;
use nearfield_membership::DeletionRecord;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::restore_log_migration::StoredDeletion;

const FILE_NAME: &str = "restore-log-v1.txt";
const HISTORY_FILE_NAME: &str = "restore-history-v1.txt";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LogEntry {
    /// The signed revocation of a token's name or of a node.
    Revocation(String),
    Deletion(DatedDeletion),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredDeletion")]
pub struct DatedDeletion {
    pub record: DeletionRecord,
    /// When the command ran, by the operator's clock. It selects no outcome.
    pub unix_seconds: u64,
    /// If set, `unix_seconds` is only the time of a backup that found the deletion in the map.
    pub is_time_upper_bound: bool,
}

impl LogEntry {
    pub fn as_revocation(&self) -> Option<&String> {
        match self {
            Self::Revocation(signed) => Some(signed),
            Self::Deletion(_) => None,
        }
    }

    pub fn as_deletion(&self) -> Option<&DatedDeletion> {
        match self {
            Self::Revocation(_) => None,
            Self::Deletion(deletion) => Some(deletion),
        }
    }
}

/// The log, opened for appending.
pub struct RestoreLog {
    path: PathBuf,
    file: File,
}

impl RestoreLog {
    pub fn get_path(config: &ClusterConfig) -> PathBuf {
        config.get_restore_directory().join(FILE_NAME)
    }

    /// Returns the file in which `restore` records what it has finished.
    pub fn get_history_path(config: &ClusterConfig) -> PathBuf {
        Self::get_path(config).with_file_name(HISTORY_FILE_NAME)
    }

    pub fn open(config: &ClusterConfig) -> anyhow::Result<Self> {
        Self::open_path(Self::get_path(config))
    }

    /// Opens another file of checksummed lines.
    pub(super) fn open_path(path: PathBuf) -> anyhow::Result<Self> {
        let file = open_durably(&path).with_context(|| describe_write_failure(&path))?;
        Ok(Self { path, file })
    }

    /// Returns once `entries` are synced. Earlier damage does not prevent that, and a failure
    /// leaves no partial line.
    pub fn append_entries(self, entries: &[impl Serialize]) -> anyhow::Result<()> {
        let mut lines = String::from_iter(entries.iter().map(encode_checksummed_line));
        let mut append = || {
            self.file.lock()?;
            let mut last_byte = [b'\n'];
            let length = self.file.metadata()?.len();
            if let Some(offset) = length.checked_sub(1) {
                self.file.read_exact_at(&mut last_byte, offset)?;
            }
            if last_byte != [b'\n'] {
                lines.insert(0, '\n');
            }
            let result =
                ((&self.file).write_all(lines.as_bytes())).and_then(|()| self.file.sync_data());
            if result.is_err() {
                self.file.set_len(length)?;
                self.file.sync_data()?;
            }
            result
        };
        append().with_context(|| describe_write_failure(&self.path))
    }

    /// Reads every entry, or fails. A missing log has none.
    pub fn read_entries(config: &ClusterConfig) -> anyhow::Result<Vec<LogEntry>> {
        let remedy =
            "replace it from a copy of the log, or remove it and repeat its `revoke` or `delete`";
        Self::read_path(&Self::get_path(config), remedy)
    }

    /// Reads a file of checksummed lines. The error for a damaged one includes `remedy`.
    pub(super) fn read_path<T: DeserializeOwned>(
        path: &Path,
        remedy: &str,
    ) -> anyhow::Result<Vec<T>> {
        let content = match read_locked_file(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            content => content.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let text = String::from_utf8_lossy(&content);
        (text.trim_start_matches('\u{feff}').lines().zip(1..))
            .filter(|(line, _)| !line.trim().is_empty())
            .map(|(line, line_number)| {
                decode_checksummed_line(line).with_context(|| {
                    format!(
                        "line {line_number} of {} is damaged; {remedy}",
                        path.display()
                    )
                })
            })
            .collect()
    }
}

fn open_durably(path: &Path) -> io::Result<File> {
    let mut options = File::options();
    options.read(true).append(true).create(true).mode(0o600);
    let file = options.open(path)?;
    File::open(path.with_file_name("."))?.sync_all()?;
    Ok(file)
}

/// Waits for an append that is in progress.
fn read_locked_file(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut content) = (File::open(path)?, Vec::new());
    file.lock_shared()?;
    file.read_to_end(&mut content)?;
    Ok(content)
}

fn describe_write_failure(path: &Path) -> String {
    format!("cannot append to {}", path.display())
}
