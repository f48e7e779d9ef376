//! The LSM tree that holds flushed entries: `lsm-tree`, the engine inside fjall.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lsm_tree::blob_tree::{FragmentationEntry, FragmentationMap};
use lsm_tree::compaction::Leveled;
use lsm_tree::config::PinningPolicy;
use lsm_tree::{
    AbstractTree, AnyTree, BlobTree, Cache, CompressionType, Config, Guard, InternalValue,
    KvSeparationOptions, SeqNo, SequenceNumberCounter, Slice, ValueType,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::error::{PathContext, Result, build_corruption_error};
use crate::format::sync_path;
use crate::log::Checkpoint;
use crate::write_buffer::WriteBuffer;

const DIRECTORY_NAME: &str = "tree";
/// Sorts after the keys of every table.
const CHECKPOINT_KEY: &[u8] = &[u8::MAX];
/// Values of this length or more go to blob files, which compaction does not rewrite.
const SEPARATED_VALUE_LENGTH: u32 = 128;
/// Small tables keep each compaction short, since a flush may be waiting for it.
const TABLE_BYTES: u64 = 16 << 20;
/// One table and the tables that it overlaps in a level ten times larger, with slack.
const MAX_COMPACTION_BYTES: u64 = 16 * TABLE_BYTES;
/// Each level-0 run adds a filter probe to every lookup.
const MAX_LEVEL_0_RUN_COUNT: usize = 12;
/// A compaction rewrites at most this share of the value files that are partly garbage.
const REWRITTEN_FILE_SHARE: f32 = 0.25;
/// No reader uses an old sequence number, so only the newest value of a key is read or kept.
const NEWEST: SeqNo = SeqNo::MAX;

pub(crate) struct Tree {
    path: PathBuf,
    /// Flushes and compacts. It holds its version lock across several syncs each time.
    writer: BlobTree,
    /// Reads the same files through a copy of the writer's newest version, under a lock of its own.
    reader: BlobTree,
    sequence: SequenceNumberCounter,
}

impl Tree {
    pub fn create(directory: &Path, cache_bytes: u64) -> Result<Self> {
        if directory.join(DIRECTORY_NAME).exists() {
            return Err(build_corruption_error(
                directory,
                "the format file is missing",
            ));
        }
        Self::open_handles(directory, cache_bytes)
    }

    pub fn open(directory: &Path, cache_bytes: u64) -> Result<Self> {
        let path = directory.join(DIRECTORY_NAME);
        verify_manifest(&path)?;
        // The previous process may have died between switching to this manifest and syncing that.
        sync_path(&path)?;
        Self::open_handles(directory, cache_bytes)
    }

    fn open_handles(directory: &Path, cache_bytes: u64) -> Result<Self> {
        let path = directory.join(DIRECTORY_NAME);
        let cache = Arc::new(Cache::with_capacity_bytes(cache_bytes));
        let sequence = SequenceNumberCounter::default();
        let writer = open_engine(&path, &cache, &sequence)?;
        sequence.set(writer.get_highest_persisted_seqno().unwrap_or(0) + 1);

        // Opening an empty tree is the only way to get a second lock. It holds no data.
        let empty_path = directory.join("empty-tree");
        if empty_path.exists() && verify_manifest(&empty_path).is_err() {
            fs::remove_dir_all(&empty_path).with_path(&empty_path)?;
        }
        let mut reader = writer.clone();
        reader.index = open_engine(&empty_path, &cache, &sequence)?.index;

        let tree = Self {
            path,
            writer,
            reader,
            sequence,
        };
        tree.publish_version();
        Ok(tree)
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Slice>> {
        self.reader.get(key, NEWEST).with_path(&self.path)
    }

    pub fn scan_range(&self, range: Range<Slice>) -> impl Iterator<Item = Result<(Slice, Slice)>> {
        self.reader
            .range(range, NEWEST, None)
            .map(|entry| entry.into_inner().with_path(&self.path))
    }

    pub fn read_checkpoint(&self) -> Result<Checkpoint> {
        match self.get(CHECKPOINT_KEY)?.as_deref().map(<[u8]>::as_chunks) {
            Some(([next_segment, salt], [])) => Ok(Checkpoint {
                next_segment: u64::from_le_bytes(*next_segment),
                salt: u64::from_le_bytes(*salt),
            }),
            _ => Err(build_corruption_error(&self.path, "no checkpoint")),
        }
    }

    /// Adds `buffer` and `checkpoint` to the tree, durably and atomically.
    pub fn flush_buffer(&self, buffer: &WriteBuffer, checkpoint: Checkpoint) -> Result<()> {
        let sequence = self.sequence.next();
        let build_entry = |key: Slice, value: Slice| {
            InternalValue::from_components(key, value, sequence, ValueType::Value)
        };
        let checkpoint = [checkpoint.next_segment, checkpoint.salt].map(u64::to_le_bytes);
        let checkpoint_entry = build_entry(CHECKPOINT_KEY.into(), checkpoint.as_flattened().into());
        let entries = buffer.iter().filter_map(|(key, value)| match value {
            Some(value) => Some(Ok(build_entry(key.clone(), value.clone()))),
            // Most claims are deleted before they reach the tree, and need no tombstone.
            None => (self.writer.contains_key(key, NEWEST))
                .map(|exists| exists.then(|| InternalValue::new_tombstone(key.clone(), sequence)))
                .transpose(),
        });
        let files = self
            .writer
            .flush_to_tables(entries.chain([Ok(checkpoint_entry)]));
        if let Some((tables, blob_files)) = files.with_path(&self.path)? {
            self.writer
                .register_tables(&tables, blob_files.as_deref(), None, &[], NEWEST)
                .with_path(&self.path)?;
        }
        self.publish_version();
        Ok(())
    }

    /// Runs one compaction if any is due, and returns whether it did.
    pub fn run_compaction(&self) -> Result<bool> {
        let version_id = self.writer.current_version().id();
        let strategy = Leveled::default().with_table_target_size(TABLE_BYTES);
        self.writer
            .compact(Arc::new(strategy), NEWEST)
            .with_path(&self.path)?;
        self.publish_version();
        Ok(self.writer.current_version().id() != version_id)
    }

    /// Merges all tables, and returns whether the garbage in value files changed. One run applies
    /// the deletions, and the following ones delete or rewrite their value files.
    pub fn run_major_compaction(&self) -> Result<bool> {
        let garbage_bytes = self.writer.stale_blob_bytes();
        self.writer
            .major_compact(TABLE_BYTES, NEWEST)
            .with_path(&self.path)?;
        self.publish_version();
        Ok(self.writer.stale_blob_bytes() != garbage_bytes)
    }

    pub fn has_garbage(&self) -> bool {
        self.writer.tombstone_count() > 0 || self.writer.stale_blob_bytes() > 0
    }

    /// Returns the temporary disk space that a major compaction may need.
    pub fn estimate_major_compaction_bytes(&self) -> Result<u64> {
        let version = self.writer.current_version();
        let mut live_byte_counts = Vec::new();
        for file in version.blob_files.iter() {
            let Some(&entry) = version.gc_stats().get(&file.id()) else {
                continue;
            };
            // The fields of an entry are private, and only a map reveals their sum.
            let mut garbage = FragmentationMap::default();
            garbage.insert(file.id(), entry);
            let garbage_bytes = garbage.stale_bytes();
            let is_dead =
                entry == FragmentationEntry::new(file.len() as usize, garbage_bytes, garbage_bytes);
            if !is_dead {
                let file_bytes = fs::metadata(file.path()).with_path(file.path())?.len();
                live_byte_counts.push(file_bytes.saturating_sub(garbage_bytes));
            }
        }
        live_byte_counts.sort_unstable();
        let file_count = (live_byte_counts.len() as f32 * REWRITTEN_FILE_SHARE) as usize;
        Ok(self.get_table_bytes() + live_byte_counts.iter().rev().take(file_count).sum::<u64>())
    }

    pub fn get_table_bytes(&self) -> u64 {
        self.reader.index.disk_space()
    }

    /// Returns whether compaction must run before the next flush.
    pub fn has_compaction_backlog(&self) -> bool {
        self.reader.l0_run_count() >= MAX_LEVEL_0_RUN_COUNT
    }

    /// Returns the temporary disk space that one compaction may need.
    pub fn estimate_compaction_bytes(&self) -> u64 {
        self.get_used_bytes().min(MAX_COMPACTION_BYTES)
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.reader.disk_space()
    }

    fn publish_version(&self) {
        let version = self.writer.get_version_history_lock().latest_version();
        let mut versions = self.reader.get_version_history_lock();
        // Dropping a version deletes its obsolete files, which must happen outside the lock.
        let previous_version = versions.latest_version();
        versions.replace_latest_version(version);
        drop(versions);
        drop(previous_version);
    }
}

fn open_engine(
    path: &Path,
    cache: &Arc<Cache>,
    sequence: &SequenceNumberCounter,
) -> Result<BlobTree> {
    // Below level 0, filters and indexes are paged through the cache, so memory stays bounded.
    let only_level_0 = || PinningPolicy::new([true, false]);
    let below_level_0 = || PinningPolicy::new([false, true]);
    // No checksum covers a value's decompressed length, so compression could hide corruption.
    let separation = KvSeparationOptions::default()
        .compression(CompressionType::None)
        .age_cutoff(REWRITTEN_FILE_SHARE)
        .separation_threshold(SEPARATED_VALUE_LENGTH);
    let tree = Config::new(path, sequence.clone(), SequenceNumberCounter::default())
        .use_cache(cache.clone())
        .filter_block_pinning_policy(only_level_0())
        .index_block_pinning_policy(only_level_0())
        .filter_block_partitioning_policy(below_level_0())
        .index_block_partitioning_policy(below_level_0())
        .with_kv_separation(Some(separation))
        .open();
    match tree.with_path(path)? {
        AnyTree::Blob(tree) => Ok(tree),
        AnyTree::Standard(_) => unreachable!("key-value separation is enabled"),
    }
}

/// The engine records its manifest's checksum but does not check it. With a damaged manifest it
/// could take live tables for orphans and delete them.
fn verify_manifest(path: &Path) -> Result<()> {
    let pointer_path = path.join("current");
    let pointer = fs::read(&pointer_path).with_path(&pointer_path)?;
    let Some((version_id, checksum)) = pointer.split_first_chunk() else {
        return Err(build_corruption_error(
            &pointer_path,
            "the file is truncated",
        ));
    };
    let manifest_path = path.join(format!("v{}", u64::from_le_bytes(*version_id)));
    let manifest = fs::read(&manifest_path).with_path(&manifest_path)?;
    if !checksum.starts_with(&xxh3_128(&manifest).to_le_bytes()) {
        return Err(build_corruption_error(&manifest_path, "checksum mismatch"));
    }
    Ok(())
}
