//! The entries of the tree that name the result files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use hashbrown::HashMap;

use super::directory::{FileId, StoredFile};
use super::file::ResultFile;
use crate::error::Result;
use crate::key::CATALOG_PREFIX;
use crate::log::RecoveredLog;
use crate::record::Record;
use crate::tree::Tree;

type CatalogKey = [u8; 9];

pub(crate) fn encode_catalog_key(id: FileId) -> CatalogKey {
    let mut key = [CATALOG_PREFIX; 9];
    key[1..].copy_from_slice(&id.to_be_bytes());
    key
}

pub(crate) fn decode_catalog_key(key: &[u8]) -> Option<FileId> {
    let id = key.strip_prefix(&[CATALOG_PREFIX])?;
    Some(FileId::from_be_bytes(id.try_into().ok()?))
}

/// Returns the id of each file, and whether its entry is only in `log`. Only imports write one there.
pub(crate) fn read_catalog(tree: &Tree, log: &RecoveredLog) -> Result<HashMap<FileId, bool>> {
    let mut catalog = HashMap::new();
    tree.visit_keys(
        &[CATALOG_PREFIX],
        &[CATALOG_PREFIX + 1],
        usize::MAX,
        |key| {
            catalog.extend(decode_catalog_key(key).map(|id| (id, false)));
        },
    )?;
    let buffers = [&log.buffer, &log.previous_buffer].into_iter();
    let records = buffers.flat_map(|buffer| buffer.iter_from(&[CATALOG_PREFIX]));
    catalog.extend(records.filter_map(|(key, _)| Some((decode_catalog_key(key)?, true))));
    Ok(catalog)
}

impl ResultFile {
    /// Must precede every write of the file's catalog entry, since even a failed one may be durable.
    pub fn mark_cataloged(&self) {
        self.stored.is_cataloged.store(true, Ordering::Relaxed);
    }
}

/// Additions and removals that the tree must receive atomically.
#[derive(Default)]
pub(crate) struct CatalogChanges {
    /// Each file with whether it is added.
    files: BTreeMap<CatalogKey, (Arc<StoredFile>, bool)>,
}

impl CatalogChanges {
    pub fn add_file(&mut self, file: &ResultFile) {
        file.mark_cataloged();
        self.record_change(file, true);
    }

    pub fn remove_file(&mut self, file: &ResultFile) {
        self.record_change(file, false);
    }

    pub fn append(&mut self, later: &mut Self) {
        self.files.append(&mut later.files);
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn iter_records(&self) -> impl Iterator<Item = Record<'_>> {
        (self.files.iter()).map(|(key, (_, is_added))| (&key[..], is_added.then_some(&[][..])))
    }

    /// Allows the deletion of the removed files. The tree must have the changes durably.
    pub fn complete(&mut self) {
        for (file, is_added) in std::mem::take(self).files.into_values() {
            file.is_cataloged.store(is_added, Ordering::Relaxed);
        }
    }

    fn record_change(&mut self, file: &ResultFile, is_added: bool) {
        (self.files).insert(
            encode_catalog_key(file.get_id()),
            (file.stored.clone(), is_added),
        );
    }
}
