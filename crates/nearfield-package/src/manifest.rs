//! The list of a version's files. It can describe only regular files below one directory.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use nearfield_wire::{Sha256Digest, compute_sha256};
use serde::{Deserialize, Serialize};

use crate::{PackageError, describe_io};

/// Files are hashed, transferred and shared between versions in chunks of this size.
pub const CHUNK_BYTES: u64 = 1 << 20;
/// Enough for 100,000 small files, or for 200 GiB.
pub const MAX_MANIFEST_BYTES: u64 = 16 << 20;

/// Cluster maps store the digest of its encoding, which must therefore never change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// By relative path.
    pub files: BTreeMap<String, FileEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FileEntry {
    pub length: u64,
    pub is_executable: bool,
    pub(crate) chunks: Vec<HexDigest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HexDigest(#[serde(with = "hex")] pub Sha256Digest);

/// Where the bytes of a chunk are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkLocation {
    pub digest: Sha256Digest,
    pub path: PathBuf,
    pub offset: u64,
    pub length: u64,
}

impl ChunkLocation {
    /// Reads the chunk and verifies its digest.
    pub fn read_chunk(&self) -> Result<Vec<u8>, PackageError> {
        let mut content = vec![0; self.length as usize];
        File::open(&self.path)
            .and_then(|file| file.read_exact_at(&mut content, self.offset))
            .map_err(describe_io(&self.path))?;
        match compute_sha256(&content) == self.digest {
            true => Ok(content),
            false => Err(PackageError::Invalid(format!(
                "{} has changed",
                self.path.display()
            ))),
        }
    }
}

impl FileEntry {
    pub fn compute_digest(&self) -> Sha256Digest {
        compute_sha256(&serde_json::to_vec(self).expect("an entry has no map"))
    }
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("paths are text")
    }

    /// Decodes a manifest, and refuses one with a path that leaves its directory.
    pub fn decode(content: &[u8]) -> Result<Self, PackageError> {
        let refuse =
            |problem: String| PackageError::Invalid(format!("invalid manifest: {problem}"));
        let manifest: Self =
            serde_json::from_slice(content).map_err(|error| refuse(error.to_string()))?;
        for (path, entry) in &manifest.files {
            if path.contains('\0') || path.split('/').any(|part| matches!(part, "" | "." | "..")) {
                return Err(refuse(format!("{path:?} is not a path inside the package")));
            }
            if entry.length.div_ceil(CHUNK_BYTES) != entry.chunks.len() as u64 {
                return Err(refuse(format!(
                    "the chunks of {path:?} do not match its length"
                )));
            }
        }
        match manifest.encode() == content {
            true => Ok(manifest),
            false => Err(refuse("its encoding is not canonical".into())),
        }
    }

    /// Returns `None` for a manifest without files.
    pub fn compute_digest(&self) -> Option<Sha256Digest> {
        (!self.files.is_empty()).then(|| compute_sha256(&self.encode()))
    }

    pub fn get_total_length(&self) -> u64 {
        self.files.values().map(|entry| entry.length).sum()
    }

    /// Lists the chunks of the files in `directory`.
    pub fn locate_chunks(&self, directory: &Path) -> Vec<ChunkLocation> {
        let chunks = self.files.iter().flat_map(|(path, entry)| {
            let path = directory.join(path);
            (0..)
                .zip(&entry.chunks)
                .map(move |(index, digest)| ChunkLocation {
                    digest: digest.0,
                    path: path.clone(),
                    offset: index * CHUNK_BYTES,
                    length: CHUNK_BYTES.min(entry.length - index * CHUNK_BYTES),
                })
        });
        chunks.collect()
    }
}
