//! Commits the logged deletions that a new or outdated cluster map lacks.

use std::collections::{BTreeSet, HashSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use nearfield_membership::ClusterMap;
use nearfield_wire::Selector;

use super::{ControllerClient, DatedDeletion};

const CONCURRENT_COMMITS: usize = 32;

impl ControllerClient {
    /// Returns how many of `deletions` the map lacked, once no node serves their outcomes.
    pub async fn restore_deletions(
        &self,
        deletions: Vec<&DatedDeletion>,
        offline_nodes: &[String],
    ) -> anyhow::Result<usize> {
        let functions =
            (deletions.iter()).map(|dated| dated.deletion.selector.function.to_string());
        let functions = BTreeSet::from_iter(functions);
        let selectors = select_missing_deletions(deletions, &self.read_map().await?);
        stream::iter(&selectors)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_COMMITS, async |selector| {
                self.commit_deletion(selector).await.map(drop)
            })
            .await?;
        // An interrupted command may have committed the others without clearing the caches.
        for function in functions {
            self.confirm_deletion(&function, offline_nodes).await?;
        }
        Ok(selectors.len())
    }
}

fn select_missing_deletions(mut deletions: Vec<&DatedDeletion>, map: &ClusterMap) -> Vec<Selector> {
    deletions.sort_by_key(|dated| (dated.unix_seconds, dated.deletion.number));
    // Of two records of one deletion, the earlier has the more exact time.
    let mut seen = HashSet::new();
    deletions.retain(|dated| seen.insert((dated.cluster_id, &dated.deletion)));
    // A disk of the same cluster that lacks a deletion has no result from between that and the
    // backup. Another cluster may have such results, and has none of the deleted ones.
    deletions
        .retain(|dated| !dated.is_time_upper_bound || dated.cluster_id == map.get_cluster_id());
    // The map too drops a deletion that a later one covers.
    let mut effective: Vec<(&DatedDeletion, Selector)> = Vec::new();
    for dated in deletions {
        let selector = dated.get_bounded_selector();
        effective.retain(|(_, earlier)| !selector.covers(earlier));
        effective.push((dated, selector));
    }
    effective.retain(|(dated, _)| !dated.is_in_map(map));
    Vec::from_iter(effective.into_iter().map(|(_, selector)| selector))
}
