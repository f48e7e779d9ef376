//! Covers the directory around the credentials with one that has a mount for each of its entries.
//!
//! Nothing outside the namespace can replace an entry of that directory, so a function never sees new
//! credentials. The guard makes its other entries follow the host's. It also gives a [`PythonPackage`] its pinned modules.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use nix::mount::{MntFlags, MsFlags, mount, umount2};

use super::configuration_directory::is_copy_of;
use super::directory_stamp::{DirectoryStamp, get_file_id};
use super::namespace::{BIND_FLAGS, NO_PATH, get_descriptor_path};
use super::python_package::PythonPackage;
use super::{Sandbox, open_path};

const NEW_ENTRY_NAME: &str = ".nearfield-new-entry";

/// Its methods need a process that is in the function's namespaces.
pub(super) struct PrivateDirectory {
    path: PathBuf,
    /// The directory below the mount.
    host_directory: Option<File>,
    stamp: Option<DirectoryStamp>,
    hidden_paths: Vec<PathBuf>,
    /// The entries that have one of the sandbox's mounts on or below them. These never change.
    fixed_names: Vec<OsString>,
    package: Option<PythonPackage>,
}

impl PrivateDirectory {
    /// `path` is canonical.
    pub fn new(path: &Path, sandbox: &Sandbox) -> Self {
        let originals = sandbox.redirections.paths.iter().map(|entry| &entry.0);
        let covered_paths = (sandbox.hidden_paths.iter().chain(&sandbox.read_only_paths))
            .flat_map(|path| list_spellings(path));
        let mut fixed_names = Vec::from_iter(
            covered_paths
                .chain(originals.filter_map(|path| resolve_parent(path)))
                .filter_map(|covered| Some(covered.strip_prefix(path).ok()?.iter().next()?.into())),
        );
        fixed_names.sort();
        let hidden_paths = sandbox
            .hidden_paths
            .iter()
            .flat_map(|path| list_spellings(path));
        Self {
            path: path.into(),
            host_directory: None,
            stamp: None,
            hidden_paths: hidden_paths
                .filter(|hidden| hidden.parent() == Some(path))
                .collect(),
            fixed_names,
            package: None,
        }
    }

    pub fn from_package(package: PythonPackage, sandbox: &Sandbox) -> Self {
        let mut directory = Self::new(&package.path, sandbox);
        directory.package = Some(package);
        directory
    }

    /// The first call must follow the sandbox's other mounts, and precede the function's code.
    pub fn update_entries(&mut self) -> Result<()> {
        (self.mount_entries()).with_context(|| format!("cannot cover {}", self.path.display()))
    }

    fn mount_entries(&mut self) -> io::Result<()> {
        let is_first_call = self.host_directory.is_none();
        let host_directory = match &self.host_directory {
            Some(directory) => directory,
            // Its other entries may be accessible by name, as in Debian's `/etc/ssl/private`.
            None if fs::read_dir(&self.path).is_err() => return Ok(()),
            None => {
                let directory = open_path(&self.path)?;
                let tmpfs = Some("tmpfs");
                mount(tmpfs, &self.path, tmpfs, MsFlags::empty(), Some("mode=555"))?;
                self.host_directory.insert(directory)
            }
        };
        let source = PathBuf::from(get_descriptor_path(host_directory));
        let stamp = DirectoryStamp::read(&source);
        if (self.stamp.replace(stamp)).is_some_and(|earlier| !stamp.may_differ_from(earlier)) {
            return Ok(());
        }
        let entries = fs::read_dir(&source)?.chain(fs::read_dir(&self.path)?);
        let mut names = BTreeSet::from_iter(entries.flatten().map(|entry| entry.file_name()));
        if let Some(package) = &self.package {
            names.retain(|name| {
                !package.is_added_module(&source, name)
                    && !package.copies_by_name.contains_key(name)
            });
            if is_first_call {
                for (name, copy) in &package.copies_by_name {
                    update_entry(copy, &self.path.join(name))?;
                }
            }
        }
        names.retain(|name| match self.fixed_names.binary_search(name) {
            Ok(_) => is_first_call,
            Err(_) => {
                !(self.hidden_paths.iter()).any(|hidden| is_copy_of(&source.join(name), hidden))
            }
        });
        for name in names {
            // If the host's entry changes meanwhile, a later call handles that.
            let _ = update_entry(&source.join(&name), &self.path.join(&name));
        }
        Ok(())
    }
}

/// Returns `path` with the links in its parent resolved, and with all links resolved.
pub(super) fn list_spellings(path: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    resolve_parent(path).into_iter().chain(path.canonicalize())
}

fn resolve_parent(path: &Path) -> Option<PathBuf> {
    Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
}

/// Until the mount, opening `entry` fails with `EACCES`. A function could take a missing or empty file for a state of the host's.
fn update_entry(original: &Path, entry: &Path) -> io::Result<()> {
    let [metadata, existing] = [original, entry].map(|path| path.symlink_metadata());
    if let Ok(existing) = existing {
        let is_current = match &metadata {
            Ok(metadata) if metadata.is_symlink() => {
                original.read_link().ok() == entry.read_link().ok()
            }
            Ok(metadata) => get_file_id(metadata) == get_file_id(&existing),
            Err(_) => false,
        };
        if is_current {
            return Ok(());
        }
        // A link is no mount point.
        let _ = umount2(entry, MntFlags::MNT_DETACH | MntFlags::UMOUNT_NOFOLLOW);
        if !(metadata.as_ref()).is_ok_and(|metadata| metadata.is_dir() == existing.is_dir()) {
            fs::remove_file(entry).or_else(|_| fs::remove_dir(entry))?;
        }
    }
    let metadata = metadata?;
    let new_entry = entry.with_file_name(NEW_ENTRY_NAME);
    if metadata.is_symlink() {
        std::os::unix::fs::symlink(original.read_link()?, &new_entry)?;
        return fs::rename(new_entry, entry);
    } else if metadata.is_dir() {
        DirBuilder::new().mode(0o000).create(&new_entry)?;
    } else {
        (File::options().write(true).create_new(true).mode(0o000)).open(&new_entry)?;
    }
    fs::rename(new_entry, entry)?;
    Ok(mount(Some(original), entry, NO_PATH, BIND_FLAGS, NO_PATH)?)
}
