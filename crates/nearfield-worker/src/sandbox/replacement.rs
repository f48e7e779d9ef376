//! Notices when an operator replaces a protected path of a running function, or the original of a pinned file.
//!
//! Mounts and Landlock rules belong to files, not to names, and Linux detaches a mount when another
//! namespace deletes its mount point. A new file is unprotected until this module has reacted.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use nix::libc::{self, c_uint};
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use nix::unistd::Pid;

use super::directory_stamp::{DirectoryStamp, get_file_id};
use super::namespace::Namespace;
use super::private_directory::PrivateDirectory;
use super::python_package::PythonPackage;
use super::redirections::mount_entries;
use super::{Redirections, Sandbox, SandboxMechanism, open_path, resolve_paths};

/// Covers the changes that cause no notification, such as a replaced ancestor.
const CHECK_INTERVAL_MS: u16 = 1000;
/// The `libc` crate lacks these flags of `F_NOTIFY`. The first includes renaming into a directory.
const DN_CREATE: c_uint = 0x4;
const DN_MULTISHOT: c_uint = 0x8000_0000;

pub(crate) struct ReplacementGuard {
    hidden_paths: Vec<WatchedPath>,
    read_only_paths: Vec<WatchedPath>,
    redirections: Redirections,
    private_directories: Vec<PrivateDirectory>,
    mechanism: Option<SandboxMechanism>,
    namespace: Option<Namespace>,
}

impl ReplacementGuard {
    /// Must precede [`Sandbox::enter`], so that no replacement is missed.
    pub fn new(sandbox: &Sandbox) -> Self {
        let hidden_paths = resolve_paths(&sandbox.hidden_paths);
        // A hidden directory covers whatever appears inside it.
        let is_exposed = |path: &&PathBuf| {
            let path = path.canonicalize().unwrap_or_else(|_| path.into());
            !(hidden_paths.iter()).any(|hidden| path.starts_with(hidden) && path != *hidden)
        };
        let open_paths = |paths: &[PathBuf]| {
            Vec::from_iter((paths.iter().filter(is_exposed)).map(|path| WatchedPath::open(path)))
        };
        let private_directories = match sandbox.uses_landlock() {
            true => &[][..],
            false => &sandbox.configuration_directories,
        };
        let packages = match sandbox.uses_landlock() {
            true => Vec::new(),
            false => PythonPackage::list_changed(&sandbox.redirections),
        };
        // A private directory keeps the old file.
        let mut read_only_paths = sandbox.read_only_paths.clone();
        read_only_paths.retain(|path| {
            let parent = path.parent().and_then(|parent| parent.canonicalize().ok());
            parent.is_none_or(|parent| !private_directories.contains(&parent))
        });
        Self {
            hidden_paths: open_paths(&sandbox.hidden_paths),
            read_only_paths: open_paths(&read_only_paths),
            redirections: sandbox.redirections.clone(),
            private_directories: (private_directories.iter())
                .map(|path| PrivateDirectory::new(path, sandbox))
                .chain(
                    (packages.into_iter())
                        .map(|package| PrivateDirectory::from_package(package, sandbox)),
                )
                .collect(),
            mechanism: sandbox.mechanism,
            namespace: None,
        }
    }

    /// The process `pid` must have entered the sandbox, and not yet have run the function's code.
    pub fn attach_process(&mut self, pid: Pid) -> Result<()> {
        if self.mechanism != Some(SandboxMechanism::Landlock) {
            self.namespace = Some(Namespace::join(pid)?);
        }
        self.update_private_directories()?;
        // A private directory may have got a replacement that was already exposed.
        self.check_hidden_paths()
    }

    fn update_private_directories(&mut self) -> Result<()> {
        match &self.namespace {
            Some(namespace) if !self.private_directories.is_empty() => namespace.run_inside(|| {
                (self.private_directories.iter_mut()).try_for_each(PrivateDirectory::update_entries)
            }),
            _ => Ok(()),
        }
    }

