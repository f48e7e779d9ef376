//! Reads a separated value by its address, which `lsm-tree` offers only through a table lookup.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_128;

use crate::error::{PathContext, Result};

/// The newest files stay open, since most repeated requests are recent.
const MAX_OPEN_FILES: usize = 8;
/// A record is a header, the key and the value. The header's checksum covers the other two.
const HEADER_LENGTH: usize = 38;
const CHECKSUM_OFFSET: usize = 4;
const KEY_LENGTH_OFFSET: usize = 28;

/// What a table holds in place of a separated value. Its LEB128 fields decode as postcard.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct ValueAddress {
    pub offset: u64,
    pub file_id: u64,
    pub value_length: u32,
}

#[derive(Clone)]
pub(super) struct ValueFiles {
    directory: PathBuf,
    /// By descending id.
    open_files: Vec<(u64, Arc<File>)>,
}

impl ValueFiles {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            open_files: Vec::new(),
        }
    }

    /// Keeps the newest of `file_ids` open, and closes all other files.
    pub fn open_newest_files(&mut self, file_ids: impl Iterator<Item = u64>) -> Result<()> {
        self.open_files = file_ids
            .k_largest(MAX_OPEN_FILES)
            .map(|file_id| Ok((file_id, self.open_file(file_id)?)))
            .collect::<Result<_>>()?;
        Ok(())
    }

    /// Makes one disk read. Returns `None` unless `address` has an intact record of `key`.
    pub fn read_value(&self, address: ValueAddress, key: &[u8]) -> Result<Option<Bytes>> {
        let file = self.open_file(address.file_id)?;
        let value_offset = HEADER_LENGTH + key.len();
        let mut record = vec![0; value_offset + address.value_length as usize];
        // A short read fails the checksum.
        file.read_at(&mut record, address.offset)
            .with_path(&self.directory)?;
        let (header, body) = record.split_at(HEADER_LENGTH);
        let is_match = header[KEY_LENGTH_OFFSET..].starts_with(&(key.len() as u16).to_le_bytes())
            && body.starts_with(key)
            && header[CHECKSUM_OFFSET..].starts_with(&xxh3_128(body).to_le_bytes());
        Ok(is_match.then(|| Bytes::from(record).slice(value_offset..)))
    }

    fn open_file(&self, file_id: u64) -> Result<Arc<File>> {
        if let Some((_, file)) = self.open_files.iter().find(|(id, _)| *id == file_id) {
            return Ok(file.clone());
        }
        let path = self.directory.join(file_id.to_string());
        let file = File::open(&path).with_path(&path)?;
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM).with_path(&path)?;
        Ok(Arc::new(file))
    }
}
