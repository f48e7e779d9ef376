//! A node's packages, each in a directory that is named by its digest.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use nearfield_wire::{Sha256Digest, compute_sha256};

use crate::content::MANIFEST_FILE_NAME;
use crate::disk::{Disk, list_directory};
use crate::installations::delete_unlinked_installations;
use crate::{Package, PackageError, describe_io};

/// Every method blocks.
pub struct PackageStore {
    disk: Arc<Disk>,
    packages: Mutex<HashMap<Sha256Digest, Arc<Package>>>,
}

impl PackageStore {
    /// Packages leave `reserved_bytes` of the disk free.
    pub fn new(directory: PathBuf, reserved_bytes: u64) -> Self {
        Self {
            disk: Arc::new(Disk::new(directory, reserved_bytes)),
            packages: Mutex::default(),
        }
    }

    pub fn set_reserved_bytes(&self, reserved_bytes: u64) {
        self.disk
            .reserved_bytes
            .store(reserved_bytes, Ordering::Relaxed);
    }

    /// Returns a package that this process has opened.
    pub fn find_package(&self, digest: &Sha256Digest) -> Option<Arc<Package>> {
        self.lock_packages().get(digest).cloned()
    }

    /// Returns the manifest of `digest` if it is intact on disk.
    pub fn read_manifest(&self, digest: &Sha256Digest) -> Option<Vec<u8>> {
        let content = fs::read(self.get_directory(digest).join(MANIFEST_FILE_NAME)).ok()?;
        (compute_sha256(&content) == *digest).then_some(content)
    }

    /// Creates the package of an encoded manifest, or verifies it again. It gets the files that
    /// other packages have, which takes no space. It is not deleted while the caller holds it.
    pub fn open_package(&self, encoded_manifest: &[u8]) -> Result<Arc<Package>, PackageError> {
        let digest = compute_sha256(encoded_manifest);
        let new = Package::new(
            self.disk.clone(),
            self.get_directory(&digest),
            encoded_manifest,
        )?;
        let package = {
            let _guard = self.disk.lock_writes();
            let mut packages = self.lock_packages();
            packages.entry(digest).or_insert(Arc::new(new)).clone()
        };
        package.verify_files()?;
        package.write_chunk(&digest, encoded_manifest)?;
        Ok(package)
    }

    /// Takes the chunks that `package` lacks from the other open packages.
    pub fn copy_known_chunks(&self, package: &Package) -> Result<(), PackageError> {
        for digest in package.list_missing_chunks() {
            if let Some(content) = self.read_chunk(&digest) {
                package.write_chunk(&digest, &content)?;
            }
        }
        Ok(())
    }

    /// Returns a verified chunk or manifest of any open package.
    pub fn read_chunk(&self, digest: &Sha256Digest) -> Option<Vec<u8>> {
        let packages = Vec::from_iter(self.lock_packages().values().cloned());
        packages
            .iter()
            .find_map(|package| package.read_chunk(digest))
    }

    /// Fails unless `byte_count` more bytes would leave the reserved space free.
    pub fn check_space(&self, byte_count: u64) -> Result<(), PackageError> {
        self.disk.check_space(byte_count)
    }

    /// Lists the digest and the directory of each package on the disk, complete or not.
    pub fn iter_packages(&self) -> impl Iterator<Item = (Sha256Digest, PathBuf)> {
        list_directory(&self.disk.directory).filter_map(|path| {
            let mut digest = Sha256Digest::default();
            hex::decode_to_slice(path.file_name()?.as_encoded_bytes(), &mut digest).ok()?;
            Some((digest, path))
        })
    }

    /// Deletes the packages that are not `used`, held or being uploaded and were last opened at least
    /// `min_age` ago, with the files that only they have.
    pub fn delete_unused(
        &self,
        used: &BTreeSet<Sha256Digest>,
        min_age: Duration,
    ) -> Result<(), PackageError> {
        let _guard = self.disk.lock_writes();
        let mut has_deleted = false;
        for (digest, path) in self.iter_packages() {
            let opened_at = path.metadata().and_then(|metadata| metadata.modified());
            if !used.contains(&digest)
                && opened_at.is_ok_and(|time| time.elapsed().unwrap_or_default() >= min_age)
                && self.close_package(&digest)
            {
                fs::remove_dir_all(&path).map_err(describe_io(&path))?;
                has_deleted = true;
            }
        }
        if has_deleted {
            delete_unlinked_installations(&self.disk)?;
            self.disk.delete_unlinked_objects()?;
        }
        Ok(())
    }

    /// Returns `false` if the package is held or being uploaded, and so stays open.
    fn close_package(&self, digest: &Sha256Digest) -> bool {
        let mut packages = self.lock_packages();
        let is_busy = (packages.get(digest))
            .is_some_and(|package| Arc::strong_count(package) > 1 || package.is_uploading());
        if !is_busy {
            packages.remove(digest);
        }
        !is_busy
    }

    fn get_directory(&self, digest: &Sha256Digest) -> PathBuf {
        self.disk.directory.join(hex::encode(digest))
    }

    fn lock_packages(&self) -> MutexGuard<'_, HashMap<Sha256Digest, Arc<Package>>> {
        self.packages.lock().expect("no holder panics")
    }
}
