//! The LSM tree that holds flushed entries. Every call may wait for the disk.

mod engine;
mod escaping;
mod filter;
mod flush;
mod job_control;
mod salvage;
mod scrub;
mod snapshot;
mod table_reader;
mod value_file;
mod values;
mod verification;
mod writeback;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, RwLock, RwLockWriteGuard};

use bytes::Bytes;
use engine::{Engine, MIN_STALE_SHARE, TABLE_DIRECTORY_NAME, VALUE_DIRECTORY_NAME};
pub(crate) use filter::FilterBuild;
use filter::OutcomeFilter;
pub(crate) use flush::TreeWriter;
use hashbrown::HashSet;
use job_control::{JobControl, JobKind};
use lsm_tree::compaction::Leveled;
use lsm_tree::{AbstractTree, SeqNo, Slice};
pub(crate) use salvage::DamagedTree;
pub(crate) use scrub::TreeScrub;
use snapshot::{BlockIndexes, Snapshot};
pub(crate) use value_file::iter_intact_records;
use values::decode_value;
use verification::verify_file;

use crate::StoreSettings;
use crate::checkpoint::Checkpoint;
use crate::compression::{Dictionaries, DictionaryFiles};
use crate::directory::{DirectorySize, resync_directory, try_resync_directory};
use crate::error::{JobError, JobResult, Result, build_corruption_error};
use crate::file_reads::ReadMode;
use crate::threads::NO_PANIC;

pub(crate) const DIRECTORY_NAME: &str = "tree";
/// Sorts after the keys of every table.
const CHECKPOINT_KEY: &[u8] = &[u8::MAX];
/// The engine divides this into as many tables as level 0 has runs.
const LEVEL_1_BYTES: u64 = 128 << 20;
/// A batch ends once its values reach this length.
pub(crate) const MAX_BATCH_BYTES: usize = 4 << 20;
/// No reader uses an old sequence number, so only the newest value of a key is read or kept.
const NEWEST: SeqNo = SeqNo::MAX;

/// A stored key and its value.
pub(crate) type Entry = (Slice, Bytes);

/// All entries from some key up to `end`, which is excluded.
#[derive(Default)]
pub(crate) struct Batch {
    pub entries: Vec<Entry>,
    pub end: Vec<u8>,
    pub byte_count: usize,
}

impl Batch {
    pub fn new(entries: Vec<Entry>, end: Vec<u8>) -> Self {
        Self {
            byte_count: entries.iter().map(get_entry_bytes).sum(),
            entries,
            end,
        }
    }

    pub fn discard_entries_before(&mut self, start: &[u8]) {
        let count = self.entries.partition_point(|(key, _)| **key < *start);
        self.byte_count -= self
            .entries
            .drain(..count)
            .map(|entry| get_entry_bytes(&entry))
            .sum::<usize>();
    }

    pub fn append(&mut self, mut next: Self) {
        self.entries.append(&mut next.entries);
        self.end = next.end;
        self.byte_count += next.byte_count;
    }
}

fn get_entry_bytes((key, value): &Entry) -> usize {
    size_of::<Entry>() + key.len() + value.len()
}

#[derive(Clone, Copy)]
pub(crate) struct TreeStatistics {
    pub used_bytes: u64,
    /// The part of `used_bytes` that is not in value files.
    pub table_bytes: u64,
    /// The bytes in value files that no table refers to.
    pub stale_value_bytes: u64,
    pub value_file_count: usize,
    pub entry_count: u64,
    pub tombstone_count: u64,
    pub level_0_run_count: usize,
}

pub(crate) struct Tree {
    path: PathBuf,
    settings: StoreSettings,
    /// Locked for writing only by a [`ClosedTree`], and `None` only if that has failed. No snapshot
    /// may outlive its read lock: it could delete a file whose number the new engine has reused.
    engine: RwLock<Option<Engine>>,
    pub control: Arc<JobControl>,
    pub filter: OutcomeFilter,
    pub dictionaries: Arc<Dictionaries>,
    table_files: DirectorySize,
    value_files: DirectorySize,
    /// The checksums of the stale value files that this process has verified.
    verified_value_files: Mutex<HashSet<u128>>,
}

pub(crate) struct ClosedTree<'a> {
    tree: &'a Tree,
    engine: RwLockWriteGuard<'a, Option<Engine>>,
    block_indexes: BlockIndexes,
}

