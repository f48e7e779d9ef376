//! The LSM tree that holds flushed entries.

mod engine;
mod filter;
mod outcome_index;
mod reader;
mod rollback;
mod salvage;
mod table_index;
mod value_file;
mod writeback;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::{fs, io};

use itertools::Itertools;
use lsm_tree::blob_tree::{FragmentationEntry, FragmentationMap};
use lsm_tree::compaction::Leveled;
use lsm_tree::{AbstractTree, BlobTree, InternalValue, SeqNo, SequenceNumberCounter, ValueType};
use nearfield_claims::Table;
use nearfield_config::StoreSettings;

use crate::directory::resync_directory;
use crate::error::{JobError, JobResult, PathContext, Result, build_corruption_error};
use crate::key::get_prefix;
use crate::log::{Checkpoint, Record};
use crate::pacer::Pacer;
use engine::{REWRITTEN_FILE_SHARE, open_handles, verify_manifest};
use outcome_index::IndexBuilder;
pub(crate) use reader::TreeReader;
use rollback::RollbackPoint;
pub(crate) use salvage::{DamagedTree, iter_intact_records};
use writeback::Writeback;

const DIRECTORY_NAME: &str = "tree";
/// Sorts after the keys of every table.
const CHECKPOINT_KEY: &[u8] = &[u8::MAX];
const CLAIMS_PREFIX: u8 = get_prefix(Table::Claims);
/// The number of flushes between compactions of level 0. The outcome index makes lookups
/// independent of it. Each process draws its own, so that replicas do not compact together.
const LEVEL_0_RUN_COUNTS: RangeInclusive<u8> = 12..=20;
/// Scans, and lookups outside the outcome index, read every level-0 run.
const MAX_LEVEL_0_RUN_COUNT: usize = 32;
/// The engine divides this into as many tables as level 0 has runs.
const LEVEL_1_BYTES: u64 = 128 << 20;
/// All of level 1, or one table and those that it overlaps in the next level, with slack.
const MAX_COMPACTION_BYTES: u64 = 2 * LEVEL_1_BYTES;
/// No reader uses an old sequence number, so only the newest value of a key is read or kept.
const NEWEST: SeqNo = SeqNo::MAX;

/// The maintenance thread's side of the tree.
pub(crate) struct Tree {
    path: PathBuf,
    /// Holds its version lock across several syncs in each flush and compaction.
    writer: BlobTree,
    pub reader: Arc<TreeReader>,
    /// While this is set, flushes and compactions write as fast as they can.
    pub is_urgent: Arc<AtomicBool>,
    index_builder: IndexBuilder,
    sequence: SequenceNumberCounter,
    /// The claims in the tree. Most others are deleted before their flush, and need no tombstone.
    claim_keys: BTreeSet<Vec<u8>>,
    level_0_run_count: u8,
    rollback_point: RollbackPoint,
    needs_rollback: bool,
}

impl Tree {
    pub fn exists(directory: &Path) -> bool {
        directory.join(DIRECTORY_NAME).exists()
    }

    pub fn remove_directory(directory: &Path) -> io::Result<()> {
        fs::remove_dir_all(directory.join(DIRECTORY_NAME))
    }

    pub fn open(directory: &Path, settings: &StoreSettings) -> Result<Self> {
        let path = directory.join(DIRECTORY_NAME);
        verify_manifest(&path)?;
        // The previous process may have switched to this manifest and failed to sync that.
        resync_directory(&path)?;
        Self::open_or_create(directory, settings)
    }

    pub fn open_or_create(directory: &Path, settings: &StoreSettings) -> Result<Self> {
        let path = directory.join(DIRECTORY_NAME);
        let sequence = SequenceNumberCounter::default();
        let is_urgent = Arc::new(AtomicBool::new(false));
        let (writer, reader) = open_handles(&path, settings, &sequence, is_urgent.clone())?;
        sequence.set(writer.get_highest_persisted_seqno().unwrap_or(0) + 1);
        let index_builder = IndexBuilder::new(&path, settings.index_bytes);
        let empty_index = index_builder.build_index(std::iter::empty());
        let mut tree = Self {
            reader: Arc::new(TreeReader::new(path.clone(), reader, empty_index)),
            path,
            writer,
            is_urgent,
            index_builder,
            sequence,
            claim_keys: BTreeSet::new(),
            level_0_run_count: rand::random_range(LEVEL_0_RUN_COUNTS),
            rollback_point: RollbackPoint::default(),
            needs_rollback: false,
        };
        tree.update_rollback_point()?;
        // Indexing the tables takes seconds, so it is left to the maintenance thread.
        tree.publish_version();
        let claims = tree
            .reader
            .scan_range(&[CLAIMS_PREFIX]..&[CLAIMS_PREFIX + 1]);
        tree.claim_keys = claims.map_ok(|(key, _)| key.to_vec()).try_collect()?;
        Ok(tree)
    }

    pub fn read_checkpoint(&self) -> Result<Checkpoint> {
        let value = self.reader.get(CHECKPOINT_KEY)?;
        (value.as_deref().and_then(decode_checkpoint))
            .ok_or_else(|| build_corruption_error(&self.path, "no checkpoint"))
    }

