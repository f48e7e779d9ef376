//! Reads what is left of a damaged tree.
//!
//! The engine has no repair tool, and does not open without an intact manifest and every file's
//! metadata. Value files need neither: each record has a magic number, a checksum and its key.

use std::fs;
use std::ops::Bound;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use lsm_tree::{AbstractTree, AnyTree, Guard, SequenceNumberCounter, Slice};
use memchr::memmem;
use nearfield_replication::StorageError;
use xxhash_rust::xxh3::xxh3_128;

use super::compression::Decompressor;
use super::engine::{SEPARATED_VALUE_LENGTH, VALUE_DIRECTORY_NAME, build_config, verify_manifest};
use super::{CHECKPOINT_KEY, DIRECTORY_NAME, NEWEST};
use crate::StoreSettings;
use crate::checkpoint::Checkpoint;
use crate::directory::read_with_diagnosis;
use crate::error::{Result, convert_engine_error};

const RECORD_MAGIC: &[u8] = b"BLOB";
/// A scan that meets a damaged block continues after the keys that share their first four bytes,
/// and skips twice as many after each further error.
type KeyPrefix = u32;

pub(crate) struct DamagedTree {
    path: PathBuf,
    engine: Option<AnyTree>,
    decompressor: Decompressor,
}

impl DamagedTree {
    /// Fails only with errors that may pass, such as a lack of file descriptors.
    pub fn open(directory: &Path, settings: &StoreSettings) -> Result<Self> {
        let path = directory.join(DIRECTORY_NAME);
        let engine = verify_manifest(&path).and_then(|()| {
            read_with_diagnosis(&path, || {
                let config = build_config(&path, settings, SequenceNumberCounter::default(), 0.0);
                config.open().map_err(convert_engine_error)
            })
        });
        let engine = match engine {
            Ok(engine) => Some(engine),
            Err(StorageError::Corrupt(_)) => None,
            Err(error) => return Err(error),
        };
        Ok(Self {
            path,
            engine,
            decompressor: Decompressor::open(directory),
        })
    }

    /// Decodes the `value` of a record in a value file. Returns `None` if its dictionary is lost.
    pub fn decode_value(&self, key: &[u8], value: &[u8]) -> Result<Option<Bytes>> {
        match self.decompressor.decode_value(key, value.into()) {
            Err(StorageError::Corrupt(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn read_checkpoint(&self) -> Option<Checkpoint> {
        Checkpoint::decode(&self.engine.as_ref()?.get(CHECKPOINT_KEY, NEWEST).ok()??)
    }

    /// Returns whether the tables show that `value` is no longer the value of `key`.
    pub fn is_superseded(&self, key: &[u8], value: &[u8]) -> bool {
        let length = (self.engine.as_ref()).and_then(|engine| engine.size_of(key, NEWEST).ok());
        length.is_some_and(|length| length != Some(value.len() as u32))
    }

    /// Visits the readable entries with the key prefix `table_prefix` that are not in value files.
    pub fn visit_inline_entries(
        &self,
        table_prefix: u8,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let Some(engine) = &self.engine else {
            return Ok(());
        };
        let mut start = Slice::from([table_prefix]);
        let mut skip_length: KeyPrefix = 1;
        while start[0] == table_prefix {
            let range = (
                Bound::Included(start.clone()),
                Bound::Excluded([table_prefix + 1].into()),
            );
            let mut has_failed = false;
            for entry in engine.range::<Slice, _>(range, NEWEST, None) {
                let Ok(key) = entry.key() else {
                    has_failed = true;
                    break;
                };
                if let Ok(Some(0..SEPARATED_VALUE_LENGTH)) = engine.size_of(&key, NEWEST)
                    && let Ok(Some(value)) = engine.get(&key, NEWEST)
                {
                    visit(&key, &value)?;
                }
                (start, skip_length) = (key, 1);
            }
            if !has_failed {
                break;
            }
            let prefix = std::array::from_fn(|index| start.get(index).copied().unwrap_or(0));
            start = (KeyPrefix::from_be_bytes(prefix) + skip_length)
                .to_be_bytes()
                .into();
            skip_length = (2 * skip_length).min(1 << 16);
        }
        Ok(())
    }

    /// Returns the paths of the value files, oldest first.
    pub fn list_value_files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.path.join(VALUE_DIRECTORY_NAME))
            .into_iter()
            .flatten();
        let mut paths: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
        paths.sort_by_key(|path| path.file_name()?.to_str()?.parse::<u64>().ok());
        paths
    }
}

/// Iterates over the key and value of each intact record in `contents`, a value file.
pub(crate) fn iter_intact_records(mut contents: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    std::iter::from_fn(move || {
        loop {
            contents = &contents[memmem::find(contents, RECORD_MAGIC)? + RECORD_MAGIC.len()..];
            if let Some((key, value, remainder)) = decode_record(contents) {
                contents = remainder;
                return Some((key, value));
            }
        }
    })
}

/// Decodes the record after a magic number. Returns its key, its value and the remaining bytes.
fn decode_record(bytes: &[u8]) -> Option<(&[u8], &[u8], &[u8])> {
    let (checksum, bytes) = bytes.split_first_chunk::<16>()?;
    let (_sequence_number, bytes) = bytes.split_first_chunk::<8>()?;
    let (key_length, bytes) = bytes.split_first_chunk()?;
    let (value_length, bytes) = bytes.split_first_chunk()?;
    let (stored_length, bytes) = bytes.split_first_chunk()?;
    let key_length = usize::from(u16::from_le_bytes(*key_length));
    let record_length = key_length + u32::from_le_bytes(*stored_length) as usize;
    let (record, remainder) = bytes.split_at_checked(record_length)?;
    let (key, value) = record.split_at(key_length);
    let is_intact = value_length == stored_length && xxh3_128(record).to_le_bytes() == *checksum;
    is_intact.then_some((key, value, remainder))
}
