//! A directory in which system calls fail on request, and whose durable state is known.
//!
//! `statvfs` still reports free space, as it does under a quota or just before a disk fills.

use std::collections::HashSet;
use std::fs::{self, Metadata};
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use nix::errno::Errno;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use crate::page_cache::{Image, PageCache};

static DISKS: Mutex<Vec<(PathBuf, Arc<Mutex<State>>)>> = Mutex::new(Vec::new());

pub enum Call<'a> {
    Write {
        offset: usize,
        bytes: &'a [u8],
        /// Whether the descriptor has `O_DSYNC`.
        is_synced: bool,
    },
    Read {
        range: Range<usize>,
        /// Whether the descriptor has `O_DIRECT`.
        is_direct: bool,
    },
    Sync,
    /// Allocates the file up to this length.
    Allocate(usize),
    Unlink,
    /// Sets the attribute with which btrfs overwrites a file in place.
    DisableCopyOnWrite,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Calls that need space fail with this code until `clear_fault`.
    Full(Errno),
    /// One call fails with this code.
    Error(Errno),
    /// No further call has an effect until `clear_fault`, as if the process had been killed.
    Crash,
}

struct State {
    root: PathBuf,
    cache: PageCache,
    random: StdRng,
    fault: Option<Fault>,
    /// Whether an overwrite needs space too.
    is_copy_on_write: bool,
    /// The inodes that had `Call::DisableCopyOnWrite` while they were empty.
    in_place_inodes: HashSet<u64>,
    /// Whether `in_place_inodes` are exempt from `is_copy_on_write`, as on btrfs without snapshots.
    supports_in_place_files: bool,
    /// Negative once a call has failed.
    remaining_call_count: i64,
    /// The calls, counted from the first failure of a `Fault::Full`, that fail even if they only sync.
    later_failures: Range<i64>,
    /// A file, and the offset of a byte in it that cannot be read.
    bad_sector: Option<(PathBuf, usize)>,
    /// Whether the page cache still has that byte.
    is_bad_sector_cached: bool,
    /// While this is set, each call first adds the image of a power loss.
    images: Option<Vec<Image>>,
}

impl State {
    /// Returns the code with which `call` must fail.
    fn select_error(&mut self, call: &Call, metadata: &Metadata) -> Option<Errno> {
        let file_length = metadata.len() as usize;
        let is_in_place =
            self.supports_in_place_files && self.in_place_inodes.contains(&metadata.ino());
        let fault = self.fault?;
        let needs_space = match *call {
            Call::Write { offset, bytes, .. } => {
                self.is_copy_on_write && !is_in_place || offset + bytes.len() > file_length
            }
            Call::Allocate(length) => length > file_length,
            _ => false,
        };
        // On a full disk a sync can be the first call to fail. Later ones have nothing to allocate.
        let is_sync = matches!(
            call,
            Call::Sync
                | Call::Write {
                    is_synced: true,
                    ..
                }
        );
        if matches!(fault, Fault::Full(_)) && !needs_space && !is_sync {
            return None;
        }
        self.remaining_call_count -= 1;
        match (fault, self.remaining_call_count) {
            (Fault::Full(errno) | Fault::Error(errno), -1) => Some(errno),
            (Fault::Full(errno), ..-1) if needs_space => Some(errno),
            (Fault::Full(errno), count) if self.later_failures.contains(&(-1 - count)) => {
                Some(errno)
            }
            (Fault::Crash, ..0) => Some(Errno::EIO),
            _ => None,
        }
    }

    fn record_image(&mut self) {
        if let Some(images) = &mut self.images {
            let survival_probability = [0.0, 0.5, 1.0][self.random.random_range(0..3)];
            images.push((self.cache).build_image(
                &self.root,
                survival_probability,
                &mut self.random,
            ));
        }
    }

    /// Updates the page cache for `call` on the file or directory that `link` leads to.
    fn apply_call(&mut self, link: &Path, call: &Call) -> Option<Errno> {
        let metadata = fs::metadata(link).ok()?;
        if matches!(call, Call::DisableCopyOnWrite) {
            (self.in_place_inodes).extend((metadata.len() == 0).then(|| metadata.ino()));
            return None;
        }
        self.record_image();
        let error = self.select_error(call, &metadata);
        match *call {
            _ if error.is_some() && self.fault == Some(Fault::Crash) => {}
            Call::Write {
                offset,
                bytes,
                is_synced,
            } if error.is_none() || is_synced => {
                self.cache.record_write(&metadata, offset, bytes);
                // A power loss in the middle of a synced write may keep any of its pages.
                self.record_image();
            }
            Call::Sync => self.cache.record_sync(link, error.is_some()),
            Call::Unlink if error.is_none() => self.cache.record_unlink(&metadata),
            _ => {}
        }
        error
    }
}

