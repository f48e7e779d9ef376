//! The file that marks a directory as a complete store and names its format version.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use nearfield_claims::StorageError;

use crate::error::{PathContext, Result, build_corruption_error};

const FILE_NAME: &str = "format";
const PREFIX: &str = "nearfield-store ";
const FORMAT_VERSION: u32 = 1;

/// Returns whether `directory` has a format file, or an error if it names another format.
pub(crate) fn check_format(directory: &Path) -> Result<bool> {
    let path = directory.join(FILE_NAME);
    if !path.try_exists().with_path(&path)? {
        return Ok(false);
    }
    let text = fs::read_to_string(&path).with_path(&path)?;
    match text.trim_end().strip_prefix(PREFIX).map(str::parse) {
        Some(Ok(FORMAT_VERSION)) => Ok(true),
        // Not corruption: a rollback to an older binary must not discard a newer store.
        Some(Ok(version)) => Err(StorageError::Io(format!(
            "{} has format version {version}, but this build reads only version {FORMAT_VERSION}",
            directory.display()
        ))),
        _ => Err(build_corruption_error(&path, "no format version")),
    }
}

/// Writes the format file. This is the last step of creating a store.
pub(crate) fn write_format(directory: &Path) -> Result<()> {
    let path = directory.join(FILE_NAME);
    fs::write(&path, format!("{PREFIX}{FORMAT_VERSION}\n")).with_path(&path)?;
    sync_path(&path)?;
    sync_path(directory)?;
    sync_path(&directory.join(".."))
}

pub(crate) fn remove_format(directory: &Path) -> io::Result<()> {
    fs::remove_file(directory.join(FILE_NAME))
}

pub(crate) fn sync_path(path: &Path) -> Result<()> {
    File::open(path)
        .and_then(|file| file.sync_all())
        .with_path(path)
}
