//! A node's copy of one package, in `manifest.json` and `files/`.
//!
//! Chunks are written straight into their files and served from there, so there is no archive to
//! unpack and no second copy. Nothing on disk is trusted: opening a package verifies every chunk,
//! and so also resumes one that a crash has left incomplete.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use nearfield_wire::{Sha256Digest, compute_sha256};

use crate::disk::{Disk, evict_cached_pages, sync_path};
use crate::{CHUNK_BYTES, ChunkLocation, FileEntry, Manifest, PackageError, describe_io};

pub(crate) const MANIFEST_FILE_NAME: &str = "manifest.json";
pub(crate) const FILES_DIRECTORY: &str = "files";
/// How long after its latest request an upload counts as abandoned.
const UPLOAD_IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const BLOCK_BYTES: u64 = 4096;

/// Every method blocks.
pub struct Package {
    pub manifest: Manifest,
    pub(crate) disk: Arc<Disk>,
    directory: PathBuf,
    /// Includes the manifest, under the package's digest.
    locations: HashMap<Sha256Digest, Vec<ChunkLocation>>,
    missing_chunks: Mutex<BTreeSet<Sha256Digest>>,
    uploaded_at: Mutex<Option<Instant>>,
}

impl Package {
    pub(crate) fn new(
        disk: Arc<Disk>,
        directory: PathBuf,
        encoded_manifest: &[u8],
    ) -> Result<Self, PackageError> {
        let manifest = Manifest::decode(encoded_manifest)?;
        let manifest_location = ChunkLocation {
            digest: compute_sha256(encoded_manifest),
            path: directory.join(MANIFEST_FILE_NAME),
            offset: 0,
            length: encoded_manifest.len() as u64,
        };
        let mut locations = HashMap::<_, Vec<_>>::new();
        for location in manifest
            .locate_chunks(&directory.join(FILES_DIRECTORY))
            .into_iter()
            .chain([manifest_location])
        {
            locations.entry(location.digest).or_default().push(location);
        }
        let missing_chunks = Mutex::new(locations.keys().copied().collect());
        Ok(Self {
            manifest,
            disk,
            directory,
            locations,
            missing_chunks,
            uploaded_at: Mutex::default(),
        })
    }

    pub fn get_files_directory(&self) -> PathBuf {
        self.directory.join(FILES_DIRECTORY)
    }

    /// The order is the same on every node.
    pub fn list_missing_chunks(&self) -> Vec<Sha256Digest> {
        self.lock_missing_chunks().iter().copied().collect()
    }

    /// Fails if the missing chunks would take the reserved space. Less than one chunk always fits,
    /// so that code can be corrected on a full disk.
    pub fn check_space(&self) -> Result<(), PackageError> {
        let digests = self.list_missing_chunks();
        let locations = digests.iter().flat_map(|digest| &self.locations[digest]);
        match locations
            .map(|location| location.length.next_multiple_of(BLOCK_BYTES))
            .sum()
        {
            0..CHUNK_BYTES => Ok(()),
            byte_count => self.disk.check_space(byte_count),
        }
    }

    /// An upload precedes its version in the cluster map, so only this keeps the package meanwhile.
    pub fn set_uploading(&self, is_uploading: bool) {
        *self.uploaded_at.lock().expect("no holder panics") = is_uploading.then(Instant::now);
    }

    pub(crate) fn is_uploading(&self) -> bool {
        let uploaded_at = self.uploaded_at.lock().expect("no holder panics");
        uploaded_at.is_some_and(|time| time.elapsed() < UPLOAD_IDLE_TIMEOUT)
    }

    pub(crate) fn read_chunk(&self, digest: &Sha256Digest) -> Option<Vec<u8>> {
        let locations = self.locations.get(digest)?;
        let is_missing = self.lock_missing_chunks().contains(digest);
        (!is_missing).then(|| locations[0].read_chunk().ok())?
    }

