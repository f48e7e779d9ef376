//! The write-ahead log: numbered segments that alternate between two preallocated files.
//!
//! Segment `n` overwrites segment `n - 2` once that is in the tree. Overwriting changes no file
//! size or block allocation, so a sync writes data only. The files are opened with `O_DSYNC`, so
//! one system call writes and syncs.

mod allocation;
mod frame;
mod recovery;
mod salvage;
mod syncer;
mod writer;

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nix::errno::Errno;
use nix::fcntl::posix_fallocate;
use nix::libc::O_DSYNC;
pub(crate) use recovery::{RecoveredLog, recover_log};
pub(crate) use salvage::read_intact_payloads;
pub(crate) use syncer::Syncer;
pub(crate) use writer::LogWriter;

use crate::checkpoint::Checkpoint;
use crate::directory::allocate_for_overwrites;
use crate::error::{PathContext, Result, build_corruption_error, is_out_of_space};
use crate::write_buffer::WriteBuffer;

/// The number of log files, and so of segments that may be missing from the tree.
pub(crate) const FILE_COUNT: u64 = 2;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LogPosition {
    pub segment: u64,
    pub offset: u64,
}

/// The writes of a finished log segment.
#[derive(Clone)]
pub(crate) struct SealedSegment {
    pub buffer: Arc<WriteBuffer>,
    pub checkpoint: Checkpoint,
}

pub(crate) struct LogFiles {
    files: Vec<(File, PathBuf)>,
    segment_bytes: u64,
}

impl LogFiles {
    /// Creates the files. Recovery writes all their blocks, so that no later sync changes an extent.
    pub fn create(directory: &Path, segment_bytes: u64) -> Result<Self> {
        for index in 0..FILE_COUNT {
            let path = get_file_path(directory, index);
            let file = File::create(&path).with_path(&path)?;
            allocate_for_overwrites(&file, segment_bytes).with_path(&path)?;
            file.sync_all().with_path(&path)?;
        }
        Self::open(directory, segment_bytes)
    }

    pub fn open(directory: &Path, segment_bytes: u64) -> Result<Self> {
        let mut files = Vec::new();
        for index in 0..FILE_COUNT {
            let path = get_file_path(directory, index);
            let mut options = File::options();
            let file = options
                .write(true)
                .custom_flags(O_DSYNC)
                .open(&path)
                .with_path(&path)?;
            if file.metadata().with_path(&path)?.len() == 0 {
                return Err(build_corruption_error(&path, "the file is empty"));
            }
            files.push((file, path));
        }
        let files = Self {
            files,
            segment_bytes,
        };
        // A copied file may be sparse, and `segment_bytes` may have grown. On a full disk the files
        // keep their lengths, which limit the writer.
        for index in 0..FILE_COUNT {
            files.allocate_range(index, 0..segment_bytes.max(files.read_file_length(index)?))?;
        }
        Ok(files)
    }

    /// Allocates `range` in the file of `segment`. Returns false if the disk is full.
    fn allocate_range(&self, segment: u64, range: Range<u64>) -> Result<bool> {
        let (file, path) = self.get_file(segment);
        loop {
            match posix_fallocate(file, range.start as i64, (range.end - range.start) as i64) {
                Err(Errno::EINTR) => {}
                Err(errno) if is_out_of_space(&errno.into()) => return Ok(false),
                result => return result.map(|()| true).with_path(path),
            }
        }
    }

    fn read_file_length(&self, segment: u64) -> Result<u64> {
        let (file, path) = self.get_file(segment);
        Ok(file.metadata().with_path(path)?.len())
    }

    /// Shrinks the file that `segment` is about to overwrite, if a slow flush has made it grow.
    fn trim_segment(&self, segment: u64) -> Result<()> {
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

/// A write buffer has room for a segment that outgrows its size. Untouched pages cost nothing.
fn get_buffer_capacity(segment_bytes: u64) -> usize {
    2 * segment_bytes as usize
}

fn get_file_path(directory: &Path, index: u64) -> PathBuf {
    directory.join(format!("log-{index}"))
}
