//! The log of revocations and deletions on the operator's machine, which `restore` applies again.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nearfield_membership::{ClusterId, ClusterMap, Deletion};
use nearfield_wire::{Selector, compute_sha256};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::config::ClusterConfig;

const FILE_NAME: &str = "restore-log-v1.txt";
const CHECKSUM_BYTES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum LogEntry {
    /// The signed revocation of a token's name or of a node.
    Revocation(String),
    Deletion(DatedDeletion),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DatedDeletion {
    pub cluster_id: ClusterId,
    pub deletion: Deletion,
    /// The second in which the deletion had committed.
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

impl DatedDeletion {
    /// Returns the selector for a map that lacks the deletion. Such a map reuses version numbers, so
    /// only time separates the deleted outcomes from later ones.
    pub fn get_bounded_selector(&self) -> Selector {
        let end = self.unix_seconds.saturating_add(1);
        self.deletion.selector.restrict_to_saved_before(end)
    }

    /// Returns whether `map` has the deletion itself, or one with a time bound that covers it.
    pub fn is_in_map(&self, map: &ClusterMap) -> bool {
        (map.get_deletions().iter()).any(|entry| self.is_applied_by(map.get_cluster_id(), entry))
    }

    /// Returns whether `entry` of the cluster `cluster_id` is this deletion, or its restoration.
    pub fn matches_entry(&self, cluster_id: ClusterId, entry: &Deletion) -> bool {
        (cluster_id == self.cluster_id && *entry == self.deletion)
            || entry.selector == self.get_bounded_selector()
    }

    fn is_applied_by(&self, cluster_id: ClusterId, entry: &Deletion) -> bool {
        self.matches_entry(cluster_id, entry)
            || (entry.selector.saved_before.is_some()
                && entry.selector.covers(&self.get_bounded_selector()))
    }
}

/// The log, opened for appending.
pub struct RestoreLog {
    path: PathBuf,
    file: File,
}

impl RestoreLog {
    /// A cluster without credentials is local, and has its log in its data directory.
    pub fn get_path(config: &ClusterConfig) -> PathBuf {
        let directory = config.credentials.as_ref();
        directory.unwrap_or(&config.data_directory).join(FILE_NAME)
    }

    pub fn open(config: &ClusterConfig) -> anyhow::Result<Self> {
        let path = Self::get_path(config);
        let file = open_durably(&path).with_context(|| describe_write_failure(&path))?;
        Ok(Self { path, file })
    }

    /// Returns once `entries` are synced. Earlier damage does not prevent that.
    pub fn append_entries(self, entries: &[LogEntry]) -> anyhow::Result<()> {
        let mut lines = String::from_iter(entries.iter().map(encode_checksummed_line));
        let mut append = || {
            self.file.lock()?;
            let mut last_byte = [b'\n'];
            if let Some(offset) = self.file.metadata()?.len().checked_sub(1) {
                self.file.read_exact_at(&mut last_byte, offset)?;
            }
            if last_byte != [b'\n'] {
                lines.insert(0, '\n');
            }
            (&self.file).write_all(lines.as_bytes())?;
            self.file.sync_data()
        };
        append().with_context(|| describe_write_failure(&self.path))
    }

    /// Reads every entry, or fails. A missing log has none.
    pub fn read_entries(config: &ClusterConfig) -> anyhow::Result<Vec<LogEntry>> {
        let path = Self::get_path(config);
        let content = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            content => content.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let text = String::from_utf8_lossy(&content);
        (text.trim_start_matches('\u{feff}').lines().zip(1..))
            .filter(|(line, _)| !line.trim().is_empty())
            .map(|(line, line_number)| {
                decode_checksummed_line(line).with_context(|| {
                    format!(
                        "line {line_number} of {} is damaged; replace it from a copy of the log, or remove it and repeat its `revoke` or `delete`",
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

fn describe_write_failure(path: &Path) -> String {
    format!("cannot append to {}", path.display())
}

/// Encodes `value` as the line `CHECKSUM JSON`. Without the checksum, damage could widen a deletion.
pub fn encode_checksummed_line(value: &impl Serialize) -> String {
    let json = serde_json::to_string(value).expect("logged types have text keys");
    format!("{} {json}\n", compute_checksum(&json))
}

pub fn decode_checksummed_line<T: DeserializeOwned>(line: &str) -> anyhow::Result<T> {
    let (checksum, json) = line.trim().split_once(' ').unwrap_or_default();
    ensure!(checksum == compute_checksum(json), "checksum mismatch");
    Ok(serde_json::from_str(json)?)
}

fn compute_checksum(json: &str) -> String {
    hex::encode(&compute_sha256(json.as_bytes())[..CHECKSUM_BYTES])
}
