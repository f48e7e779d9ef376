//! Keeps the node's packages from taking the disk space that results need.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nearfield_package::{Package, PackageError, PackageStore};

use super::packages::iter_live_versions;
use super::{FunctionHost, run_blocking};
use crate::process::NodeContext;

const CLEANUP_INTERVAL: Duration = Duration::from_secs(2);
/// An unused package spares the next deployment its upload and its installation.
const MIN_UNUSED_AGE: Duration = Duration::from_secs(3600);
/// With less than this above the reserved space, unused packages are deleted at once.
const LOW_SPACE_BYTES: u64 = 2 << 30;

pub(super) fn create_store(context: &NodeContext) -> PackageStore {
    PackageStore::new(
        context.directory.join("packages"),
        compute_reserved_bytes(context, 0),
    )
}

/// Packages leave half of the store's floor above the level at which the store counts as full.
fn compute_reserved_bytes(context: &NodeContext, table_bytes: u64) -> u64 {
    let floor_bytes = context.config.store.free_space_floor_bytes;
    floor_bytes.saturating_add(floor_bytes / 2 + table_bytes)
}

impl FunctionHost {
    /// Opens a package, finds space for it, and gives it what the node's other packages have.
    pub(super) async fn open_package(
        &self,
        encoded_manifest: Vec<u8>,
    ) -> Result<Arc<Package>, PackageError> {
        let store = self.packages.store.clone();
        let package = run_blocking(move || store.open_package(&encoded_manifest)).await?;
        let checked = package.clone();
        if run_blocking(move || checked.check_space()).await.is_err() {
            self.delete_unused_packages(Duration::ZERO).await;
        }
        let store = self.packages.store.clone();
        run_blocking(move || {
            package.check_space()?;
            store.copy_known_chunks(&package)?;
            Ok(package)
        })
        .await
    }

    pub(super) async fn clean_up_packages(self: Rc<Self>) {
        loop {
            tokio::time::sleep(CLEANUP_INTERVAL).await;
            let store = self.packages.store.clone();
            if let Some(usage) =
                (self.reactor).inspect(|driver| Some(driver.node.get_storage()?.get_usage()))
            {
                store.set_reserved_bytes(compute_reserved_bytes(&self.context, usage.table_bytes));
            }
            let min_age = match run_blocking(move || store.check_space(LOW_SPACE_BYTES)).await {
                Ok(()) => MIN_UNUSED_AGE,
                Err(_) => Duration::ZERO,
            };
            self.delete_unused_packages(min_age).await;
        }
    }

    pub(super) async fn delete_unused_packages(&self, min_age: Duration) {
        let Some(map) = self.get_map() else { return };
        let used = BTreeSet::from_iter(
            iter_live_versions(&map).filter_map(|version| version.files_digest),
        );
        let store = self.packages.store.clone();
        if let Err(error) = run_blocking(move || store.delete_unused(&used, min_age)).await {
            tracing::warn!(%error, "cannot delete a package");
        }
    }
}
