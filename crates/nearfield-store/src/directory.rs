//! Locks and syncs directories.

use std::fs::{self, File};
use std::path::Path;

use nearfield_claims::StorageError;

use crate::error::{PathContext, Result, is_out_of_space};

/// Creates `directory` if necessary, and locks it until the returned file is dropped.
pub(crate) fn lock_directory(directory: &Path) -> Result<File> {
    fs::create_dir_all(directory).with_path(directory)?;
    let lock = File::open(directory).with_path(directory)?;
    lock.try_lock().map_err(|error| {
        let directory = directory.display();
        StorageError::Io(format!("{directory} is in use by another process: {error}"))
    })?;
    Ok(lock)
}

/// Makes the entries of `directory` durable, even if an earlier sync of them failed.
///
/// A failed sync leaves the directory clean in the page cache, so this first changes an entry.
pub(crate) fn resync_directory(directory: &Path) -> Result<()> {
    let path = directory.join(format!(".sync-{:016x}", rand::random::<u64>()));
    match File::create(&path).and_then(|_| fs::remove_file(&path)) {
        // A node on a full disk must still start, to serve its stored results.
        Err(error) if is_out_of_space(&error) => {}
        result => result.with_path(&path)?,
    }
    (File::open(directory).and_then(|file| file.sync_all())).with_path(directory)
}
