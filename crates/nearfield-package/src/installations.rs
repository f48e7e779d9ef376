//! Installed Python requirements, in `installations/KEY`. Each lasts while a package links to it.
//!
//! An installation holds a manifest of its own files, against which it is verified before each use.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nearfield_wire::Sha256Digest;
use walkdir::WalkDir;

use crate::content::{FILES_DIRECTORY, seal_file};
use crate::disk::{Disk, evict_cached_pages, list_directory, sync_path};
use crate::scanner::hash_file;
use crate::selection::BYTECODE_DIRECTORY;
use crate::wheel_records::matches_wheel_records;
use crate::{FileEntry, Manifest, Package, PackageError, describe_io, format_short_digest};

const INSTALLATIONS_DIRECTORY: &str = "installations";
/// Bytecode contains its source's path, so a fixed one lets installations share it.
const STAGING_DIRECTORY: &str = "staging";
const MANIFEST_FILE_NAME: &str = ".nearfield-manifest.json";

/// Every method blocks. A node fills one installation at a time.
#[derive(Clone)]
pub struct Installation {
    disk: Arc<Disk>,
    /// `syncfs` reports every failed write since its descriptor was opened, so this precedes the installer.
    file_system: Arc<File>,
    /// It exists only once it is complete.
    pub directory: PathBuf,
}

/// Returns the path of a package's link to the installation `key`.
pub fn get_installation_link(files_directory: &Path, key: &Sha256Digest) -> PathBuf {
    files_directory.join(format!(".site-packages-{}", format_short_digest(key)))
}

impl Installation {
    /// Links `package` to the installation `key`, which need not exist yet.
    pub fn link(package: &Package, key: &Sha256Digest) -> Result<Self, PackageError> {
        let disk = package.disk.clone();
        let relative = Path::new(INSTALLATIONS_DIRECTORY).join(hex::encode(key));
        let link = get_installation_link(&package.get_files_directory(), key);
        let guard = disk.lock_writes();
        if !link.is_symlink() {
            std::os::unix::fs::symlink(Path::new("../..").join(&relative), &link)
                .map_err(describe_io(&link))?;
        }
        drop(guard);
        let file_system = File::open(&disk.directory).map_err(describe_io(&disk.directory))?;
        Ok(Self {
            file_system: Arc::new(file_system),
            directory: disk.directory.join(relative),
            disk,
        })
    }

    /// Empties and returns the directory in which the installer works.
    pub fn reset_staging(&self) -> Result<PathBuf, PackageError> {
        let path = self.disk.directory.join(STAGING_DIRECTORY);
        if path.exists() {
            fs::remove_dir_all(&path).map_err(describe_io(&path))?;
        }
        fs::create_dir_all(&path).map_err(describe_io(&path))?;
        Ok(path)
    }

    /// Returns whether the installation exists, and has every file as it was installed.
    pub fn is_intact(&self) -> bool {
        verify_directory(&self.directory).is_ok()
    }

    /// Replaces the installation with `source`, with links instead of the files that the node already has.
    pub fn commit(&self, source: &Path) -> Result<(), PackageError> {
        let commit = || {
            fs::create_dir_all(source)?;
            let manifest = build_manifest(source)?;
            for (path, entry) in &manifest.files {
                self.share_file(&source.join(path), entry, &source.with_extension("link"))?;
            }
            fs::write(source.join(MANIFEST_FILE_NAME), manifest.encode())?;
            nix::unistd::syncfs(&self.file_system)?;
            evict_directory(source)?;
            verify_directory(source)?;
            let parent = self.disk.directory.join(INSTALLATIONS_DIRECTORY);
            fs::create_dir_all(&parent)?;
            if self.directory.exists() {
                fs::rename(&self.directory, source.with_extension("obsolete"))?;
            }
            fs::rename(source, &self.directory)?;
            sync_path(&parent).and_then(|()| sync_path(&self.disk.directory))
        };
        commit().map_err(describe_io(source))
    }

