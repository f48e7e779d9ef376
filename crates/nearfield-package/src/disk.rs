//! What all packages of a node share: one inode for each distinct file, and the disk's free space.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use crate::{FileEntry, PackageError, describe_io};

/// Has a hard link to each distinct file, named by the digest of its [`FileEntry`].
const OBJECTS_DIRECTORY: &str = "objects";

pub(crate) struct Disk {
    pub directory: PathBuf,
    /// The free space that packages leave to results.
    pub reserved_bytes: AtomicU64,
    write_lock: Mutex<()>,
}

impl Disk {
    pub fn new(directory: PathBuf, reserved_bytes: u64) -> Self {
        Self {
            directory,
            reserved_bytes: reserved_bytes.into(),
            write_lock: Mutex::default(),
        }
    }

    /// Every change to a link or to a shared file holds this lock.
    pub fn lock_writes(&self) -> MutexGuard<'_, ()> {
        self.write_lock.lock().expect("no holder panics")
    }

    /// Fails unless `byte_count` more bytes would leave the reserved space free.
    pub fn check_space(&self, byte_count: u64) -> Result<(), PackageError> {
        let usage = nix::sys::statvfs::statvfs(&self.directory)
            .map_err(|errno| describe_io(&self.directory)(errno.into()))?;
        let free_bytes = usage.blocks_available() * usage.fragment_size();
        let reserved_bytes = self.reserved_bytes.load(Ordering::Relaxed);
        match free_bytes >= reserved_bytes.saturating_add(byte_count) {
            true => Ok(()),
            false => Err(PackageError::NoSpace {
                byte_count,
                free_bytes,
                reserved_bytes,
            }),
        }
    }

    pub fn get_object_path(&self, entry: &FileEntry) -> PathBuf {
        let name = hex::encode(entry.compute_digest());
        self.directory.join(OBJECTS_DIRECTORY).join(name)
    }

    /// Makes sure that `path` exists, as a link to the object of `entry` if it is new. Without such
    /// an object, `path` becomes it. The content may be incomplete either way.
    pub fn link_object(&self, path: &Path, entry: &FileEntry) -> std::io::Result<()> {
        let object_path = self.get_object_path(entry);
        fs::create_dir_all(path.parent().expect("the path is inside a package"))?;
        fs::create_dir_all(self.directory.join(OBJECTS_DIRECTORY))?;
        let _guard = self.lock_writes();
        // A file that cannot be linked, as when its object has the most links possible, stands alone.
        if !path.exists() && fs::hard_link(&object_path, path).is_err() {
            fs::File::create_new(path)?;
        }
        let _ = fs::hard_link(path, object_path);
        Ok(())
    }

    /// The caller holds the write lock.
    pub fn delete_unlinked_objects(&self) -> Result<(), PackageError> {
        list_directory(&self.directory.join(OBJECTS_DIRECTORY))
            .filter(|path| path.metadata().is_ok_and(|metadata| metadata.nlink() == 1))
            .try_for_each(|path| fs::remove_file(&path).map_err(describe_io(&path)))
    }
}

/// Drops the clean cached pages of `path`, so that the next read returns what the disk has.
///
/// Linux marks a page clean even if its writeback fails, and reports that failure only once. So neither
/// a cached read nor a later successful sync proves that the disk has the bytes.
pub(crate) fn evict_cached_pages(path: &Path) -> std::io::Result<()> {
    let advice = PosixFadviseAdvice::POSIX_FADV_DONTNEED;
    Ok(posix_fadvise(fs::File::open(path)?, 0, 0, advice)?)
}

/// Syncs a file or a directory.
pub(crate) fn sync_path(path: &Path) -> std::io::Result<()> {
    fs::File::open(path)?.sync_all()
}

/// A directory that cannot be read counts as empty.
pub(crate) fn list_directory(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|entry| entry.path())
}