    /// Adds `records`, which ascend, and `checkpoint` to the tree, durably and atomically.
    pub fn flush_records<'a>(
        &mut self,
        records: impl Iterator<Item = Record<'a>>,
        checkpoint: Checkpoint,
    ) -> JobResult<()> {
        let sequence = self.sequence.next();
        let build_entry = |key: &[u8], value: Option<&[u8]>| match value {
            Some(value) => InternalValue::from_components(key, value, sequence, ValueType::Value),
            None => InternalValue::new_tombstone(key, sequence),
        };
        let mut pacer = Pacer::new();
        let value_directory = self.path.join(lsm_tree::file::BLOBS_FOLDER);
        let mut writeback = Writeback::new(value_directory, self.is_urgent.clone());
        let mut claim_changes = Vec::new();
        let entries = records.filter_map(|(key, value)| {
            pacer.yield_if_due();
            writeback.record_write(value.map_or(0, <[u8]>::len));
            if key[0] == CLAIMS_PREFIX {
                if value.is_none() && !self.claim_keys.contains(key) {
                    return None;
                }
                claim_changes.push((key, value));
            }
            Some(build_entry(key, value))
        });
        let checkpoint = [checkpoint.next_segment, checkpoint.salt].map(u64::to_le_bytes);
        let checkpoint_entry = build_entry(CHECKPOINT_KEY, Some(checkpoint.as_flattened()));
        let files = (self.writer).flush_to_tables(entries.chain([checkpoint_entry]).map(Ok));
        if let Some((tables, blob_files)) = self.check_write(files)? {
            let result =
                (self.writer).register_tables(&tables, blob_files.as_deref(), None, &[], NEWEST);
            self.check_write(result)?;
        }
        // Only now, because the retry of a failed flush must write the same tombstones.
        for (key, value) in claim_changes {
            match value {
                Some(_) => self.claim_keys.insert(key.to_vec()),
                None => self.claim_keys.remove(key),
            };
        }
        Ok(self.update_index()?)
    }

    /// Removes the output of a failed flush or compaction. It must succeed before the next one starts.
    pub fn roll_back_failed_job(&mut self) -> JobResult<()> {
        if self.needs_rollback {
            (self.rollback_point.restore_files(&self.path))
                .map_err(|error| JobError::from_engine(error, &self.path))?;
            self.needs_rollback = false;
            // A compaction can also fail after it has committed its version.
            self.update_index()?;
        }
        Ok(())
    }

    /// Must receive the `result` of every call in which the engine writes.
    fn check_write<T>(&mut self, result: lsm_tree::Result<T>) -> JobResult<T> {
        self.update_rollback_point()?;
        self.needs_rollback |= result.is_err();
        result.map_err(|error| JobError::from_engine(error, &self.path))
    }

    fn update_rollback_point(&mut self) -> Result<()> {
        (self.rollback_point.record_version(&self.path, &self.writer)).with_path(&self.path)
    }

    /// Indexes new tables, and makes the newest version visible to the reader.
    pub fn update_index(&mut self) -> Result<()> {
        let version = self.writer.current_version();
        let file_ids = version.blob_files.iter().map(|file| file.id());
        self.index_builder.value_files.open_newest_files(file_ids)?;
        self.index_builder.update_tables(version.iter_tables())?;
        self.publish_version();
        Ok(())
    }

    pub fn needs_index_update(&self) -> bool {
        self.index_builder.has_pending_tables
    }

    /// Runs one compaction if any is due, and returns whether it did.
    pub fn run_compaction(&mut self) -> JobResult<bool> {
        let version_id = self.writer.current_version().id();
        let strategy = Leveled::default()
            .with_l0_threshold(self.level_0_run_count)
            .with_table_target_size(self.get_target_table_bytes());
        self.check_write(self.writer.compact(Arc::new(strategy), NEWEST))?;
        self.update_index()?;
        Ok(self.writer.current_version().id() != version_id)
    }

    /// Merges all tables, and returns whether the garbage in value files changed. One run applies
    /// the deletions, and the following ones delete or rewrite their value files.
    pub fn run_major_compaction(&mut self) -> JobResult<bool> {
        let garbage_bytes = self.writer.stale_blob_bytes();
        let table_bytes = self.get_target_table_bytes();
        self.check_write(self.writer.major_compact(table_bytes, NEWEST))?;
        self.update_index()?;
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
        self.writer.index.disk_space()
    }

    /// Returns whether compaction must run before the next flush.
    pub fn has_compaction_backlog(&self) -> bool {
        self.writer.l0_run_count() >= MAX_LEVEL_0_RUN_COUNT
    }

    /// Returns the temporary disk space that one compaction may need.
    pub fn estimate_compaction_bytes(&self) -> u64 {
        let level_0_bytes = self.writer.current_version().l0().size();
        self.get_used_bytes()
            .min(level_0_bytes + MAX_COMPACTION_BYTES)
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.writer.disk_space()
    }

    fn get_target_table_bytes(&self) -> u64 {
        LEVEL_1_BYTES / u64::from(self.level_0_run_count)
    }

    fn publish_version(&self) {
        let version = self.writer.current_version();
        let runs = version.iter_levels().flat_map(|level| level.iter());
        let index = self.index_builder.build_index(runs.map(|run| &run[..]));
        self.reader.publish_version(&self.writer, index);
    }
}

fn decode_checkpoint(value: &[u8]) -> Option<Checkpoint> {
    let ([next_segment, salt], []) = value.as_chunks() else {
        return None;
    };
    Some(Checkpoint {
        next_segment: u64::from_le_bytes(*next_segment),
        salt: u64::from_le_bytes(*salt),
    })
}
