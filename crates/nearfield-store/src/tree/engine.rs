//! Opens and configures `lsm-tree`, the engine inside fjall.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use lsm_tree::compaction::filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict};
use lsm_tree::config::PinningPolicy;
use lsm_tree::{
    AnyTree, BlobTree, Cache, CompressionType, Config, DescriptorTable, KvSeparationOptions,
    SequenceNumberCounter,
};
use nearfield_config::StoreSettings;
use xxhash_rust::xxh3::xxh3_128;

use super::writeback::Writeback;
use crate::error::{PathContext, Result, build_corruption_error};
use crate::pacer::Pacer;

pub(super) const VALUE_DIRECTORY_NAME: &str = "blobs";
/// The store's descriptors must not grow with its size. A file outside this cache costs an `open`.
const MAX_CACHED_DESCRIPTORS: usize = 32;
/// Values of this length or more go to value files, which compaction does not rewrite and the
/// outcome index reads directly.
pub(super) const SEPARATED_VALUE_LENGTH: u32 = 64;
/// About what an outcome's key and address, or a change log entry, take in a table.
const TABLE_ENTRY_BYTES: usize = 56;
/// A compaction rewrites at most this share of the value files that are partly garbage.
pub(super) const REWRITTEN_FILE_SHARE: f32 = 0.25;

/// Returns two handles for the tree in `path`, with a version lock each. The second one is empty
/// until it receives a version of the first.
pub(super) fn open_handles(
    path: &Path,
    settings: &StoreSettings,
    sequence: &SequenceNumberCounter,
    is_urgent: Arc<AtomicBool>,
) -> Result<(BlobTree, BlobTree)> {
    let throttle = ThrottleFactory {
        table_directory: path.join(lsm_tree::file::TABLES_FOLDER),
        is_urgent,
    };
    let writer = open_engine(path, settings, sequence, Some(Arc::new(throttle)))?;

    // Opening an empty tree is the only way to get a second lock. It holds no data.
    let empty_path = path.with_file_name("empty-tree");
    if empty_path.exists() && verify_manifest(&empty_path).is_err() {
        fs::remove_dir_all(&empty_path).with_path(&empty_path)?;
    }
    let mut reader = writer.clone();
    reader.index = open_engine(&empty_path, settings, sequence, None)?.index;
    Ok((writer, reader))
}

fn open_engine(
    path: &Path,
    settings: &StoreSettings,
    sequence: &SequenceNumberCounter,
    filter_factory: Option<Arc<dyn Factory>>,
) -> Result<BlobTree> {
    let config = build_config(path, settings, sequence.clone());
    let tree = config.with_compaction_filter_factory(filter_factory).open();
    match tree.with_path(path)? {
        AnyTree::Blob(tree) => Ok(tree),
        AnyTree::Standard(_) => unreachable!("key-value separation is enabled"),
    }
}

pub(super) fn build_config(
    path: &Path,
    settings: &StoreSettings,
    sequence: SequenceNumberCounter,
) -> Config {
    // Below level 0, filters and indexes are paged through the cache, so memory stays bounded.
    let only_level_0 = || PinningPolicy::new([true, false]);
    let below_level_0 = || PinningPolicy::new([false, true]);
    // No checksum covers a value's decompressed length, so compression could hide corruption.
    let separation = KvSeparationOptions::default()
        .compression(CompressionType::None)
        .age_cutoff(REWRITTEN_FILE_SHARE)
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

/// A compaction filter is the only code of ours that the engine calls during a compaction.
struct ThrottleFactory {
    table_directory: PathBuf,
    is_urgent: Arc<AtomicBool>,
}

impl Factory for ThrottleFactory {
    fn name(&self) -> &str {
        "throttle"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(Throttle {
            pacer: Pacer::new(),
            writeback: Writeback::new(self.table_directory.clone(), self.is_urgent.clone()),
        })
    }
}

struct Throttle {
    pacer: Pacer,
    writeback: Writeback,
}

impl CompactionFilter for Throttle {
    fn filter_item(&mut self, _: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        self.pacer.yield_if_due();
        self.writeback.record_write(TABLE_ENTRY_BYTES);
        Ok(Verdict::Keep)
    }
}
