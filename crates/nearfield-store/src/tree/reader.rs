//! The event loop's view of the tree, which shares no lock that is held during a sync.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::RwLock;

use bytes::Bytes;
use lsm_tree::{AbstractTree, BlobTree, Guard, Slice};
use nearfield_claims::Table;

use super::NEWEST;
use super::outcome_index::OutcomeIndex;
use super::table_index::Lookup;
use crate::error::{PathContext, Result};
use crate::key::get_prefix;

const NO_PANIC: &str = "no thread panics while it holds the lock";

pub(crate) struct TreeReader {
    path: PathBuf,
    /// Reads the writer's files through a copy of its newest version.
    engine: BlobTree,
    index: RwLock<OutcomeIndex>,
}

impl TreeReader {
    pub(super) fn new(path: PathBuf, engine: BlobTree, index: OutcomeIndex) -> Self {
        Self {
            path,
            engine,
            index: RwLock::new(index),
        }
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        if key[0] == get_prefix(Table::Outcomes) {
            let index = self.index.read().expect(NO_PANIC);
            match index.find_value(key)? {
                Lookup::Absent => return Ok(None),
                Lookup::Found(value) => return Ok(Some(value)),
                Lookup::Unknown => {}
            }
        }
        let value = self.engine.get(key, NEWEST).with_path(&self.path)?;
        Ok(value.map(Bytes::from_owner))
    }

    pub fn is_fully_indexed(&self) -> bool {
        self.index.read().expect(NO_PANIC).is_complete
    }

    pub fn scan_range(&self, range: Range<&[u8]>) -> impl Iterator<Item = Result<(Slice, Slice)>> {
        self.engine
            .range(range, NEWEST, None)
            .map(|entry| entry.into_inner().with_path(&self.path))
    }

    /// Switches to the newest version of `writer`, which `index` must describe.
    pub(super) fn publish_version(&self, writer: &BlobTree, index: OutcomeIndex) {
        let version = writer.get_version_history_lock().latest_version();
        let mut versions = self.engine.get_version_history_lock();
        let previous_version = versions.latest_version();
        versions.replace_latest_version(version);
        drop(versions);
        let previous_index = std::mem::replace(&mut *self.index.write().expect(NO_PANIC), index);
        // This deletes obsolete files, so it must happen outside the locks, and after the last
        // lookup through the previous index.
        drop((previous_index, previous_version));
    }
}
