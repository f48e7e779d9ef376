//! Opens and configures `lsm-tree`, the engine inside fjall.

use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};

use lsm_tree::config::PinningPolicy;
use lsm_tree::{
    AbstractTree, AnyTree, Cache, CompressionType, Config, DescriptorTable, KvSeparationOptions,
    SequenceNumberCounter,
};
use xxhash_rust::xxh3::xxh3_128;

use super::job_control::{CompactionHooks, JobControl};
use super::snapshot::{BlockIndexes, Snapshot};
use super::verification::verify_file;
use crate::StoreSettings;
use crate::directory::read_with_diagnosis;
use crate::error::{
    JobError, JobResult, Result, build_corruption_error, convert_engine_error, is_out_of_space,
};
use crate::threads::NO_PANIC;

pub(super) const TABLE_DIRECTORY_NAME: &str = "tables";
pub(super) const VALUE_DIRECTORY_NAME: &str = "blobs";
/// Values of this length or more go to value files, which compaction rewrites only to reclaim space.
pub(super) const SEPARATED_VALUE_LENGTH: u32 = 64;
/// A compaction may rewrite a value file once this share of it is stale.
pub(super) const MIN_STALE_SHARE: f32 = 0.25;
/// The store's descriptors must not grow with its size. A file outside this cache costs an `open`.
const MAX_CACHED_DESCRIPTORS: usize = 32;

pub(super) struct Engine {
    pub tree: AnyTree,
    pub sequence: SequenceNumberCounter,
    /// The share of the partly stale value files that one compaction rewrites.
    pub rewritten_share: f32,
    /// All reads use it instead of `tree`.
    snapshot: Mutex<Arc<Snapshot>>,
}

impl Engine {
    /// Opens the tree in `path`, or creates it if `path` does not exist.
    ///
    /// The caller must have resynced `path`: the switch to its manifest may have failed its sync,
    /// and the engine deletes the files of the previous one.
    pub fn open(
        path: &Path,
        settings: &StoreSettings,
        control: &Arc<JobControl>,
        rewritten_share: Option<f32>,
        block_indexes: &BlockIndexes,
    ) -> JobResult<Self> {
        if path.exists() {
            verify_manifest(path)?;
        }
        let rewritten_share = rewritten_share.unwrap_or(0.0);
        let sequence = SequenceNumberCounter::default();
        let hooks = Arc::new(CompactionHooks::new(
            path.join(TABLE_DIRECTORY_NAME),
            control.clone(),
        ));
        let open_tree = || {
            let config = build_config(path, settings, sequence.clone(), rewritten_share);
            config
                .with_compaction_filter_factory(Some(hooks.clone()))
                .open()
                .map_err(convert_engine_error)
        };
        let result = if path.exists() {
            // Opening also syncs a directory, which can be the first call to fail on a full disk.
            read_with_diagnosis(path, || match open_tree() {
                Err(error) if is_out_of_space(&error) => Ok(Err(error)),
                result => result.map(Ok),
            })?
        } else {
            open_tree()
        };
        let tree = result.map_err(|error| JobError::from_engine(error, path))?;
        sequence.set(tree.get_highest_persisted_seqno().unwrap_or(0) + 1);
        Ok(Self {
            snapshot: Mutex::new(Arc::new(Snapshot::new(&tree, block_indexes))),
            tree,
            sequence,
            rewritten_share,
        })
    }

    pub fn get_snapshot(&self) -> Arc<Snapshot> {
        self.snapshot.lock().expect(NO_PANIC).clone()
    }

    /// Lets reads use the output of a job, which must still have the commit lock. If it `verifies_inputs`, it
    /// first verifies the tables that the job has replaced: their damage would not show in the output.
    pub fn publish_files(&self, verifies_inputs: bool) -> Result<()> {
        let previous = self.get_snapshot();
        let snapshot = Snapshot::new(&self.tree, &previous.get_block_indexes());
        let current_indexes = snapshot.get_block_indexes();
        for reader in previous.iter_tables().filter(|_| verifies_inputs) {
            let checksum = reader.table.checksum();
            if !current_indexes.contains_key(&checksum.into_u128()) {
                verify_file(&reader.table.path, checksum)?;
            }
        }
        *self.snapshot.lock().expect(NO_PANIC) = Arc::new(snapshot);
        Ok(())
    }
}

pub(super) fn build_config(
    path: &Path,
    settings: &StoreSettings,
    sequence: SequenceNumberCounter,
    rewritten_share: f32,
) -> Config {
    // Reads use only the filters of level 0, so nothing else stays in memory.
    let only_level_0 = || PinningPolicy::new([true, false]);
    let below_level_0 = || PinningPolicy::new([false, true]);
    // No checksum covers a value's decompressed length, so compression could hide corruption.
    let separation = KvSeparationOptions::default()
        .compression(CompressionType::None)
        .staleness_threshold(MIN_STALE_SHARE)
        .age_cutoff(rewritten_share)
        .separation_threshold(SEPARATED_VALUE_LENGTH);
    Config::new(path, sequence, SequenceNumberCounter::default())
        .use_cache(Arc::new(Cache::with_capacity_bytes(settings.cache_bytes)))
        .use_descriptor_table(Some(Arc::new(DescriptorTable::new(MAX_CACHED_DESCRIPTORS))))
        .filter_block_pinning_policy(only_level_0())
        .index_block_pinning_policy(only_level_0())
        .filter_block_partitioning_policy(below_level_0())
        .index_block_partitioning_policy(below_level_0())
        .with_kv_separation(Some(separation))
}

/// The engine records its manifest's checksum but does not check it. With a damaged manifest it
/// could take live tables for orphans and delete them.
pub(super) fn verify_manifest(path: &Path) -> Result<()> {
    let pointer_path = path.join("current");
    let pointer = read_with_diagnosis(&pointer_path, || fs::read(&pointer_path))?;
    let Some((version_id, checksum)) = pointer.split_first_chunk() else {
        return Err(build_corruption_error(
            &pointer_path,
            "the file is truncated",
        ));
    };
    let manifest_path = path.join(format!("v{}", u64::from_le_bytes(*version_id)));
    let manifest = read_with_diagnosis(&manifest_path, || fs::read(&manifest_path))?;
    if !checksum.starts_with(&xxh3_128(&manifest).to_le_bytes()) {
        return Err(build_corruption_error(&manifest_path, "checksum mismatch"));
    }
    Ok(())
}
