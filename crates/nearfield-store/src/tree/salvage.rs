//! Reads what is left of a damaged tree.
//!
//! The engine has no repair tool, and does not open without an intact manifest and every file's
//! metadata. Value files need neither: each record has a magic number, a checksum and its key.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, Checksum, Guard, InternalValue, SequenceNumberCounter, Slice,
    Table, ValueType,
};
use nearfield_replication::StorageError;

use super::engine::{
    SEPARATED_VALUE_LENGTH, TABLE_DIRECTORY_NAME, VALUE_DIRECTORY_NAME, build_config,
    verify_manifest,
};
use super::value_file::ValueAddress;
use super::values::decode_value;
use super::{CHECKPOINT_KEY, DIRECTORY_NAME, NEWEST};
use crate::StoreSettings;
use crate::checkpoint::Checkpoint;
use crate::compression::Dictionaries;
use crate::directory::read_with_diagnosis;
use crate::error::{Result, convert_engine_error};

/// A scan that meets a damaged block continues after the keys that share their first four bytes,
/// and skips twice as many after each further error.
type KeyPrefix = u32;

pub(crate) struct DamagedTree {
    path: PathBuf,
    engine: Option<AnyTree>,
    dictionaries: Dictionaries,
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
            dictionaries: Dictionaries::open(directory),
        })
    }

    /// Decodes the `value` of a record in a value file. Returns `None` if its dictionary is lost.
    pub fn decode_value(&self, key: &[u8], value: &[u8]) -> Result<Option<Bytes>> {
        match decode_value(&self.dictionaries, key, value.into()) {
            Err(StorageError::Corrupt(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn read_checkpoint(&self) -> Option<Checkpoint> {
        Checkpoint::decode(&self.engine.as_ref()?.get(CHECKPOINT_KEY, NEWEST).ok()??)
    }

    /// Returns whether the tables show that `value` is not the current value of `key`.
    pub fn is_superseded(&self, key: &[u8], value: &[u8]) -> bool {
        let Some(engine) = &self.engine else {
            return false;
        };
        let entry = match engine.get_internal_entry(key, NEWEST) {
            Ok(Some(entry)) => entry,
            entry => return entry.is_ok(),
        };
        let address = (entry.key.value_type == ValueType::Indirection)
            .then(|| ValueAddress::decode(&entry.value));
        let Some(address) = address.flatten() else {
            return entry.value != value;
        };
        let path = (self.path.join(VALUE_DIRECTORY_NAME)).join(address.file_id.to_string());
        match address.read_value(&path, key, entry.key.seqno) {
            Ok(current_value) => current_value != value,
            Err(_) => address.length as usize != value.len(),
        }
    }

    /// Visits the readable entries with the key prefix `table_prefix` that are not in value files.
    pub fn visit_inline_entries(
        &self,
        table_prefix: u8,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let Some(engine) = &self.engine else {
            let entries = self.read_inline_entries(table_prefix)?;
            return entries
                .iter()
                .try_for_each(|(key, value)| visit(key, value));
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
                // A misplaced block has keys of any range.
                if key > start && key[0] == table_prefix {
                    (start, skip_length) = (key, 1);
                }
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

    /// Returns the entries of [`Self::visit_inline_entries`] from the table files, without the engine.
    fn read_inline_entries(&self, table_prefix: u8) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let is_inline = |entry: &InternalValue| entry.key.value_type == ValueType::Value;
        let mut entries = BTreeMap::new();
        // The first pass selects the few keys that matter, and the second finds their newest entries.
        self.scan_table_files(table_prefix, |entry| {
            if is_inline(&entry) {
                entries.insert(entry.key.user_key.to_vec(), None);
            }
        })?;
        self.scan_table_files(table_prefix, |entry| {
            if let Some(newest) = entries.get_mut(&*entry.key.user_key) {
                let version = (
                    entry.key.seqno,
                    is_inline(&entry).then(|| entry.value.to_vec()),
                );
                *newest = newest.take().max(Some(version));
            }
        })?;
        Ok((entries.into_iter())
            .filter_map(|(key, newest)| Some((key, newest?.1?)))
            .collect())
    }

    /// Visits the entries with the key prefix `table_prefix` in each table file, up to any damage.
    fn scan_table_files(
        &self,
        table_prefix: u8,
        mut visit: impl FnMut(InternalValue),
    ) -> Result<()> {
        for path in self.list_files(TABLE_DIRECTORY_NAME) {
            let mut scan_file = || {
                let cache = Arc::new(Cache::with_capacity_bytes(0));
                // Only the manifest has the file's checksum. Reads verify that of each block.
                let checksum = Checksum::from_raw(0);
                let table =
                    Table::recover(path.clone(), checksum, 0, 0, cache, None, false, false)?;
                (table.range(Slice::from([table_prefix])..Slice::from([table_prefix + 1])))
                    .try_for_each(|entry| entry.map(&mut visit))
            };
            match read_with_diagnosis(&path, || scan_file().map_err(convert_engine_error)) {
                Err(StorageError::Corrupt(_)) => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Returns the paths of the value files, oldest first.
    pub fn list_value_files(&self) -> Vec<PathBuf> {
        self.list_files(VALUE_DIRECTORY_NAME)
    }

    fn list_files(&self, directory_name: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.path.join(directory_name))
            .into_iter()
            .flatten();
        let mut paths: Vec<_> = entries.flatten().map(|entry| entry.path()).collect();
        paths.sort_by_key(|path| path.file_name()?.to_str()?.parse::<u64>().ok());
        paths
    }
}