    /// Writes `content`, whose SHA-256 the caller has found to be `digest`, if it is missing.
    pub fn write_chunk(&self, digest: &Sha256Digest, content: &[u8]) -> Result<(), PackageError> {
        if !self.lock_missing_chunks().contains(digest) {
            return Ok(());
        }
        for location @ ChunkLocation { path, length, .. } in &self.locations[digest] {
            if content.len() as u64 != *length {
                let problem = format!(
                    "the manifest gives a chunk of {} a wrong length",
                    path.display()
                );
                return Err(PackageError::Invalid(problem));
            }
            let guard = self.disk.lock_writes();
            // Another package that shares the file may have completed it, and be running it.
            if location.read_chunk().is_ok() {
                continue;
            }
            if *length == CHUNK_BYTES {
                self.disk.check_space(CHUNK_BYTES)?;
            }
            open_for_writing(path)
                .and_then(|file| file.write_all_at(content, location.offset))
                .map_err(describe_io(path))?;
            drop(guard);
            // Flushing a whole model at once would stall the syncs of results on the same disk.
            if *length == CHUNK_BYTES
                && let Err(error) = File::open(path).and_then(|file| file.sync_data())
            {
                // A repeated upload must find the chunk missing.
                let _ = evict_cached_pages(path);
                return Err(describe_io(path)(error));
            }
        }
        self.lock_missing_chunks().remove(digest);
        Ok(())
    }

    /// Takes the missing chunks from the files in `directory`.
    pub fn copy_files(&self, directory: &Path) -> Result<(), PackageError> {
        self.copy_chunks(&self.manifest.locate_chunks(directory))
    }

    /// Takes the missing chunks from `locations`.
    pub fn copy_chunks(&self, locations: &[ChunkLocation]) -> Result<(), PackageError> {
        (locations.iter())
            .filter(|location| self.lock_missing_chunks().contains(&location.digest))
            .try_for_each(|location| self.write_chunk(&location.digest, &location.read_chunk()?))
    }

    /// Makes the complete files read-only and durable, and verifies them on the disk. Only then may they
    /// run. After a failure, the chunks that the disk lacks are missing again.
    pub fn seal_files(&self) -> Result<(), PackageError> {
        self.check_completeness()?;
        for (path, entry) in &self.manifest.files {
            let path = self.get_files_directory().join(path);
            seal_file(&path, entry).map_err(describe_io(&path))?;
        }
        let result = self.sync_files();
        self.verify_chunks();
        result.and_then(|()| self.check_completeness())
    }

    fn check_completeness(&self) -> Result<(), PackageError> {
        match self.lock_missing_chunks().len() {
            0 => Ok(()),
            missing_count => Err(PackageError::Invalid(format!(
                "the package lacks {missing_count} chunks"
            ))),
        }
    }

    /// Syncs and evicts every file and directory, even after one has failed.
    fn sync_files(&self) -> Result<(), PackageError> {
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
        let mut result = Ok(());
        for path in BTreeSet::from_iter(paths) {
            let path_result = sync_path(path).and(evict_cached_pages(path));
            result = result.and(path_result.map_err(describe_io(path)));
        }
        result
    }

    /// Creates every file, cuts any that is too long, and finds the chunks that are wrong or absent.
    pub(crate) fn verify_files(&self) -> Result<(), PackageError> {
        fs::create_dir_all(self.get_files_directory())
            .and_then(|()| File::open(&self.directory)?.set_modified(SystemTime::now()))
            .map_err(describe_io(&self.directory))?;
        for (path, entry) in &self.manifest.files {
            let path = self.get_files_directory().join(path);
            let create = || {
                self.disk.link_object(&path, entry)?;
                match path.metadata()?.len() > entry.length {
                    true => open_for_writing(&path)?.set_len(entry.length),
                    false => Ok(()),
                }
            };
            create().map_err(describe_io(&path))?;
        }
        self.verify_chunks();
        Ok(())
    }

    fn verify_chunks(&self) {
        let is_damaged = |location: &ChunkLocation| location.read_chunk().is_err();
        let damaged =
            (self.locations.iter()).filter(|(_, locations)| locations.iter().any(is_damaged));
        let damaged = damaged.map(|(digest, _)| *digest).collect();
        *self.lock_missing_chunks() = damaged;
    }

    fn lock_missing_chunks(&self) -> MutexGuard<'_, BTreeSet<Sha256Digest>> {
        self.missing_chunks.lock().expect("no holder panics")
    }
}

pub(crate) fn seal_file(path: &Path, entry: &FileEntry) -> std::io::Result<()> {
    let mode = if entry.is_executable { 0o555 } else { 0o444 };
    fs::set_permissions(path, Permissions::from_mode(mode))
}

fn open_for_writing(path: &Path) -> std::io::Result<File> {
    if let Ok(metadata) = path.metadata() {
        fs::set_permissions(
            path,
            Permissions::from_mode(metadata.permissions().mode() | 0o600),
        )?;
    }
    File::options()
        .create(true)
        .write(true)
        .truncate(false)
        .open(path)
}