impl ClosedTree<'_> {
    /// Opens the engine, which deletes the output of failed jobs. [`Tree::get_rewritten_share`]
    /// becomes `rewritten_share`, or 0.
    pub fn open_engine(&mut self, rewritten_share: Option<f32>) -> JobResult<()> {
        let Tree {
            path,
            settings,
            control,
            ..
        } = self.tree;
        *self.engine = Some(Engine::open(
            path,
            settings,
            control,
            rewritten_share,
            &self.block_indexes,
        )?);
        self.tree.invalidate_sizes();
        Ok(())
    }
}

impl Tree {
    /// Opens the tree of the store in `directory`, or creates it.
    pub fn open(directory: &Path, settings: &StoreSettings) -> Result<Self> {
        let path = directory.join(DIRECTORY_NAME);
        if path.exists() {
            resync_directory(&path)?;
        }
        DictionaryFiles::new(directory).repair_copies(ReadMode::Cached)?;
        let control = Arc::new(JobControl::default());
        Ok(Self {
            engine: RwLock::new(Some(Engine::open(
                &path,
                settings,
                &control,
                None,
                &BlockIndexes::new(),
            )?)),
            table_files: DirectorySize::new(path.join(TABLE_DIRECTORY_NAME)),
            value_files: DirectorySize::new(path.join(VALUE_DIRECTORY_NAME)),
            verified_value_files: Mutex::default(),
            path,
            settings: settings.clone(),
            control,
            filter: OutcomeFilter::new(settings.index_bytes),
            dictionaries: Arc::new(Dictionaries::open(directory)),
        })
    }

