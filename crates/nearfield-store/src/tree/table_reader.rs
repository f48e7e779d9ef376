//! Reads one table, and accepts each block only at its own offset.
//!
//! A block's checksum covers only its content, so the engine would search a misplaced block, and report
//! a stored key as absent. Instead, the first use of a table verifies the whole file, and keeps each block's
//! checksum and last key in memory.

use std::fs::File;
use std::sync::{Arc, Mutex};

use itertools::Itertools;
use lsm_tree::table::block::decoder::ParsedItem;
use lsm_tree::table::filter::standard_bloom;
use lsm_tree::table::{Block, BlockHandle, BlockOffset, DataBlock};
use lsm_tree::{InternalValue, Table};

use super::NEWEST;
use super::verification::FileVerification;
use crate::directory::read_with_diagnosis;
use crate::error::{PathContext, Result, build_corruption_error, convert_engine_error};
use crate::file_reads::ReadMode;
use crate::threads::NO_PANIC;

struct BlockEntry {
    last_key: Box<[u8]>,
    offset: u32,
    length: u32,
    checksum: u64,
}

/// The data blocks of a table, once it has been verified. It outlives a restart of the engine.
#[derive(Clone, Default)]
pub(super) struct BlockIndex(Arc<Mutex<Option<Arc<[BlockEntry]>>>>);

pub(super) struct TableReader {
    pub table: Table,
    pub index: BlockIndex,
}

impl TableReader {
    /// Does nothing after its first success.
    pub fn verify_once(&self) -> Result<()> {
        self.load_index().map(drop)
    }

    /// Returns the newest entry of `key`, which may be a tombstone.
    pub fn read_entry(&self, key: &[u8]) -> Result<Option<InternalValue>> {
        let blocks = self.load_index()?;
        if let Some(filter) = &self.table.pinned_filter_block
            && !(filter.maybe_contains_hash(standard_bloom::Builder::get_hash(key)))
                .with_path(&self.table.path)?
        {
            return Ok(None);
        }
        let block = blocks.get(find_block(&blocks, key));
        let block = block.map(|entry| self.read_block(entry)).transpose()?;
        Ok(block.and_then(|block| block.point_read(key, NEWEST)))
    }

    /// Iterates over the entries with `start <= key < end`, including tombstones.
    pub fn iter_entries<'a>(
        &'a self,
        start: &'a [u8],
        end: &'a [u8],
    ) -> impl Iterator<Item = Result<InternalValue>> {
        let read_blocks = move |blocks: Arc<[BlockEntry]>| {
            let end_index = blocks.len().min(find_block(&blocks, end) + 1);
            (find_block(&blocks, start)..end_index).map(move |index| {
                let block = self.read_block(&blocks[index])?;
                let mut items = block.iter();
                items.seek(start);
                let entries = items.map(|item| item.materialize(block.as_slice()));
                Ok(Vec::from_iter(
                    entries.take_while(|entry| *entry.key.user_key < *end),
                ))
            })
        };
        (std::iter::once(self.load_index().map(read_blocks)).flatten_ok())
            .map(Result::flatten)
            .flatten_ok()
    }

    fn load_index(&self) -> Result<Arc<[BlockEntry]>> {
        let mut index = self.index.0.lock().expect(NO_PANIC);
        match &*index {
            Some(blocks) => Ok(blocks.clone()),
            None => Ok(index.insert(self.build_index()?).clone()),
        }
    }

    fn build_index(&self) -> Result<Arc<[BlockEntry]>> {
        let (path, metadata) = (&self.table.path, &self.table.metadata);
        let mut verification = FileVerification::new(path, self.table.checksum());
        let mut contents = Vec::new();
        while let Some(bytes) = verification.read_step(ReadMode::Cached)? {
            contents.extend_from_slice(&bytes);
        }
        // The file starts with the data blocks.
        let mut remainder = &contents[..];
        let index_block = |_| {
            let offset = contents.len() - remainder.len();
            let block = Block::from_reader(&mut remainder, metadata.data_block_compression);
            let block = DataBlock::new(block.with_path(path)?);
            let last_item = block.iter().next_back().expect("no block is empty");
            Ok(BlockEntry {
                last_key: (*last_item.materialize(block.as_slice()).key.user_key).into(),
                offset: offset as u32,
                length: (contents.len() - remainder.len() - offset) as u32,
                checksum: get_checksum(&block.inner),
            })
        };
        (0..metadata.data_block_count).map(index_block).collect()
    }

    fn read_block(&self, entry: &BlockEntry) -> Result<DataBlock> {
        let (table, offset) = (&self.table, BlockOffset(entry.offset.into()));
        // Each engine has its own cache, so the tree's id does not matter.
        let cache_key = (0, table.id()).into();
        let cached_block = table.cache.get_block(cache_key, offset);
        if let Some(block) = cached_block.filter(|block| get_checksum(block) == entry.checksum) {
            return Ok(DataBlock::new(block));
        }
        let block = read_with_diagnosis(&table.path, || {
            let (file, handle) = (
                File::open(&*table.path)?,
                BlockHandle::new(offset, entry.length),
            );
            Block::from_file(&file, handle, table.metadata.data_block_compression)
                .map_err(convert_engine_error)
        })?;
        if get_checksum(&block) != entry.checksum {
            let reason = format!("the block at offset {} belongs elsewhere", entry.offset);
            return Err(build_corruption_error(&table.path, &reason));
        }
        table.cache.insert_block(cache_key, offset, block.clone());
        Ok(DataBlock::new(block))
    }
}

/// Returns the index of the first block that has `key` or a later one.
fn find_block(blocks: &[BlockEntry], key: &[u8]) -> usize {
    blocks.partition_point(|block| *block.last_key < *key)
}

fn get_checksum(block: &Block) -> u64 {
    block.header.checksum.into_u128() as u64
}
