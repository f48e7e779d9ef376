//! Compares whole tables and value files with their checksums in the manifest, which the engine never does.

use std::fs;
use std::path::{Path, PathBuf};

use lsm_tree::Checksum;
use xxhash_rust::xxh3::Xxh3;

use crate::error::{PathContext, Result, build_corruption_error};
use crate::file_reads::{ReadMode, STEP_BYTES, read_file_range};

pub(super) struct FileVerification {
    pub path: PathBuf,
    pub checksum: Checksum,
    hasher: Xxh3,
    offset: u64,
}

impl FileVerification {
    pub fn new(path: &Path, checksum: Checksum) -> Self {
        Self {
            path: path.to_owned(),
            checksum,
            hasher: Xxh3::new(),
            offset: 0,
        }
    }

    /// Returns the next part of the file, or `None` once all parts have matched the checksum.
    pub fn read_step(&mut self, mode: ReadMode) -> Result<Option<Vec<u8>>> {
        let length = fs::metadata(&self.path).with_path(&self.path)?.len();
        if self.offset >= length {
            return match self.hasher.digest128() == self.checksum.into_u128() {
                true => Ok(None),
                false => Err(build_corruption_error(
                    &self.path,
                    "the file does not match its checksum in the manifest",
                )),
            };
        }
        let end = length.min(self.offset + STEP_BYTES as u64);
        let bytes = read_file_range(&self.path, self.offset..end, mode)?;
        self.hasher.update(&bytes);
        self.offset = end;
        Ok(Some(bytes))
    }
}

pub(super) fn verify_file(path: &Path, checksum: Checksum) -> Result<()> {
    let mut verification = FileVerification::new(path, checksum);
    while verification.read_step(ReadMode::Cached)?.is_some() {}
    Ok(())
}
