//! Hashes the files that a declaration pins.

use std::collections::HashMap;
use std::fs::{File, Metadata};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use nearfield_membership::function::FunctionConfig;
use nearfield_wire::{Sha256Digest, compute_sha256};
use sha2::{Digest, Sha256};

use crate::credential_search::CredentialSearch;
use crate::external_scripts::check_external_scripts;
use crate::manifest::HexDigest;
use crate::selection::list_pinned_paths;
use crate::{CHUNK_BYTES, FileEntry, MAX_MANIFEST_BYTES, Manifest, PackageError, describe_io};

/// Every write to a file changes its `ctime`, which no program can set.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Stamp {
    file_id: (u64, u64),
    length: u64,
    changed_at: Duration,
}

impl Stamp {
    /// Returns the time until which the file could change again without getting another stamp.
    fn get_ambiguity_end(&self) -> Duration {
        // The kernel's clock ticks at least every 10 ms, but some file systems keep whole seconds.
        let is_whole_seconds = self.changed_at.subsec_nanos() == 0;
        self.changed_at + Duration::from_millis(if is_whole_seconds { 2000 } else { 20 })
    }

    fn from_metadata(metadata: &Metadata) -> Self {
        Self {
            file_id: (metadata.dev(), metadata.ino()),
            length: metadata.len(),
            changed_at: Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32),
        }
    }
}

#[derive(Clone)]
struct ScannedFile {
    entry: FileEntry,
    has_credential: bool,
    /// Whether `has_credential` also covers the decompressed content.
    is_archive_searched: bool,
}

/// Hashes a file again only if it has changed. Every method blocks.
#[derive(Default)]
pub struct FileScanner {
    entries: Mutex<HashMap<PathBuf, (Stamp, ScannedFile)>>,
    search: CredentialSearch,
    secrets_directory: Option<PathBuf>,
}

impl FileScanner {
    /// The keys in `credentials_directory` are recognized even in ELF files and wheels.
    pub fn new(credentials_directory: Option<&Path>) -> Self {
        Self {
            entries: Mutex::default(),
            search: CredentialSearch::new(credentials_directory),
            secrets_directory: None,
        }
    }

    /// Refuses the files in `secrets_directory`, since every function can read a package.
    pub fn with_secrets_directory(self, secrets_directory: Option<PathBuf>) -> Self {
        Self {
            secrets_directory,
            ..self
        }
    }

    /// Returns the manifest of the files that `config` pins, unless a new version would be refused for one.
    pub fn scan_function(&self, config: &FunctionConfig) -> Result<Manifest, PackageError> {
        let (manifest, refusal) = self.scan_files(config, true)?;
        refusal.map_or(Ok(manifest), Err)
    }

    /// Returns the manifest, and the error for an external script or a file that has a credential.
    pub(crate) fn scan_files(
        &self,
        config: &FunctionConfig,
        searches_archives: bool,
    ) -> Result<(Manifest, Option<PackageError>), PackageError> {
        let mut refusal = check_external_scripts(config, None).err();
        let mut window = self.search.create_window(false);
        window.search_bytes(config.to_declaration().as_bytes());
        if window.has_credential {
            refusal.get_or_insert(PackageError::Invalid(
                "`command` or `environment` has a cluster's token or private key, which every node would store; \
                 pass it in a file that `secrets` names"
                    .into(),
            ));
        }
        let mut manifest = Manifest::default();
        let secrets_directory =
            (self.secrets_directory.as_ref()).and_then(|path| path.canonicalize().ok());
        for path in list_pinned_paths(config)? {
            let full_path = config.directory.join(&path);
            if let Some(directory) = &secrets_directory
                && (full_path.canonicalize()).is_ok_and(|path| path.starts_with(directory))
            {
                return Err(PackageError::Invalid(format!(
                    "{} is in compute.secrets_directory, and every function can read a pinned file; \
                     exclude it in `files` with a leading '!', and name it in `secrets`",
                    full_path.display()
                )));
            }
            let file = self.scan_file(&full_path, searches_archives)?;
            if file.has_credential {
                refusal.get_or_insert(PackageError::Private(full_path));
            }
            manifest.files.insert(path, file.entry);
        }
        if manifest.encode().len() as u64 > MAX_MANIFEST_BYTES {
            return Err(PackageError::Invalid(format!(
                "`files` matches {} files of {} bytes, and their manifest exceeds {MAX_MANIFEST_BYTES} bytes",
                manifest.files.len(),
                manifest.get_total_length()
            )));
        }
        Ok((manifest, refusal))
    }

    fn scan_file(&self, path: &Path, searches_archives: bool) -> Result<ScannedFile, PackageError> {
        let mut entries = self.entries.lock().expect("hashing does not panic");
        let scanned_at = UNIX_EPOCH.elapsed().unwrap_or_default();
        let metadata = path.metadata().map_err(describe_io(path))?;
        let stamp = Stamp::from_metadata(&metadata);
        let mut entry = match entries.get(path).filter(|(cached, _)| *cached == stamp) {
            Some((_, entry)) => entry.clone(),
            None => self.hash_and_search(path).map_err(describe_io(path))?,
        };
        if searches_archives && !entry.is_archive_searched && !entry.has_credential {
            entry.has_credential = self
                .search
                .search_archive(path)
                .map_err(describe_io(path))?;
            entry.is_archive_searched = true;
        }
        if stamp.get_ambiguity_end() < scanned_at {
            entries.insert(path.into(), (stamp, entry.clone()));
        }
        Ok(entry)
    }

    fn hash_and_search(&self, path: &Path) -> std::io::Result<ScannedFile> {
        let mut window = self.search.create_window(false);
        Ok(ScannedFile {
            entry: hash_file(path, |chunk| window.search_bytes(chunk))?,
            has_credential: window.has_credential,
            is_archive_searched: false,
        })
    }
}

pub(crate) fn hash_file(
    path: &Path,
    mut inspect_chunk: impl FnMut(&[u8]),
) -> std::io::Result<FileEntry> {
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    let mut entry = FileEntry {
        length: 0,
        is_executable: metadata.mode() & 0o111 != 0,
        chunks: Vec::new(),
    };
    let mut chunk = Vec::with_capacity(metadata.len().min(CHUNK_BYTES) as usize);
    // A short chunk is the last, even if the file grows meanwhile.
    while entry.length.is_multiple_of(CHUNK_BYTES)
        && (&file).take(CHUNK_BYTES).read_to_end(&mut chunk)? > 0
    {
        entry.length += chunk.len() as u64;
        entry.chunks.push(HexDigest(compute_sha256(&chunk)));
        inspect_chunk(&chunk);
        chunk.clear();
    }
    Ok(entry)
}

pub(crate) fn compute_file_sha256(path: &Path) -> std::io::Result<Sha256Digest> {
    let mut hasher = digest_io::IoWrapper(Sha256::new());
    std::io::copy(&mut File::open(path)?, &mut hasher)?;
    Ok(hasher.0.finalize().into())
}
