//! Locks, syncs and measures directories.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use nearfield_replication::StorageError;
use nix::fcntl::posix_fallocate;
use nix::libc::{EIO, FS_IOC_GETFLAGS, FS_IOC_SETFLAGS, c_int, ioctl};
use walkdir::WalkDir;

use crate::error::{PathContext, Result, build_corruption_error, is_out_of_space};
use crate::threads::NO_PANIC;

/// A directory is not measured again for this many times as long as its last measurement took.
const MEASUREMENT_PAUSE_FACTOR: u32 = 50;

/// The file attribute that `chattr +C` sets.
const FS_NOCOW_FL: c_int = 0x0080_0000;

/// Allocates `length` bytes of `file` if it is empty, such that overwriting them needs no space.
///
/// btrfs would copy them on each write, and still does so for a file below 4 KiB. Other file systems
/// ignore or refuse the attribute.
pub fn allocate_for_overwrites(file: &File, length: u64) -> io::Result<()> {
    if file.metadata()?.len() > 0 {
        return Ok(());
    }
    let mut flags: c_int = 0;
    // SAFETY: both requests take a pointer to an `int`, which outlives the calls.
    unsafe {
        if ioctl(file.as_raw_fd(), FS_IOC_GETFLAGS, &raw mut flags) == 0 {
            flags |= FS_NOCOW_FL;
            ioctl(file.as_raw_fd(), FS_IOC_SETFLAGS, &raw const flags);
        }
    }
    Ok(posix_fallocate(file, 0, length as i64)?)
}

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
    try_resync_directory(directory).with_path(directory)
}

pub(crate) fn try_resync_directory(directory: &Path) -> io::Result<()> {
    let path = directory.join(format!(".sync-{:016x}", rand::random::<u64>()));
    match File::create(&path).and_then(|_| fs::remove_file(&path)) {
        // A node on a full disk must still start, to serve its stored results.
        Err(error) if is_out_of_space(&error) => {}
        result => result?,
    }
    File::open(directory)?.sync_all()
}

/// Calls `read`, which only reads under `path`, and reports a bad sector as corruption.
///
/// A sector is bad if its read fails again after the disk has completed a sync. An outage of the
/// whole disk must not count, because salvage would cost the node its place in every shard.
pub(crate) fn read_with_diagnosis<T>(
    path: &Path,
    mut read: impl FnMut() -> io::Result<T>,
) -> Result<T> {
    let is_device_error = |error: &io::Error| error.raw_os_error() == Some(EIO);
    match read() {
        Err(error) if is_device_error(&error) => {}
        result => return result.with_path(path),
    }
    resync_directory(path.parent().unwrap_or(path))?;
    match read() {
        Err(error) if is_device_error(&error) => {
            Err(build_corruption_error(path, &error.to_string()))
        }
        result => result.with_path(path),
    }
}

pub(crate) fn sum_file_lengths(directory: &Path) -> u64 {
    WalkDir::new(directory)
        .into_iter()
        .filter_map(|entry| entry.ok()?.metadata().ok())
        .filter(|metadata| metadata.is_file())
        .map(|metadata| metadata.len())
        .sum()
}

/// The total length of the files in a directory, which may hold tens of thousands.
pub(crate) struct DirectorySize {
    path: PathBuf,
    is_outdated: AtomicBool,
    /// The last result, and the earliest time of the next measurement.
    measurement: Mutex<(u64, Instant)>,
}

impl DirectorySize {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            is_outdated: AtomicBool::new(true),
            measurement: Mutex::new((0, Instant::now())),
        }
    }

    pub fn invalidate(&self) {
        self.is_outdated.store(true, Ordering::Relaxed);
    }

    pub fn measure_bytes(&self) -> u64 {
        let (byte_count, next_time) = &mut *self.measurement.lock().expect(NO_PANIC);
        let start_time = Instant::now();
        if start_time >= *next_time && self.is_outdated.swap(false, Ordering::Relaxed) {
            *byte_count = sum_file_lengths(&self.path);
            *next_time = start_time + MEASUREMENT_PAUSE_FACTOR * start_time.elapsed();
        }
        *byte_count
    }
}
