//! Tracks disk space, so that the event loop reads it without a system call.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use nix::sys::statvfs::statvfs;

use crate::StoreSettings;
use crate::directory::sum_file_lengths;
use crate::error::{PathContext, Result};
use crate::log::FILE_COUNT;
use crate::results::Results;
use crate::tree::TreeStatistics;

/// A store's disk space, measured about once a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskUsage {
    pub used_bytes: u64,
    /// What may be written before the store reaches its free-space floor or its `max_bytes`.
    pub free_bytes: u64,
    /// The free space that the store needs above its floor, for a copy of its tables and its index.
    pub table_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) enum Job {
    Flush,
    Compaction,
    Merge,
    IndexMerge,
}

pub(crate) struct SpaceMonitor {
    directory: PathBuf,
    settings: StoreSettings,
    used_bytes: AtomicU64,
    free_bytes: AtomicU64,
    available_bytes: AtomicU64,
    table_bytes: AtomicU64,
    tree_bytes: AtomicU64,
    /// `statvfs` shows neither a user's quota nor a lack of space that has ended since.
    /// Indexed by [`Job`].
    has_failed_write: [AtomicBool; 4],
}

impl SpaceMonitor {
    pub fn new(directory: &Path, settings: StoreSettings) -> Self {
        Self {
            directory: directory.to_owned(),
            settings,
            used_bytes: AtomicU64::new(0),
            free_bytes: AtomicU64::new(0),
            available_bytes: AtomicU64::new(0),
            table_bytes: AtomicU64::new(0),
            tree_bytes: AtomicU64::new(0),
            has_failed_write: Default::default(),
        }
    }

    /// Makes the store count as full while `has_failed_write` is set. Returns the previous value.
    pub fn set_failed_write(&self, job: Job, has_failed_write: bool) -> bool {
        self.has_failed_write[job as usize].swap(has_failed_write, Ordering::Relaxed)
    }

    pub fn get_usage(&self) -> DiskUsage {
        DiskUsage {
            used_bytes: self.used_bytes.load(Ordering::Relaxed),
            table_bytes: self.table_bytes.load(Ordering::Relaxed),
            free_bytes: if self
                .has_failed_write
                .iter()
                .any(|flag| flag.load(Ordering::Relaxed))
            {
                0
            } else {
                self.free_bytes.load(Ordering::Relaxed)
            },
        }
    }

    /// Returns the file system's available bytes, including the floor.
    pub fn get_available_bytes(&self) -> u64 {
        self.available_bytes.load(Ordering::Relaxed)
    }

    /// Returns the length of the tree's files.
    pub fn get_tree_bytes(&self) -> u64 {
        self.tree_bytes.load(Ordering::Relaxed)
    }

    /// Updates the usage, and returns the new value of [`Self::get_available_bytes`].
    pub fn measure_usage(&self, tree: &TreeStatistics, results: &Results) -> Result<u64> {
        let (result_bytes, index_bytes) = results.measure_bytes();
        let table_bytes = tree.table_bytes + index_bytes;
        let statistics = statvfs(&self.directory).with_path(&self.directory)?;
        let available_bytes = statistics.blocks_available() * statistics.fragment_size();
        // A full store needs room for a copy of its tables, to compact its deletions.
        let mut free_bytes = available_bytes
            .saturating_sub(self.settings.free_space_floor_bytes)
            .saturating_sub(table_bytes);
        let mut used_bytes =
            tree.used_bytes + result_bytes + FILE_COUNT * self.settings.log_segment_bytes;
        if let Some(max_bytes) = self.settings.max_bytes {
            used_bytes = sum_file_lengths(&self.directory);
            free_bytes = free_bytes.min(max_bytes.saturating_sub(used_bytes));
        }
        self.table_bytes.store(table_bytes, Ordering::Relaxed);
        self.tree_bytes.store(tree.used_bytes, Ordering::Relaxed);
        self.used_bytes.store(used_bytes, Ordering::Relaxed);
        self.free_bytes.store(free_bytes, Ordering::Relaxed);
        self.available_bytes
            .store(available_bytes, Ordering::Relaxed);
        Ok(available_bytes)
    }
}
