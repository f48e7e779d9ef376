//! The `[store]` table of the cluster file.

use nearfield_wire::config::{InvalidKey, require};
use serde::{Deserialize, Serialize};

const MEBIBYTE: u64 = 1 << 20;

/// The limits of each compute node's store. The defaults let 150 stores share one host.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreSettings {
    /// The store counts as full when its file system has no more than this available.
    pub free_space_floor_bytes: u64,
    /// The store also counts as full when the files under its directory reach this total length.
    pub max_bytes: Option<u64>,
    /// The capacity of the cache of the blocks of tables.
    pub cache_bytes: u64,
    /// The limit of the in-memory filters of results, which need 1.6 bytes for each.
    pub index_bytes: u64,
    /// The size of each of the two log files, which also sets the size of a write buffer.
    pub log_segment_bytes: u64,
}

impl Default for StoreSettings {
    fn default() -> Self {
        Self {
            free_space_floor_bytes: 512 * MEBIBYTE,
            max_bytes: None,
            cache_bytes: 32 * MEBIBYTE,
            index_bytes: 224 * MEBIBYTE,
            log_segment_bytes: 8 * MEBIBYTE,
        }
    }
}

impl StoreSettings {
    pub fn validate(&self) -> Result<(), InvalidKey> {
        require(
            (64 << 10..=1 << 30).contains(&self.log_segment_bytes),
            "log_segment_bytes",
            "must be from 65536 (64 KiB) to 1073741824 (1 GiB)",
        )?;
        let log_bytes = 2 * self.log_segment_bytes;
        require(
            self.max_bytes.is_none_or(|max_bytes| max_bytes > log_bytes),
            "max_bytes",
            format!("must exceed the {log_bytes} bytes of the log (twice log_segment_bytes)"),
        )
    }
}
