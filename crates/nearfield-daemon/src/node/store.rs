//! Opens a node's store, and sets a corrupt one aside.

use std::fs::Metadata;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use nearfield_replication::{StorageError, SyncId, record_last_write_time};
use nearfield_store::{DiskStorage, StoreSettings, salvage_stores};
use tokio::sync::Notify;
use walkdir::WalkDir;

pub(crate) const STORE_DIRECTORY_NAME: &str = "store";

/// The latest completed sync, or the first failure of the store's threads.
///
/// A completed sync wakes the event loop only if that has asked for it. Otherwise the loop finds
/// the sync in its next event batch, which saves a wake-up.
#[derive(Default)]
pub(crate) struct SyncStatus {
    completed_id: AtomicU64,
    /// The latest sync that the event loop has received.
    taken_id: AtomicU64,
    needs_wakeup: AtomicBool,
    failure: OnceLock<StorageError>,
    changed: Notify,
}

impl SyncStatus {
    /// Returns the latest sync after a wake-up, a completed prefetch or a failure.
    pub async fn wait_for_sync(&self) -> Result<SyncId, StorageError> {
        self.changed.notified().await;
        if let Some(error) = self.failure.get() {
            return Err(error.clone());
        }
        self.take_new_sync();
        Ok(SyncId(self.taken_id.load(SeqCst)))
    }

    /// Returns the latest sync, unless the event loop has received it already.
    pub fn take_new_sync(&self) -> Option<SyncId> {
        let id = self.completed_id.load(SeqCst);
        (self.taken_id.swap(id, SeqCst) < id).then_some(SyncId(id))
    }

    pub fn set_needs_wakeup(&self, needs_wakeup: bool) {
        self.needs_wakeup.store(needs_wakeup, SeqCst);
        // Either this or `record_result` sees the other's store.
        if needs_wakeup && self.completed_id.load(SeqCst) > self.taken_id.load(SeqCst) {
            self.changed.notify_one();
        }
    }

    fn record_result(&self, result: Result<SyncId, StorageError>) {
        match result {
            Ok(id) => _ = self.completed_id.fetch_max(id.0, SeqCst),
            Err(error) => _ = self.failure.set(error),
        }
        if self.needs_wakeup.load(SeqCst) || self.failure.get().is_some() {
            self.changed.notify_one();
        }
    }
}

pub(crate) fn open_store(
    node_directory: &Path,
    settings: StoreSettings,
) -> Result<(DiskStorage, Arc<SyncStatus>), StorageError> {
    let directory = node_directory.join(STORE_DIRECTORY_NAME);
    let last_write_time = find_last_write_time(&directory);
    salvage_stores(&directory, &settings)?;
    let status = Arc::new(SyncStatus::default());
    let (sync_status, read_status) = (status.clone(), status.clone());
    let mut storage = DiskStorage::open(
        &directory,
        settings,
        move |result| sync_status.record_result(result),
        // The node handles the latest sync again, in an event batch that also retries its reads.
        move || read_status.changed.notify_one(),
    )?;
    if let Some(unix_seconds) = last_write_time {
        record_last_write_time(&mut storage, unix_seconds)?;
    }
    Ok((storage, status))
}

/// Returns the latest modification time of the files in `directory`, in Unix seconds.
fn find_last_write_time(directory: &Path) -> Option<u64> {
    let times = WalkDir::new(directory).into_iter().filter_map(|entry| {
        let metadata = entry.ok()?.metadata().ok().filter(Metadata::is_file)?;
        metadata.modified().ok()?.duration_since(UNIX_EPOCH).ok()
    });
    Some(times.max()?.as_secs())
}

/// Renames the store. The next incarnation salvages its outcomes and catches up from its peers.
pub(crate) fn quarantine_store(node_directory: &Path) -> anyhow::Result<()> {
    let path = nearfield_store::quarantine_store(&node_directory.join(STORE_DIRECTORY_NAME))?;
    tracing::error!(path = %path.display(), "moved the corrupt store");
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn a_sync_wakes_the_event_loop_only_on_request_and_is_never_lost() {
        let status = SyncStatus::default();
        let poll_wakeup = || status.wait_for_sync().now_or_never();
        status.record_result(Ok(SyncId(1)));
        assert_eq!(poll_wakeup(), None);
        assert_eq!(status.take_new_sync(), Some(SyncId(1)));
        assert_eq!(status.take_new_sync(), None);

        status.record_result(Ok(SyncId(2)));
        status.set_needs_wakeup(true);
        assert_eq!(poll_wakeup(), Some(Ok(SyncId(2))));
        status.record_result(Ok(SyncId(3)));
        assert_eq!(poll_wakeup(), Some(Ok(SyncId(3))));

        status.set_needs_wakeup(false);
        let error = StorageError::Io("write failed".to_owned());
        status.record_result(Err(error.clone()));
        assert_eq!(poll_wakeup(), Some(Err(error)));
    }
}
