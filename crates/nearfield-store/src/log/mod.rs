//! The write-ahead log: numbered segments that alternate between two preallocated files.
//!
//! Segment `n` overwrites segment `n - 2` once that is in the tree. Overwriting changes no file
//! size or block allocation, so a sync writes data only.

mod frame;
mod recovery;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nix::fcntl::posix_fallocate;

use crate::error::{PathContext, Result, build_corruption_error};
use frame::{FrameHeader, HEADER_LENGTH};
pub(crate) use recovery::recover_log;

/// The number of log files, and so of segments that may be missing from the tree.
pub(crate) const FILE_COUNT: u64 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogPosition {
    pub segment: u64,
    pub offset: u64,
}

/// Where replay starts. Each flush stores one in the tree, atomically with its entries.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Checkpoint {
    /// The first segment that is not in the tree.
    pub next_segment: u64,
    /// A random value per store, so that a stored value cannot imitate a frame.
    pub salt: u64,
}

pub(crate) struct LogFiles {
    files: Vec<(File, PathBuf)>,
    segment_bytes: u64,
}

impl LogFiles {
    pub fn open(directory: &Path, segment_bytes: u64, should_create: bool) -> Result<Self> {
        let mut files = Vec::new();
        for index in 0..FILE_COUNT {
            let path = directory.join(format!("log-{index}"));
            let file = File::options()
                .write(true)
                .create(should_create)
                .truncate(should_create)
                .open(&path)
                .with_path(&path)?;
            if !should_create && file.metadata().with_path(&path)?.len() == 0 {
                return Err(build_corruption_error(&path, "the file is empty"));
            }
            // Reserved blocks let running executions finish if another program fills the disk.
            posix_fallocate(&file, 0, segment_bytes as i64).with_path(&path)?;
            files.push((file, path));
        }
        Ok(Self {
            files,
            segment_bytes,
        })
    }

    pub fn sync_segment(&self, segment: u64) -> Result<()> {
        let (file, path) = self.get_file(segment);
        file.sync_data().with_path(path)
    }

    /// Shrinks the file of a flushed segment that grew while it waited for the previous flush.
    pub fn trim_segment(&self, segment: u64) -> Result<()> {
        let (file, path) = self.get_file(segment);
        if file.metadata().with_path(path)?.len() > 2 * self.segment_bytes {
            file.set_len(self.segment_bytes).with_path(path)?;
        }
        Ok(())
    }

    fn get_file(&self, segment: u64) -> &(File, PathBuf) {
        &self.files[(segment % FILE_COUNT) as usize]
    }
}

/// Collects records into a frame, and writes each frame with one system call.
pub(crate) struct LogWriter {
    files: Arc<LogFiles>,
    salt: u64,
    position: LogPosition,
    segment_limit: u64,
    /// Space for the header, followed by the records that have not been written.
    frame: Vec<u8>,
}

impl LogWriter {
    /// The frame buffer shrinks to this after a large result.
    const RETAINED_CAPACITY: usize = 256 * 1024;

    pub fn new(files: Arc<LogFiles>, salt: u64, position: LogPosition) -> Self {
        Self {
            salt,
            position,
            // Replicas fill at equal rates. A random first limit keeps them from flushing together.
            segment_limit: rand::random_range(files.segment_bytes / 8..=files.segment_bytes),
            frame: vec![0; HEADER_LENGTH],
            files,
        }
    }

    /// Returns the end of the last frame written.
    pub fn get_position(&self) -> LogPosition {
        self.position
    }

    pub fn is_segment_full(&self) -> bool {
        self.position.offset >= self.segment_limit
    }

    pub fn append_record(&mut self, key: &[u8], value: Option<&[u8]>) {
        frame::encode_record(key, value, &mut self.frame);
    }

    /// Writes the appended records. `synced_position` is the end of the log's durable prefix.
    pub fn write_records(&mut self, synced_position: LogPosition) -> Result<()> {
        if self.frame.len() == HEADER_LENGTH {
            return Ok(());
        }
        self.write_frame(synced_position)
    }

    /// Ends the segment, and returns the checkpoint to store with its entries. The segment before
    /// it must be in the tree, since its file is overwritten next.
    pub fn finish_segment(&mut self, synced_position: LogPosition) -> Result<Checkpoint> {
        self.write_records(synced_position)?;
        // An empty frame proves to recovery that no write is missing before the next segment.
        self.write_frame(synced_position)?;
        self.position = LogPosition {
            segment: self.position.segment + 1,
            offset: 0,
        };
        self.segment_limit = self.files.segment_bytes;
        Ok(Checkpoint {
            next_segment: self.position.segment,
            salt: self.salt,
        })
    }

    fn write_frame(&mut self, synced_position: LogPosition) -> Result<()> {
        let header = FrameHeader {
            position: self.position,
            synced_position,
        };
        header.encode(self.salt, &mut self.frame);
        let (file, path) = self.files.get_file(self.position.segment);
        file.write_all_at(&self.frame, self.position.offset)
            .with_path(path)?;
        self.position.offset += self.frame.len() as u64;
        self.frame.truncate(HEADER_LENGTH);
        self.frame.shrink_to(Self::RETAINED_CAPACITY);
        Ok(())
    }
}