    /// Gives an installation of release 0.5.0 its manifest, if the hashes in its wheels' `RECORD` files
    /// prove it intact, and returns whether they do. Its bytecode has no hashes, and is deleted.
    pub fn adopt_files(&self) -> Result<bool, PackageError> {
        let manifest_path = self.directory.join(MANIFEST_FILE_NAME);
        let adopt = || {
            if !self.directory.exists() || manifest_path.exists() {
                return Ok(false);
            }
            evict_directory(&self.directory)?;
            let is_bytecode = |path: &PathBuf| {
                path.parent()
                    .is_some_and(|parent| parent.ends_with(BYTECODE_DIRECTORY))
            };
            let (bytecode_paths, paths): (Vec<_>, Vec<_>) = list_files(&self.directory)?
                .into_iter()
                .partition(is_bytecode);
            if !matches_wheel_records(&paths)? {
                return Ok(false);
            }
            bytecode_paths.iter().try_for_each(fs::remove_file)?;
            let file = tempfile::NamedTempFile::new_in(&self.disk.directory)?;
            fs::write(&file, build_manifest(&self.directory)?.encode())?;
            nix::unistd::syncfs(&self.file_system)?;
            file.persist(&manifest_path)?;
            Ok(true)
        };
        adopt().map_err(describe_io(&self.directory))
    }

    fn share_file(&self, path: &Path, entry: &FileEntry, temporary_path: &Path) -> io::Result<()> {
        let object_path = self.disk.get_object_path(entry);
        if evict_cached_pages(&object_path).is_ok()
            && hash_file(&object_path, |_| {}).is_ok_and(|object| object == *entry)
            && fs::hard_link(&object_path, temporary_path).is_ok()
        {
            fs::remove_file(path)?;
            fs::rename(temporary_path, path)?;
        }
        self.disk.link_object(path, entry)?;
        seal_file(path, entry)
    }
}

fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in WalkDir::new(directory) {
        let entry = entry?;
        if entry.file_type().is_file() {
            paths.push(entry.into_path());
        }
    }
    Ok(paths)
}

fn evict_directory(directory: &Path) -> io::Result<()> {
    (list_files(directory)?.iter()).try_for_each(|path| evict_cached_pages(path))
}

fn build_manifest(directory: &Path) -> io::Result<Manifest> {
    let mut manifest = Manifest::default();
    for path in list_files(directory)? {
        let relative = path.strip_prefix(directory).map_err(io::Error::other)?;
        (manifest.files).insert(relative.to_string_lossy().into(), hash_file(&path, |_| {})?);
    }
    Ok(manifest)
}

fn verify_directory(directory: &Path) -> io::Result<()> {
    let manifest = Manifest::decode(&fs::read(directory.join(MANIFEST_FILE_NAME))?);
    for (path, entry) in manifest.map_err(io::Error::other)?.files {
        if hash_file(&directory.join(&path), |_| {})? != entry {
            return Err(io::Error::other(format!("{path:?} is damaged on disk")));
        }
    }
    Ok(())
}

/// The caller holds the write lock.
pub(crate) fn delete_unlinked_installations(disk: &Disk) -> Result<(), PackageError> {
    let paths = list_directory(&disk.directory)
        .flat_map(|path| list_directory(&path.join(FILES_DIRECTORY)));
    let names = BTreeSet::from_iter(
        paths.filter_map(|path| Some(path.read_link().ok()?.file_name()?.to_owned())),
    );
    for path in list_directory(&disk.directory.join(INSTALLATIONS_DIRECTORY)) {
        if path.file_name().is_none_or(|name| !names.contains(name)) {
            // A crash must not leave a part of it under its name.
            let obsolete_path = path.with_extension("obsolete");
            fs::rename(&path, &obsolete_path)
                .and_then(|()| fs::remove_dir_all(obsolete_path))
                .map_err(describe_io(&path))?;
        }
    }
    Ok(())
}
