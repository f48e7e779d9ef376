//! Opens a node's store, and sets a corrupt one aside.

use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::Context;
use nearfield_claims::{StorageError, SyncId};
use nearfield_config::StoreSettings;
use nearfield_store::DiskStorage;
use tokio::sync::watch;

const STORE_DIRECTORY_NAME: &str = "store";

/// The latest completed sync, or the first failure of the store's threads.
pub(crate) type SyncReceiver = watch::Receiver<Result<SyncId, StorageError>>;

pub(crate) fn open_store(
    node_directory: &Path,
    settings: StoreSettings,
) -> Result<(DiskStorage, SyncReceiver), StorageError> {
    let (sender, receiver) = watch::channel(Ok(SyncId::default()));
    let storage = DiskStorage::open(
        &node_directory.join(STORE_DIRECTORY_NAME),
        settings,
        move |result| {
            sender.send_modify(|state| {
                if let Ok(previous) = *state {
                    *state = result.map(|id| id.max(previous));
                }
            });
        },
    )?;
    Ok((storage, receiver))
}

/// Renames the store, so that the next incarnation starts empty and catches up from its peers.
///
/// It is never deleted: after further losses it may hold the last copy of a result.
pub(crate) fn quarantine_store(node_directory: &Path) -> anyhow::Result<()> {
    let source = node_directory.join(STORE_DIRECTORY_NAME);
    let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    let target = source.with_extension(format!("corrupt-{unix_ms}"));
    std::fs::rename(&source, &target)
        .with_context(|| format!("cannot rename {} to {}", source.display(), target.display()))?;
    tracing::error!(path = %target.display(), "moved the corrupt store; delete it once the node is ready");
    Ok(())
}
