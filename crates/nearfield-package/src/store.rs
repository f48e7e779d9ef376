//! A node's copies of packages, in `DIGEST/manifest.json` and `DIGEST/files/`.
//!
//! Chunks are written straight into their files and served from there, so there is no archive to
//! unpack and no second copy. Nothing on disk is trusted: opening a package verifies every chunk,
//! and so also resumes one that a crash has left incomplete.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use nearfield_wire::{Sha256Digest, compute_sha256};

use crate::{CHUNK_BYTES, ChunkLocation, Manifest, PackageError, describe_io};

const MANIFEST_FILE_NAME: &str = "manifest.json";

/// Every method blocks.
pub struct PackageStore {
    directory: PathBuf,
    packages: Mutex<HashMap<Sha256Digest, Arc<Package>>>,
}

pub struct Package {
    pub manifest: Manifest,
    directory: PathBuf,
    /// Includes the manifest, under the package's digest.
    locations: HashMap<Sha256Digest, Vec<ChunkLocation>>,
    missing_chunks: Mutex<BTreeSet<Sha256Digest>>,
}

impl PackageStore {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            packages: Mutex::default(),
        }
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

    /// Creates the package of an encoded manifest, or verifies it again. It takes the chunks that it
    /// lacks from the other open packages.
    pub fn open_package(&self, encoded_manifest: &[u8]) -> Result<Arc<Package>, PackageError> {
        let digest = compute_sha256(encoded_manifest);
        let package = match self.find_package(&digest) {
            Some(package) => package,
            None => Arc::new(Package::new(self.get_directory(&digest), encoded_manifest)?),
        };
        let directory = &package.directory;
        fs::create_dir_all(package.get_files_directory())
            .and_then(|()| File::open(directory)?.set_modified(std::time::SystemTime::now()))
            .map_err(describe_io(directory))?;
        package.verify_chunks()?;
        package.write_chunk(&digest, encoded_manifest)?;
        let package = self
            .lock_packages()
            .entry(digest)
            .or_insert(package)
            .clone();
        for chunk_digest in package.list_missing_chunks() {
            if let Some(content) = self.read_chunk(&chunk_digest) {
                package.write_chunk(&chunk_digest, &content)?;
            }
        }
        Ok(package)
    }

    /// Returns a verified chunk or manifest of any open package.
    pub fn read_chunk(&self, digest: &Sha256Digest) -> Option<Vec<u8>> {
        let packages = Vec::from_iter(self.lock_packages().values().cloned());
        (packages.iter())
            .filter(|package| !package.lock_missing_chunks().contains(digest))
            .find_map(|package| package.locations.get(digest)?[0].read_chunk().ok())
    }

    /// Deletes the packages that are not `used` and were last opened more than `min_age` ago.
    pub fn delete_unused(
        &self,
        used: &BTreeSet<Sha256Digest>,
        min_age: Duration,
    ) -> Result<(), PackageError> {
        for entry in fs::read_dir(&self.directory)
            .into_iter()
            .flatten()
            .flatten()
        {
            let mut digest = Sha256Digest::default();
            let age = entry.metadata().and_then(|metadata| metadata.modified());
            if hex::decode_to_slice(entry.file_name().as_encoded_bytes(), &mut digest).is_ok()
                && !used.contains(&digest)
                && age.is_ok_and(|time| time.elapsed().is_ok_and(|age| age >= min_age))
            {
                self.lock_packages().remove(&digest);
                fs::remove_dir_all(entry.path()).map_err(describe_io(&entry.path()))?;
            }
        }
        Ok(())
    }

    fn get_directory(&self, digest: &Sha256Digest) -> PathBuf {
        self.directory.join(hex::encode(digest))
    }

    fn lock_packages(&self) -> MutexGuard<'_, HashMap<Sha256Digest, Arc<Package>>> {
        self.packages.lock().expect("no holder panics")
    }
}

impl Package {
    fn new(directory: PathBuf, encoded_manifest: &[u8]) -> Result<Self, PackageError> {
        let manifest = Manifest::decode(encoded_manifest)?;
        let manifest_location = ChunkLocation {
            digest: compute_sha256(encoded_manifest),
            path: directory.join(MANIFEST_FILE_NAME),
            offset: 0,
            length: encoded_manifest.len() as u64,
        };
        let mut locations = HashMap::<_, Vec<_>>::new();
        for location in manifest
            .locate_chunks(&directory.join("files"))
            .into_iter()
            .chain([manifest_location])
        {
            locations.entry(location.digest).or_default().push(location);
        }
        let missing_chunks = Mutex::new(locations.keys().copied().collect());
        Ok(Self {
            manifest,
            directory,
            locations,
            missing_chunks,
        })
    }

