//! Tells with one `stat` whether the entries of a directory may have changed.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// Two changes within this time may get the same `ctime`.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(1);

/// The device and the inode number.
pub(super) type FileId = (u64, u64);

pub(super) fn get_file_id(metadata: &Metadata) -> FileId {
    (metadata.dev(), metadata.ino())
}

#[derive(Clone, Copy)]
pub(super) struct DirectoryStamp {
    /// `None` for a missing directory.
    pub id: Option<FileId>,
    change_time: Duration,
    is_recent: bool,
}

impl DirectoryStamp {
    /// Must precede the reading of the entries.
    pub fn read(path: &Path) -> Self {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let metadata = path.metadata().ok();
        let change_time = metadata.as_ref().map_or(Duration::ZERO, |metadata| {
            Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32)
        });
        Self {
            id: metadata.as_ref().map(get_file_id),
            change_time,
            is_recent: now.abs_diff(change_time) <= TIMESTAMP_RESOLUTION,
        }
    }

    pub fn may_differ_from(self, earlier: Self) -> bool {
        earlier.is_recent || (self.id, self.change_time) != (earlier.id, earlier.change_time)
    }
}
