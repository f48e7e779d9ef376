//! Classifies failures as corruption, after which the store is salvaged and replaced, or as I/O errors.

use std::io::{self, ErrorKind};
use std::path::Path;

use nearfield_replication::StorageError;

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

pub(crate) type JobResult<T> = std::result::Result<T, JobError>;

/// Why a flush or compaction failed.
pub(crate) enum JobError {
    /// Another thread has failed, or is reopening or stopping the engine.
    Interrupted,
    /// The job may be repeated once the engine has been reopened.
    OutOfSpace(StorageError),
    Fatal(StorageError),
}

impl JobError {
    /// Classifies `error` by its code. Free space says nothing, since it may have changed again.
    pub fn from_engine(error: impl Into<lsm_tree::Error>, path: &Path) -> Self {
        let error = convert_engine_error(error.into());
        if error.kind() == ErrorKind::Interrupted {
            Self::Interrupted
        } else if is_out_of_space(&error) {
            Self::OutOfSpace(convert_io_error(&error, path))
        } else {
            Self::Fatal(convert_io_error(&error, path))
        }
    }
}

impl From<StorageError> for JobError {
    fn from(error: StorageError) -> Self {
        Self::Fatal(error)
    }
}

impl From<JobError> for StorageError {
    fn from(error: JobError) -> Self {
        match error {
            JobError::Interrupted => Self::Io("a compaction was interrupted".to_owned()),
            JobError::OutOfSpace(error) | JobError::Fatal(error) => error,
        }
    }
}

/// Returns whether `error` is `ENOSPC` or `EDQUOT`.
pub(crate) fn is_out_of_space(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
    )
}

fn convert_io_error(error: &io::Error, path: &Path) -> StorageError {
    let message = format!("{}: {error}", path.display());
    match error.kind() {
        // The store opens only files that it wrote, so one is missing or truncated.
        ErrorKind::NotFound
        | ErrorKind::UnexpectedEof
        | ErrorKind::InvalidData
        | ErrorKind::InvalidInput => StorageError::Corrupt(message),
        _ => StorageError::Io(message),
    }
}

pub(crate) fn convert_engine_error(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        error => io::Error::new(ErrorKind::InvalidData, error),
    }
}

/// Converts an error to a [`StorageError`] that names the file or directory.
pub(crate) trait PathContext<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|error| convert_io_error(&error, path))
    }
}

impl<T> PathContext<T> for nix::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|errno| StorageError::Io(format!("{}: {errno}", path.display())))
    }
}

impl<T> PathContext<T> for lsm_tree::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(convert_engine_error).with_path(path)
    }
}

pub(crate) fn build_corruption_error(path: &Path, reason: &str) -> StorageError {
    StorageError::Corrupt(format!("{}: {reason}", path.display()))
}
