//! Commits the logged deletions that a new or outdated cluster map lacks.

use std::collections::{BTreeSet, HashSet};

use futures_util::{StreamExt, TryStreamExt, stream};
use nearfield_membership::{ClusterMap, Operation};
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
        let map = self.read_map().await?;
        let (selectors, map_version) =
            (select_missing_deletions(deletions, &map), map.get_version());
        stream::iter(&selectors)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_COMMITS, async |selector| {
                let operation = Operation::RestoreDeletion {
                    selector: selector.clone(),
                    map_version,
                };
                self.commit_operation(&operation, |map| {
                    map.find_deletion(selector, map_version).is_some()
                })
                .await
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
    // An upper bound adds nothing to an earlier record. Two exact times are two deletions, since
    // restored disks use a number again.
    let mut seen = HashSet::new();
    deletions.retain(|dated| {
        seen.insert((dated.cluster_id, &dated.deletion)) || !dated.is_time_upper_bound
    });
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

#[cfg(test)]
mod tests {
    use nearfield_membership::{ClusterId, Deletion};
    use serde_json::json;

    use super::*;

    /// Creates a map that was bootstrapped or recovered as `first_version`.
    fn create_map(first_version: u64, deletions: &[Deletion]) -> ClusterMap {
        let map = json!({
            "cluster_id": 1, "version": first_version + 50, "lineage": [[first_version, 1]],
            "copyset_width": 1, "nodes": [], "copysets": [], "shard_index": [],
            "active_versions": {}, "deletions": deletions,
        });
        serde_json::from_value(map).unwrap()
    }

    fn create_record(unix_seconds: u64, is_time_upper_bound: bool) -> DatedDeletion {
        DatedDeletion {
            cluster_id: ClusterId(1),
            deletion: Deletion {
                number: 5,
                selector: Selector::new("/f".parse().unwrap()),
            },
            unix_seconds,
            is_time_upper_bound,
            has_offline_node: false,
        }
    }

    #[test]
    fn a_deletion_that_is_repeated_with_the_same_number_has_its_later_time() {
        let records = [(100, false), (200, false), (300, true)]
            .map(|(time, is_upper_bound)| create_record(time, is_upper_bound));
        assert_eq!(
            select_missing_deletions(records.iter().collect(), &create_map(0, &[])),
            [records[1].get_bounded_selector()]
        );
    }

    #[test]
    fn a_deletion_that_a_node_has_missed_gets_a_time_bound_after_a_recovery() {
        for (first_version, has_offline_node, expected_count) in
            [(0, true, 0), (1000, false, 0), (1000, true, 1)]
        {
            let record = DatedDeletion {
                has_offline_node,
                ..create_record(100, false)
            };
            let map = create_map(first_version, std::slice::from_ref(&record.deletion));
            assert_eq!(
                select_missing_deletions(vec![&record], &map).len(),
                expected_count
            );
        }
    }

    /// Returns what `restore` commits for a deletion that a node has missed, after a recovery from version 50
    /// that has merged forks with `fork_versions`.
    fn restore_after_recovery(fork_versions: &[u64]) -> Vec<Selector> {
        let record = DatedDeletion {
            has_offline_node: true,
            ..create_record(100, false)
        };
        let mut map = json!(create_map(1000, std::slice::from_ref(&record.deletion)));
        map["recovery_bases"] = json!([[50, [[0, 1]]]]);
        map["merged_forks"] = (fork_versions.iter())
            .map(|version| json!([version, [[0, 2]]]))
            .collect();
        select_missing_deletions(vec![&record], &serde_json::from_value(map).unwrap())
    }

    #[test]
    fn a_deletion_is_repeated_only_if_a_merged_fork_has_reached_its_number() {
        for (fork_versions, expected_count) in [(&[][..], 0), (&[4], 0), (&[4, 5], 1)] {
            assert_eq!(restore_after_recovery(fork_versions).len(), expected_count);
        }
    }

    mod known_issues {
        #[test]
        #[should_panic(expected = "it selects the rest of the original's second")]
        fn a_repeated_deletion_spares_every_result_that_was_saved_after_the_original() {
            let selectors = super::restore_after_recovery(&[5]);
            assert!(
                (selectors.iter()).all(|selector| selector.saved_before <= Some(100)),
                "it selects the rest of the original's second"
            );
        }
    }

    #[test]
    fn a_restored_deletion_is_repeated_if_a_recovery_has_not_renumbered_it() {
        let record = create_record(100, false);
        for (first_version, number, expected_count) in [(0, 9, 0), (1000, 9, 1), (1000, 1000, 0)] {
            let selector = record.get_bounded_selector();
            let map = create_map(first_version, &[Deletion { number, selector }]);
            assert_eq!(
                select_missing_deletions(vec![&record], &map).len(),
                expected_count
            );
        }
    }
}
