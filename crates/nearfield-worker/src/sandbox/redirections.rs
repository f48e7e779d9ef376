//! The paths at which the host has, or may get, other bytes for a version's pinned files.
//!
//! A namespace mounts the pinned copy on each. Landlock cannot do that, and denies reading those that differ.
//! See `journal/pinned-files-in-the-sandbox.md`.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};
use nix::errno::Errno;
use nix::mount::{MsFlags, mount};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::directory_stamp::get_file_id;
use super::namespace::{NO_PATH, get_descriptor_path, remount_read_only};

/// A path of the host, and the pinned file or directory that replaces it. With `None`, it is hidden.
type Redirection = (PathBuf, Option<PathBuf>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Redirections {
    /// Paths are absolute, and each copy is in one of the sandbox's read-only paths.
    pub paths: Vec<Redirection>,
    /// The Python packages that `paths` cover file by file, each with the names of the entries that may stay.
    pub python_packages: Vec<(PathBuf, BTreeSet<OsString>)>,
    pub shared_ancestor: Option<SharedAncestor>,
}

/// A directory above both the originals and the node's packages. A library that searches the ancestors of
/// the copy, as for `.env` or `node_modules`, would find unpinned files of the project there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedAncestor {
    pub path: PathBuf,
    /// As the function's command, variables and directory spell it.
    pub packages_directory: PathBuf,
}

impl Redirections {
    /// Writes a file in `directory` for [`FunctionConfig::redirections_file`], and returns its path. The
    /// list can exceed the size limit of an environment variable.
    ///
    /// [`FunctionConfig::redirections_file`]: nearfield_membership::function::FunctionConfig::redirections_file
    pub fn save(&self, directory: &Path) -> io::Result<PathBuf> {
        let content = serde_json::to_vec(self)?;
        let digest = hex::encode(&Sha256::digest(&content)[..8]);
        let path = directory.join(format!("redirections-{digest}.json"));
        if !fs::read(&path).is_ok_and(|existing| existing == content) {
            let mut file = tempfile::NamedTempFile::new_in(directory)?;
            file.write_all(&content)?;
            file.persist(&path)?;
        }
        Ok(path)
    }

    pub(super) fn load(path: &Path) -> Result<Self> {
        let read_file = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
        read_file().with_context(|| format!("cannot read {}", path.display()))
    }

    /// Returns each run of paths that have the same parent, with that parent.
    pub(super) fn iter_directories(&self) -> impl Iterator<Item = (&Path, &[Redirection])> {
        (self
            .paths
            .chunk_by(|first, second| first.0.parent() == second.0.parent()))
        .filter_map(|entries| Some((entries[0].0.parent()?, entries)))
    }

    pub(crate) fn has_path_below(&self, directory: &Path) -> bool {
        directory.canonicalize().is_ok_and(|directory| {
            (self.iter_directories())
                .filter_map(|(parent, _)| parent.canonicalize().ok())
                .any(|parent| parent.starts_with(&directory))
        })
    }

    /// Returns the canonical paths that Landlock must deny, including missing entries of existing directories.
    pub(super) fn list_unreadable_paths(&self) -> Vec<PathBuf> {
        let mut paths = Vec::new();
        for (directory, entries) in self.iter_directories() {
            let Ok(directory) = directory.canonicalize() else {
                continue;
            };
            for name in entries.iter().filter_map(|entry| entry.0.file_name()) {
                let path = directory.join(name);
                if path.is_symlink() {
                    paths.extend(path.canonicalize());
                }
                paths.push(path);
            }
        }
        // The copy cannot move away from these. Libraries search them for `.env` unasked, and the
        // function may open the other files by their absolute paths.
        let ancestors = (self.shared_ancestor.iter()).flat_map(|shared| shared.path.ancestors());
        paths.extend((ancestors.map(|path| path.join(".env"))).filter(|path| path.is_file()));
        paths
    }

    /// The calling process must be in the function's namespaces.
    pub(super) fn mount_copies(&self) -> Result<()> {
        (self.iter_directories().filter(|(path, _)| path.exists()))
            .try_for_each(|(_, entries)| mount_entries(entries))
    }
}

/// Skips the entries that are missing or already mounted.
pub(super) fn mount_entries(entries: &[Redirection]) -> Result<()> {
    for (original, copy) in entries {
        match mount_copy(original, copy.as_deref()) {
            // The original has changed meanwhile, which the guard notices.
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound) => {}
            outcome => outcome
                .with_context(|| format!("cannot cover the original {}", original.display()))?,
        }
    }
    Ok(())
}

fn mount_copy(original: &Path, copy: Option<&Path>) -> io::Result<()> {
    // The function cannot open what this process cannot find.
    let Ok(metadata) = original.symlink_metadata() else {
        return Ok(());
    };
    let Some(copy) = copy else {
        return hide_original(original);
    };
    let copy_id = get_file_id(&copy.metadata().map_err(io::Error::other)?);
    if metadata.is_symlink() {
        return match original.metadata() {
            Ok(target) if get_file_id(&target) == copy_id => Ok(()),
            _ => replace_link(original, copy),
        };
    } else if get_file_id(&metadata) == copy_id {
        return Ok(());
    }
    match mount(Some(copy), original, NO_PATH, MsFlags::MS_BIND, NO_PATH) {
        // A file has become a directory, or the reverse.
        Err(Errno::ENOTDIR) => hide_original(original),
        outcome => Ok(outcome?),
    }
}

/// Mounts a link to `copy` on the link itself. Its present target may be another file's original.
fn replace_link(link: &Path, copy: &Path) -> io::Result<()> {
    let directory = tempfile::tempdir_in(env::temp_dir()).map_err(io::Error::other)?;
    let new_link = directory.path().join("link");
    std::os::unix::fs::symlink(copy, &new_link)?;
    let open_link = |path: &Path| {
        let flags = rustix::fs::OFlags::PATH | rustix::fs::OFlags::NOFOLLOW;
        rustix::fs::open(path, flags, rustix::fs::Mode::empty())
    };
    let (source, target) = (open_link(&new_link)?, open_link(link)?);
    let (source_path, target_path) = (get_descriptor_path(&source), get_descriptor_path(&target));
    let flags = MsFlags::MS_BIND;
    Ok(mount(
        Some(&*source_path),
        &*target_path,
        NO_PATH,
        flags,
        NO_PATH,
    )?)
}

/// Makes a directory empty, and a file impossible to open.
fn hide_original(path: &Path) -> io::Result<()> {
    let metadata = path.metadata()?;
    if metadata.is_file() {
        mount(Some("/dev/null"), path, NO_PATH, MsFlags::MS_BIND, NO_PATH)?;
        match remount_read_only(path, MsFlags::MS_NODEV) {
            // The path has been replaced, and so is no longer a mount point.
            Err(Errno::EINVAL) => {}
            outcome => outcome?,
        }
    } else if metadata.is_dir() && !is_mount_point(path)? {
        let tmpfs = Some("tmpfs");
        mount(tmpfs, path, tmpfs, MsFlags::MS_RDONLY, Some("mode=555"))?;
    }
    Ok(())
}

fn is_mount_point(directory: &Path) -> io::Result<bool> {
    let get_device = |path: &Path| path.metadata().map(|metadata| get_file_id(&metadata).0);
    // Resolving `..` would need the permission to search `directory`.
    let directory = directory.canonicalize()?;
    Ok(get_device(&directory)? != get_device(directory.parent().unwrap_or(&directory))?)
}