    /// Interrupts a running compaction and closes the engine. Every other call waits until the
    /// returned value is dropped.
    pub fn close_engine(&self) -> JobResult<ClosedTree<'_>> {
        self.control.interrupt();
        let mut engine = self.engine.write().expect(NO_PANIC);
        let result = try_resync_directory(&self.path);
        self.control.resume(result.is_ok());
        result.map_err(|error| JobError::from_engine(error, &self.path))?;
        let block_indexes = engine
            .take()
            .map(|engine| engine.get_snapshot().get_block_indexes());
        Ok(ClosedTree {
            tree: self,
            engine,
            block_indexes: block_indexes.unwrap_or_default(),
        })
    }

    /// Returns the share of the partly stale value files that one compaction rewrites.
    pub fn get_rewritten_share(&self) -> Result<f32> {
        self.with_engine(|engine| Ok(engine.rewritten_share))
    }

    pub fn read_checkpoint(&self) -> Result<Checkpoint> {
        let value = self.read_value(CHECKPOINT_KEY)?;
        (value.as_deref().and_then(Checkpoint::decode))
            .ok_or_else(|| build_corruption_error(&self.path, "no checkpoint"))
    }

    pub fn read_value(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let value = self.with_snapshot(|snapshot| {
            let entry = snapshot.read_entry(key)?;
            (entry.map(|entry| snapshot.read_value(&self.path, &entry))).transpose()
        })?;
        value
            .map(|value| decode_value(&self.dictionaries, key, value))
            .transpose()
    }

    /// Reads up to `limit` entries with `start <= key < end`.
    pub fn read_range(&self, start: &[u8], end: &[u8], limit: usize) -> Result<Batch> {
        let (entries, batch_end) = self.with_snapshot(|snapshot| {
            let (mut entries, mut byte_count) = (Vec::new(), 0);
            for entry in snapshot.iter_entries(start, end) {
                let entry = entry?;
                if entries.len() == limit || byte_count >= MAX_BATCH_BYTES {
                    return Ok((entries, entry.key.user_key.to_vec()));
                }
                let value = snapshot.read_value(&self.path, &entry)?;
                byte_count += value.len();
                entries.push((entry.key.user_key, value));
            }
            Ok((entries, end.to_vec()))
        })?;
        let decode_entry = |(key, value): (Slice, _)| {
            decode_value(&self.dictionaries, &key, value).map(|value| (key, value))
        };
        let entries = entries
            .into_iter()
            .map(decode_entry)
            .collect::<Result<_>>()?;
        Ok(Batch::new(entries, batch_end))
    }

    /// Visits up to `limit` keys with `start <= key < end`, and reads no value. Returns the next key.
    pub fn visit_keys(
        &self,
        start: &[u8],
        end: &[u8],
        limit: usize,
        mut visit: impl FnMut(&[u8]),
    ) -> Result<Option<Vec<u8>>> {
        self.with_snapshot(|snapshot| {
            let mut keys = (snapshot.iter_entries(start, end))
                .map(|entry| entry.map(|entry| entry.key.user_key));
            for key in keys.by_ref().take(limit) {
                visit(&key?);
            }
            Ok(keys.next().transpose()?.map(|key| key.to_vec()))
        })
    }

    /// Runs one compaction if any is due, and returns whether it did.
    pub fn run_compaction(&self, level_0_run_count: u8) -> JobResult<bool> {
        let strategy = Leveled::default()
            .with_l0_threshold(level_0_run_count)
            .with_table_target_size(LEVEL_1_BYTES / u64::from(level_0_run_count));
        self.verify_compaction_inputs()?;
        self.run_job(JobKind::Short, |engine| {
            // The engine draws a sequence number for each new version.
            let sequence = engine.sequence.get();
            engine.tree.compact(Arc::new(strategy), NEWEST)?;
            Ok(engine.sequence.get() != sequence)
        })
    }

    /// Merges all tables. One run applies the deletions, and the next one deletes or rewrites their
    /// value files.
    pub fn run_major_compaction(&self, level_0_run_count: u8) -> JobResult<()> {
        let table_bytes = LEVEL_1_BYTES / u64::from(level_0_run_count);
        self.verify_compaction_inputs()?;
        self.run_job(JobKind::MajorCompaction, |engine| {
            let snapshot = engine.get_snapshot();
            let tables = snapshot.iter_tables().map(|reader| &reader.table);
            let inputs = tables.map(|table| (table.path.to_path_buf(), table.checksum()));
            self.control.set_unverified_inputs(inputs.collect());
            let result = engine.tree.major_compact(table_bytes, NEWEST);
            if result.is_err() {
                self.control.set_unverified_inputs(Vec::new());
            }
            // Damage may have hidden the last key, at which the compaction verifies them.
            self.control.verify_inputs()?;
            result
        })
    }

    pub fn get_statistics(&self) -> Result<TreeStatistics> {
        // The engine's own figure omits the headers and keys in value files.
        let table_bytes = self.table_files.measure_bytes();
        let used_bytes = table_bytes + self.value_files.measure_bytes();
        self.with_engine(|Engine { tree, .. }| {
            Ok(TreeStatistics {
                used_bytes,
                table_bytes,
                stale_value_bytes: tree.stale_blob_bytes(),
                value_file_count: tree.blob_file_count(),
                entry_count: tree.approximate_len() as u64,
                tombstone_count: tree.tombstone_count(),
                level_0_run_count: tree.l0_run_count(),
            })
        })
    }

    fn invalidate_sizes(&self) {
        self.table_files.invalidate();
        self.value_files.invalidate();
    }

    /// The engine panics on some damage. After that, a process finds the damage here.
    fn verify_compaction_inputs(&self) -> JobResult<()> {
        let verify_files = |engine: &Engine| {
            let snapshot = engine.get_snapshot();
            for reader in snapshot.iter_tables() {
                self.control.check_interruption()?;
                reader.verify_once()?;
            }
            if engine.rewritten_share == 0.0 {
                return Ok(());
            }
            let mut verified_files = self.verified_value_files.lock().expect(NO_PANIC);
            let files = snapshot.list_stale_value_files(MIN_STALE_SHARE)?;
            let mut checksums = HashSet::new();
            for file in files {
                if !verified_files.contains(&file.checksum().into_u128()) {
                    self.control.check_interruption()?;
                    verify_file(file.path(), file.checksum())?;
                }
                checksums.insert(file.checksum().into_u128());
            }
            *verified_files = checksums;
            Ok(())
        };
        self.with_engine(|engine| Ok(verify_files(engine)))?
    }

    fn run_job<T>(
        &self,
        kind: JobKind,
        job: impl FnOnce(&Engine) -> lsm_tree::Result<T>,
    ) -> JobResult<T> {
        let output = self.with_engine(|engine| {
            Ok(self.control.run_job(kind, || {
                let output =
                    job(engine).map_err(|error| JobError::from_engine(error, &self.path))?;
                engine.publish_files(kind == JobKind::Short)?;
                Ok(output)
            }))
        })?;
        self.invalidate_sizes();
        output
    }

    fn with_snapshot<T>(&self, read: impl FnOnce(&Snapshot) -> Result<T>) -> Result<T> {
        self.with_engine(|engine| read(&engine.get_snapshot()))
    }

    fn with_engine<T>(&self, call: impl FnOnce(&Engine) -> Result<T>) -> Result<T> {
        match &*self.engine.read().expect(NO_PANIC) {
            Some(engine) => call(engine),
            None => Err(nearfield_replication::StorageError::Io(format!(
                "{}: the tree failed to reopen",
                self.path.display()
            ))),
        }
    }
}
