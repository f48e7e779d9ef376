//! Classifies failures as corruption, which discards the store, or as I/O errors, which do not.

use std::io::{self, ErrorKind};
use std::path::Path;

use nearfield_claims::StorageError;

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

/// Converts an error to a [`StorageError`] that names the file or directory.
pub(crate) trait PathContext<T> {
    fn with_path(self, path: &Path) -> Result<T>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|error| {
            let message = format!("{}: {error}", path.display());
            match error.kind() {
                // The store opens only files that it wrote, so one is missing or truncated.
                ErrorKind::NotFound
                | ErrorKind::UnexpectedEof
                | ErrorKind::InvalidData
                | ErrorKind::InvalidInput => StorageError::Corrupt(message),
                _ => StorageError::Io(message),
            }
        })
    }
}

impl<T> PathContext<T> for nix::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|errno| StorageError::Io(format!("{}: {errno}", path.display())))
    }
}

impl<T> PathContext<T> for lsm_tree::Result<T> {
    fn with_path(self, path: &Path) -> Result<T> {
        self.map_err(|error| match error {
            lsm_tree::Error::Io(error) => error,
            error => io::Error::new(ErrorKind::InvalidData, error),
        })
        .with_path(path)
    }
}

pub(crate) fn build_corruption_error(path: &Path, reason: &str) -> StorageError {
    StorageError::Corrupt(format!("{}: {reason}", path.display()))
}
