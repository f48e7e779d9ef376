//! The file that marks a directory as a complete store and names its format version.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use nearfield_claims::StorageError;

use crate::directory::resync_directory;
use crate::error::{PathContext, Result, build_corruption_error};

const FILE_NAME: &str = "format";
const INCOMPLETE_FILE_NAME: &str = "incomplete";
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

/// Writes the format file. Every start repeats this, in place,
/// because the previous process may have failed to sync it.
pub(crate) fn write_format(directory: &Path) -> Result<()> {
    let path = directory.join(FILE_NAME);
    let mut options = File::options();
    let file = options.write(true).create(true).truncate(false).open(&path);
    file.and_then(|file| {
        file.write_all_at(format!("{PREFIX}{FORMAT_VERSION}\n").as_bytes(), 0)?;
        file.sync_all()
    })
    .with_path(&path)?;
    resync_directory(directory)?;
    resync_directory(&directory.join(".."))
}

/// Marks `directory` as a store that has never been opened, until [`finish_creation`].
pub(crate) fn start_creation(directory: &Path) -> Result<()> {
    let path = directory.join(INCOMPLETE_FILE_NAME);
    File::create(&path).with_path(&path)?;
    resync_directory(directory)
}

pub(crate) fn finish_creation(directory: &Path) -> Result<()> {
    write_format(directory)?;
    let path = directory.join(INCOMPLETE_FILE_NAME);
    fs::remove_file(&path).with_path(&path)?;
    resync_directory(directory)
}

pub(crate) fn is_incomplete(directory: &Path) -> bool {
    directory.join(INCOMPLETE_FILE_NAME).exists()
}
