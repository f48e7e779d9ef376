//! Commits the logged deletions that an outdated cluster map lacks.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use nearfield_membership::Operation;

use super::{ControllerClient, DatedDeletion};

const CONCURRENT_COMMITS: usize = 32;

impl ControllerClient {
    /// Returns how many of `deletions` the map lacked, once no node serves their outcomes.
    pub async fn restore_deletions(&self, deletions: Vec<&DatedDeletion>) -> anyhow::Result<usize> {
        let records = deletions.iter().map(|dated| &dated.record);
        let missing = (self.read_map().await?).list_missing_deletions(records.clone());
        stream::iter(&missing)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_COMMITS, async |(selector, restoration)| {
                let operation = Operation::RestoreDeletion {
                    selector: selector.clone(),
                    restoration: *restoration,
                };
                self.commit_operation(&operation, |map| {
                    map.has_restored_deletion(selector, *restoration)
                })
                .await
            })
            .await?;
        // An interrupted command may have committed the others without clearing the caches.
        let functions = records.map(|record| record.selector.function.to_string());
        for function in BTreeSet::from_iter(functions) {
            self.confirm_deletion(&function).await?;
        }
        Ok(missing.len())
    }
}