    pub fn get_files_directory(&self) -> PathBuf {
        self.directory.join("files")
    }

    /// The order is the same on every node.
    pub fn list_missing_chunks(&self) -> Vec<Sha256Digest> {
        self.lock_missing_chunks().iter().copied().collect()
    }

    /// Writes `content`, whose SHA-256 the caller has found to be `digest`, if it is missing.
    pub fn write_chunk(&self, digest: &Sha256Digest, content: &[u8]) -> Result<(), PackageError> {
        if !self.lock_missing_chunks().contains(digest) {
            return Ok(());
        }
        for ChunkLocation {
            path,
            offset,
            length,
            ..
        } in &self.locations[digest]
        {
            if content.len() as u64 != *length {
                let problem = format!(
                    "the manifest gives a chunk of {} a wrong length",
                    path.display()
                );
                return Err(PackageError::Invalid(problem));
            }
            let write = || {
                let file = open_for_writing(path)?;
                file.write_all_at(content, *offset)?;
                // Flushing a whole model at once would stall the syncs of results on the same disk.
                if *length == CHUNK_BYTES {
                    file.sync_data()
                } else {
                    Ok(())
                }
            };
            write().map_err(describe_io(path))?;
        }
        self.lock_missing_chunks().remove(digest);
        Ok(())
    }

    /// Takes the missing chunks from the files in `directory`.
    pub fn copy_files(&self, directory: &Path) -> Result<(), PackageError> {
        (self.manifest.locate_chunks(directory).iter())
            .filter(|location| self.lock_missing_chunks().contains(&location.digest))
            .try_for_each(|location| self.write_chunk(&location.digest, &location.read_chunk()?))
    }

    /// Makes the complete files read-only, and gives them their executable bits.
    pub fn seal_files(&self) -> Result<(), PackageError> {
        if let missing_count @ 1.. = self.lock_missing_chunks().len() {
            return Err(PackageError::Invalid(format!(
                "the package lacks {missing_count} chunks"
            )));
        }
        self.manifest.files.iter().try_for_each(|(path, entry)| {
            let path = self.get_files_directory().join(path);
            let mode = if entry.is_executable { 0o555 } else { 0o444 };
            fs::set_permissions(&path, Permissions::from_mode(mode)).map_err(describe_io(&path))
        })
    }

    /// Makes the package survive a power loss.
    pub fn sync_files(&self) -> Result<(), PackageError> {
        let files = self
            .manifest
            .files
            .keys()
            .map(|path| self.get_files_directory().join(path));
        let files = Vec::from_iter(files.chain([self.directory.join(MANIFEST_FILE_NAME)]));
        // The store's directory may be new too, so its own parent is the last to be synced.
        let root = self.directory.ancestors().nth(2).unwrap_or(&self.directory);
        let paths = files
            .iter()
            .flat_map(|path| path.ancestors())
            .filter(|path| path.starts_with(root));
        BTreeSet::from_iter(paths).into_iter().try_for_each(|path| {
            File::open(path)
                .and_then(|file| file.sync_all())
                .map_err(describe_io(path))
        })
    }

    /// Finds the chunks whose bytes are wrong or absent, creates every file and cuts any that is too long.
    fn verify_chunks(&self) -> Result<(), PackageError> {
        let chunks = self.locations.iter();
        let damaged = chunks.filter(|(_, locations)| {
            locations
                .iter()
                .any(|location| location.read_chunk().is_err())
        });
        let damaged = damaged.map(|(digest, _)| *digest).collect();
        *self.lock_missing_chunks() = damaged;
        for (path, entry) in &self.manifest.files {
            let path = self.get_files_directory().join(path);
            if !path
                .metadata()
                .is_ok_and(|metadata| metadata.len() <= entry.length)
            {
                let create = || {
                    let file = open_for_writing(&path)?;
                    file.set_len(file.metadata()?.len().min(entry.length))
                };
                create().map_err(describe_io(&path))?;
            }
        }
        Ok(())
    }

    fn lock_missing_chunks(&self) -> MutexGuard<'_, BTreeSet<Sha256Digest>> {
        self.missing_chunks.lock().expect("no holder panics")
    }
}

fn open_for_writing(path: &Path) -> std::io::Result<File> {
    if fs::set_permissions(path, Permissions::from_mode(0o644)).is_err() {
        fs::create_dir_all(path.parent().expect("the path is inside a package"))?;
    }
    File::options()
        .create(true)
        .write(true)
        .truncate(false)
        .open(path)
}
