//! A result file: records ordered by window and key, an index run, a table of slices and a footer.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use nearfield_replication::{ResultGroup, Window};
use nearfield_wire::Shard;
use nearfield_wire::limits::SHARD_COUNT;
use serde::{Deserialize, Serialize};

use super::directory::{FileId, StoredFile};
use super::index::{Run, RunLayout};
use super::record::{MAX_RECORD_BYTES, Record, read_stored_length};
use super::slices::{Slice, read_slices};
use crate::error::Result;

/// The first read of a record. Most are shorter.
const SPECULATIVE_READ_BYTES: u64 = 1024;

/// All that a store keeps in memory of a file.
#[derive(Serialize, Deserialize)]
pub(super) struct Footer {
    /// Each with the length of its records.
    pub groups: Vec<(ResultGroup, u64)>,
    pub windows: Vec<Window>,
    pub shards: ShardBitmap,
    /// No result in the file is selected by a deletion up to this number.
    pub deletion_number: u64,
    pub record_bytes: u64,
    pub run: RunLayout,
    pub slices: Range<u64>,
    pub params_filter: Range<u64>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ShardBitmap(Vec<u8>);

impl ShardBitmap {
    pub fn new(shards: impl Iterator<Item = Shard>) -> Self {
        let mut bytes = vec![0; SHARD_COUNT / 8];
        shards.for_each(|shard| bytes[usize::from(shard / 8)] |= 1 << (shard % 8));
        Self(bytes)
    }

    pub fn contains(&self, shard: Shard) -> bool {
        (self.0.get(usize::from(shard / 8))).is_some_and(|byte| byte >> (shard % 8) & 1 == 1)
    }
}

pub(crate) struct ResultFile {
    pub(super) stored: Arc<StoredFile>,
    pub(super) footer: Footer,
    /// Unset while a write buffer has the file's results or its catalog entry.
    pub(super) is_replaceable: AtomicBool,
    /// Set if something after the records is damaged.
    pub(super) needs_rewrite: AtomicBool,
}

impl ResultFile {
    pub fn get_id(&self) -> FileId {
        self.stored.id
    }

    pub fn get_length(&self) -> u64 {
        self.stored.get_length()
    }

    pub(super) fn open_run(&self) -> Result<Run> {
        Run::open(self.stored.clone(), &self.footer.run, vec![self.get_id()])
    }

    /// Returns the slices of `shards` in `windows`.
    pub(super) fn read_slices(
        &self,
        shards: &Range<Shard>,
        windows: &Range<Window>,
    ) -> Result<Vec<Slice>> {
        if !(self.footer.windows.iter()).any(|window| windows.contains(window))
            || !shards
                .clone()
                .any(|shard| self.footer.shards.contains(shard))
        {
            return Ok(Vec::new());
        }
        read_slices(&self.stored, self.footer.slices.clone(), shards, windows)
    }

    /// Returns `None` if no intact record starts at `offset`.
    pub(super) fn read_record<T>(
        &self,
        offset: u64,
        convert: impl FnOnce(Record) -> Result<T>,
    ) -> Result<Option<T>> {
        let read_bytes = |length: u64| {
            let end = self.footer.record_bytes.min(offset + length);
            self.stored.read_damaged_bytes(offset..end)
        };
        let mut bytes = read_bytes(SPECULATIVE_READ_BYTES)?;
        if let Some(length) = read_stored_length(&bytes).filter(|length| *length > bytes.len()) {
            bytes = read_bytes(length.min(MAX_RECORD_BYTES) as u64)?;
        }
        let record = Record::decode_with_checksum(self.get_id(), &mut &bytes[..]);
        record.map(convert).transpose()
    }
}