/// Returns the result of `perform`, unless `path` is on a disk that fails the call.
pub fn intercept_call(path: &Path, link: &Path, call: Call, perform: impl FnOnce() -> i64) -> i64 {
    let disks = DISKS.lock().unwrap();
    let disk = disks.iter().find(|(root, _)| path.starts_with(root));
    let state = disk.map(|(_, state)| state.clone());
    drop(disks);
    let Some(mut state) = state.as_ref().map(|state| state.lock().unwrap()) else {
        return perform();
    };
    let error = match (&call, &state.bad_sector) {
        (Call::Read { range, is_direct }, Some((bad_path, offset))) => (path == bad_path
            && range.contains(offset)
            && (*is_direct || !state.is_bad_sector_cached))
            .then_some(Errno::EIO),
        (Call::Read { .. }, None) => None,
        _ => state.apply_call(link, &call),
    };
    let has_crashed = error.is_some() && state.fault == Some(Fault::Crash);
    // The sync in a synced write fails after the bytes have reached the page cache.
    let is_synced_write = matches!(
        call,
        Call::Write {
            is_synced: true,
            ..
        }
    ) && !has_crashed;
    let result = if error.is_none() || is_synced_write {
        perform()
    } else {
        -1
    };
    let errno = error.unwrap_or_else(Errno::last);
    if is_synced_write {
        state.cache.record_sync(link, error.is_some());
    }
    drop(state);
    errno.set();
    error.map_or(result, |_| -1)
}

pub struct Disk {
    directory: TempDir,
    store_path: PathBuf,
    state: Arc<Mutex<State>>,
}

impl Disk {
    pub fn new(seed: u64) -> Self {
        let directory = TempDir::new_in(fs::canonicalize("/dev/shm").unwrap()).unwrap();
        let root = directory.path().to_owned();
        let state = Arc::new(Mutex::new(State {
            root: root.clone(),
            cache: PageCache::default(),
            random: StdRng::seed_from_u64(seed),
            fault: None,
            is_copy_on_write: false,
            in_place_inodes: HashSet::new(),
            supports_in_place_files: false,
            remaining_call_count: 0,
            later_failures: 0..0,
            bad_sector: None,
            is_bad_sector_cached: false,
            images: None,
        }));
        DISKS.lock().unwrap().push((root.clone(), state.clone()));
        Self {
            directory,
            store_path: root.join("store"),
            state,
        }
    }

    /// Returns the directory for a store, which is `store` in the disk's root.
    pub fn get_path(&self) -> &Path {
        &self.store_path
    }

    /// Lets `call_count` of the calls that `fault` affects succeed before it starts.
    pub fn schedule_fault(&self, call_count: i64, fault: Fault) {
        let mut state = self.lock_state();
        (state.fault, state.remaining_call_count) = (Some(fault), call_count);
    }

    /// Makes the calls with `indexes` after the first failure of a `Fault::Full` fail too.
    pub fn schedule_later_failures(&self, indexes: Range<i64>) {
        self.lock_state().later_failures = indexes;
    }

    pub fn enable_copy_on_write(&self, supports_in_place_files: bool) {
        let mut state = self.lock_state();
        (state.is_copy_on_write, state.supports_in_place_files) = (true, supports_in_place_files);
    }

    pub fn has_failed_call(&self) -> bool {
        self.lock_state().remaining_call_count < 0
    }

    pub fn clear_fault(&self) {
        self.lock_state().fault = None;
    }

    /// Makes each positioned read of the byte at `offset` of `path` fail.
    pub fn add_bad_sector(&self, path: PathBuf, offset: usize) {
        self.lock_state().bad_sector = Some((path, offset));
    }

    /// Like [`Self::add_bad_sector`], but only for reads with `O_DIRECT`, which tmpfs has since Linux 6.6.
    pub fn add_cached_bad_sector(&self, path: PathBuf, offset: usize) {
        let file = (std::fs::File::options()
            .read(true)
            .custom_flags(nix::libc::O_DIRECT))
        .open(&path);
        self.lock_state().is_bad_sector_cached = file.is_ok();
        self.add_bad_sector(path, offset);
    }

    /// Returns what a power loss now would leave, if no unsynced write survived it.
    pub fn build_image(&self) -> Image {
        let state = &mut *self.lock_state();
        (state.cache).build_image(&state.root, 0.0, &mut state.random)
    }

    /// Returns the image of a power loss at each call since the previous `take_images`. The first
    /// call starts the recording.
    pub fn take_images(&self) -> Vec<Image> {
        let images = self.lock_state().images.replace(Vec::new());
        images.unwrap_or_default()
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let mut disks = DISKS.lock().unwrap();
        disks.retain(|(root, _)| root != self.directory.path());
    }
}
