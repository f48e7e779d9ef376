//! Moves a corrupt store aside, and copies its readable outcomes into the store that replaces it.
//!
//! Only outcomes, their segments and submitted jobs are copied. The new store has no disk header, claims
//! or cursors, so the protocol treats it as an empty disk, which is never evidence that an outcome is absent.

use std::fs::{self};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver};
use std::time::UNIX_EPOCH;

use nearfield_replication::{Storage, SyncId, Table, repair_salvaged_outcomes};

use crate::damaged_file::read_damaged_file;
use crate::directory::resync_directory;
use crate::error::{PathContext, Result};
use crate::key::{get_prefix, has_table};
use crate::log::read_intact_payloads;
use crate::record::decode_record;
use crate::results::salvage_result_files;
use crate::tree::{DamagedTree, iter_intact_records};
use crate::{DiskStorage, StoreSettings};

const SALVAGED_TABLES: [Table; 3] = [Table::Outcomes, Table::Segments, Table::Results];
/// Starts the extension of a store's directory until it has been salvaged.
const PENDING_PREFIX: &str = "salvage-";
/// Starts that extension afterwards.
const SALVAGED_PREFIX: &str = "corrupt-";
const BYTES_PER_SYNC: usize = 1 << 20;

/// Renames the corrupt store in `directory`, for [`salvage_stores`]. Returns its new path.
pub fn quarantine_store(directory: &Path) -> Result<PathBuf> {
    let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    let target = directory.with_extension(format!("{PENDING_PREFIX}{unix_ms}"));
    fs::rename(directory, &target).with_path(directory)?;
    Ok(target)
}

/// Copies the readable outcomes of each quarantined store into the store in `directory`, which must
/// not have been used since the quarantine. After a crash, another call continues the work.
pub fn salvage_stores(directory: &Path, settings: &StoreSettings) -> Result<()> {
    for (source, unix_ms) in list_quarantined_stores(directory) {
        tracing::warn!(path = %source.display(), "copying the readable outcomes of a corrupt store");
        let mut target = SalvageTarget::open(directory, settings)?;
        target.copy_store(&source, settings)?;
        let result_count = salvage_result_files(&source, &mut target.storage, |storage| {
            sync_storage(storage, &target.syncs)
        })?;
        let outcome_count = result_count
            + repair_salvaged_outcomes(&mut target.storage, |storage| {
                sync_storage(storage, &target.syncs)
            })?;
        let remains = directory.with_extension(format!("{SALVAGED_PREFIX}{unix_ms}"));
        fs::rename(&source, &remains).with_path(&source)?;
        resync_directory(&directory.join(".."))?;
        tracing::warn!(
            outcome_count,
            path = %remains.display(),
            "salvaged a corrupt store; delete its remains once the node is ready"
        );
    }
    Ok(())
}

/// Returns the path and the time of each store that awaits salvage, oldest first.
fn list_quarantined_stores(directory: &Path) -> Vec<(PathBuf, u64)> {
    let entries = directory.parent().and_then(|parent| parent.read_dir().ok());
    let paths = entries
        .into_iter()
        .flatten()
        .flatten()
        .map(|entry| entry.path());
    let mut stores: Vec<_> = paths
        .filter(|path| path.file_stem() == directory.file_name())
        .filter_map(|path| {
            let unix_ms = path.extension()?.to_str()?.strip_prefix(PENDING_PREFIX)?;
            Some((path.clone(), unix_ms.parse().ok()?))
        })
        .collect();
    stores.sort_by_key(|(_, unix_ms)| *unix_ms);
    stores
}

struct SalvageTarget {
    storage: DiskStorage,
    syncs: Receiver<Result<SyncId>>,
    unsynced_bytes: usize,
}

impl SalvageTarget {
    fn open(directory: &Path, settings: &StoreSettings) -> Result<Self> {
        let (sender, syncs) = mpsc::channel();
        let on_synced = move |result| drop(sender.send(result));
        Ok(Self {
            storage: DiskStorage::open(directory, settings.clone(), on_synced, || {})?,
            syncs,
            unsynced_bytes: 0,
        })
    }

    fn copy_store(&mut self, source: &Path, settings: &StoreSettings) -> Result<()> {
        let tree = DamagedTree::open(source, settings)?;
        let payloads = read_intact_payloads(source, tree.read_checkpoint());
        for table in SALVAGED_TABLES {
            tree.visit_inline_entries(get_prefix(table), |key, value| {
                self.copy_record(key, Some(value))
            })?;
        }
        sync_storage(&mut self.storage, &self.syncs)?;
        for path in tree.list_value_files() {
            let (contents, mut is_complete) = read_damaged_file(&path);
            for (key, value) in iter_intact_records(&contents) {
                if tree.is_superseded(key, value) {
                    continue;
                }
                match tree.decode_value(key, value)? {
                    Some(value) => self.copy_record(key, Some(&value))?,
                    None => is_complete = false,
                }
            }
            sync_storage(&mut self.storage, &self.syncs)?;
            // The disk may have no room for two copies of the store.
            if is_complete {
                fs::remove_file(&path).with_path(&path)?;
            }
        }
        for payload in payloads {
            let mut payload = &payload[..];
            while let Some((key, value)) = decode_record(&mut payload) {
                self.copy_record(key, value)?;
            }
        }
        Ok(())
    }

    fn copy_record(&mut self, stored_key: &[u8], value: Option<&[u8]>) -> Result<()> {
        let Some(table) = SALVAGED_TABLES
            .into_iter()
            .find(|table| has_table(stored_key, *table))
        else {
            return Ok(());
        };
        match value {
            Some(value) => self.storage.put(table, &stored_key[1..], value)?,
            None => self.storage.delete(table, &stored_key[1..])?,
        }
        self.unsynced_bytes += stored_key.len() + value.map_or(0, <[u8]>::len);
        if self.unsynced_bytes >= BYTES_PER_SYNC {
            self.unsynced_bytes = 0;
            sync_storage(&mut self.storage, &self.syncs)?;
        }
        Ok(())
    }
}

fn sync_storage(storage: &mut DiskStorage, syncs: &Receiver<Result<SyncId>>) -> Result<()> {
    storage.write_log()?;
    storage.request_sync(SyncId::default());
    syncs.recv().expect("the store holds the sender").map(drop)
}
