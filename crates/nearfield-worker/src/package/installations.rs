//! Installed Python requirements, in `installations/KEY`. Each lasts while a package links to it.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nearfield_wire::Sha256Digest;
use walkdir::WalkDir;

use crate::package::content::{FILES_DIRECTORY, seal_file};
use crate::package::disk::{Disk, list_directory};
use crate::package::scanner::hash_file;
use crate::package::{Package, PackageError, describe_io, format_short_digest};

const INSTALLATIONS_DIRECTORY: &str = "installations";
/// Bytecode contains its source's path, so a fixed one lets installations share it.
const STAGING_DIRECTORY: &str = "staging";

/// Every method blocks. A node fills one installation at a time.
#[derive(Clone)]
pub struct Installation {
    disk: Arc<Disk>,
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
        Ok(Self {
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

    /// Moves `source` into place, with links instead of the files that the node already has.
    pub fn commit(&self, source: &Path) -> Result<(), PackageError> {
        let commit = || {
            fs::create_dir_all(source)?;
            for entry in WalkDir::new(source) {
                let entry = entry?;
                if entry.file_type().is_file() {
                    self.share_file(entry.path(), &source.with_extension("link"))?;
                }
            }
            // Nothing verifies these files later, so they are on disk before the directory has its name.
            nix::unistd::syncfs(File::open(source)?)?;
            fs::create_dir_all(self.disk.directory.join(INSTALLATIONS_DIRECTORY))?;
            fs::rename(source, &self.directory)
        };
        commit().map_err(describe_io(source))
    }

    fn share_file(&self, path: &Path, temporary_path: &Path) -> io::Result<()> {
        let entry = hash_file(path, |_| {})?;
        let object_path = self.disk.get_object_path(&entry);
        if hash_file(&object_path, |_| {}).is_ok_and(|object| object == entry)
            && fs::hard_link(&object_path, temporary_path).is_ok()
        {
            fs::remove_file(path)?;
            fs::rename(temporary_path, path)?;
        }
        self.disk.link_object(path, &entry)?;
        seal_file(path, &entry)
    }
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
