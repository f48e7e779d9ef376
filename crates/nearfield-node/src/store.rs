//! Opens a node's store, and sets a corrupt one aside.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use nearfield_claims::{StorageError, SyncId};
use nearfield_config::StoreSettings;
use nearfield_store::{DiskStorage, salvage_stores};
use tokio::sync::Notify;

pub(crate) const STORE_DIRECTORY_NAME: &str = "store";

/// The latest completed sync, or the first failure of the store's threads.
#[derive(Default)]
pub(crate) struct SyncStatus {
    completed_id: AtomicU64,
    failure: OnceLock<StorageError>,
    changed: Notify,
}

impl SyncStatus {
    pub async fn wait_for_sync(&self) -> Result<SyncId, StorageError> {
        self.changed.notified().await;
        match self.failure.get() {
            Some(error) => Err(error.clone()),
            None => Ok(SyncId(self.completed_id.load(Ordering::Acquire))),
        }
    }

    fn record_result(&self, result: Result<SyncId, StorageError>) {
        match result {
            Ok(id) => _ = self.completed_id.fetch_max(id.0, Ordering::Release),
            Err(error) => _ = self.failure.set(error),
        }
        self.changed.notify_one();
    }
}

pub(crate) fn open_store(
    node_directory: &Path,
    settings: StoreSettings,
) -> Result<(DiskStorage, Arc<SyncStatus>), StorageError> {
    let directory = node_directory.join(STORE_DIRECTORY_NAME);
    salvage_stores(&directory, &settings)?;
    let status = Arc::new(SyncStatus::default());
    let (sync_status, read_status) = (status.clone(), status.clone());
    let storage = DiskStorage::open(
        &directory,
        settings,
        move |result| sync_status.record_result(result),
        // The node handles the latest sync again, in an event batch that also retries its reads.
        move || read_status.changed.notify_one(),
    )?;
    Ok((storage, status))
}

/// Renames the store. The next incarnation salvages its outcomes and catches up from its peers.
pub(crate) fn quarantine_store(node_directory: &Path) -> anyhow::Result<()> {
    let path = nearfield_store::quarantine_store(&node_directory.join(STORE_DIRECTORY_NAME))?;
    tracing::error!(path = %path.display(), "moved the corrupt store");
    Ok(())
}