    /// Returns why the function must be killed. The calling process must have one thread.
    pub fn watch_paths(mut self) -> Result<Infallible> {
        let signals = SigSet::from(Signal::SIGIO);
        signals.thread_block()?;
        let signals = SignalFd::with_flags(&signals, SfdFlags::SFD_NONBLOCK)?;
        let paths = (self.hidden_paths.iter().chain(&self.read_only_paths))
            .flat_map(|watched| [Some(watched.path.clone()), watched.path.canonicalize().ok()]);
        let _directories =
            Vec::from_iter(paths.filter_map(|path| watch_directory(path?.parent()?)));
        let mut originals = WatchedOriginals::default();
        loop {
            if let Some(namespace) = &self.namespace {
                originals.mount_copies(&self.redirections, namespace)?;
            }
            self.protect_replacements()?;
            self.update_private_directories()?;
            let mut sources = [PollFd::new(signals.as_fd(), PollFlags::POLLIN)];
            poll(&mut sources, CHECK_INTERVAL_MS)?;
            signals.read_signal()?;
        }
    }

    fn check_hidden_paths(&self) -> Result<()> {
        // A new mount would also hide the readable files that the directory is yet to receive.
        for directory in &self.hidden_paths {
            let path = directory.path.display();
            ensure!(!directory.is_replaced(), "{path} was replaced");
        }
        Ok(())
    }

    fn protect_replacements(&mut self) -> Result<()> {
        self.check_hidden_paths()?;
        // No Landlock rule allows writing to a new file.
        let Some(namespace) = &self.namespace else {
            return Ok(());
        };
        for watched in &mut self.read_only_paths {
            if watched.is_replaced() {
                *watched = WatchedPath::open(&watched.path);
                let outcome = namespace.mount_read_only(&watched.path);
                // Otherwise the path has changed again, and a later check handles that.
                if watched.path.exists() && !watched.is_replaced() {
                    outcome?;
                }
            }
        }
        Ok(())
    }
}

/// The directories of [`Redirections::iter_directories`].
#[derive(Default)]
struct WatchedOriginals {
    stamps: Vec<DirectoryStamp>,
    watches: Vec<File>,
}

impl WatchedOriginals {
    /// Covers the originals that have been replaced or created since the last call.
    fn mount_copies(&mut self, redirections: &Redirections, namespace: &Namespace) -> Result<()> {
        let directories = Vec::from_iter(redirections.iter_directories());
        let stamps = Vec::from_iter(
            directories
                .iter()
                .map(|(path, _)| DirectoryStamp::read(path)),
        );
        let get_id = |stamp: &DirectoryStamp| stamp.id;
        let has_new_directory = !(stamps.iter().map(get_id)).eq(self.stamps.iter().map(get_id));
        if has_new_directory {
            // The parent reports a replacement of the directory itself.
            let paths = directories
                .iter()
                .flat_map(|(path, _)| path.ancestors().take(2));
            self.watches = Vec::from_iter(
                BTreeSet::from_iter(paths)
                    .into_iter()
                    .filter_map(watch_directory),
            );
        }
        let has_changed = |index: &usize| {
            stamps[*index].id.is_some()
                && (has_new_directory || stamps[*index].may_differ_from(self.stamps[*index]))
        };
        let indexes = Vec::from_iter((0..stamps.len()).filter(has_changed));
        self.stamps = stamps;
        if indexes.is_empty() {
            return Ok(());
        }
        namespace.run_inside(|| {
            (indexes.into_iter()).try_for_each(|index| mount_entries(directories[index].1))
        })
    }
}

struct WatchedPath {
    path: PathBuf,
    /// While this is open, no replacement can get the same inode number.
    file: Option<File>,
}

impl WatchedPath {
    fn open(path: &Path) -> Self {
        Self {
            path: path.into(),
            file: open_path(path).ok(),
        }
    }

    /// Returns whether `path` exists and is not `file`.
    fn is_replaced(&self) -> bool {
        let get_id = |metadata: fs::Metadata| get_file_id(&metadata);
        let original = self.file.as_ref().and_then(|file| file.metadata().ok());
        fs::metadata(&self.path).is_ok_and(|current| Some(get_id(current)) != original.map(get_id))
    }
}

/// While the result is open, this process gets SIGIO for each new entry in `path`. With inotify,
/// a user could have only 128 such processes.
fn watch_directory(path: &Path) -> Option<File> {
    let directory = (File::options().read(true).custom_flags(libc::O_DIRECTORY))
        .open(path)
        .ok()?;
    let events = DN_CREATE | DN_MULTISHOT;
    // SAFETY: `F_NOTIFY` takes an integer, and the descriptor is open.
    unsafe { libc::fcntl(directory.as_raw_fd(), libc::F_NOTIFY, events) };
    Some(directory)
}
