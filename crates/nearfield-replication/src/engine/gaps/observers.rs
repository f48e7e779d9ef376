//! The nodes that record a replica's gaps.

use std::collections::{BTreeMap, BTreeSet};

use nearfield_membership::{ClusterMap, NodeId, QUORUM};
use serde::{Deserialize, Serialize};

use crate::limits::OBSERVER_COUNT;
use crate::rule::Rule;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Observers {
    pub nodes: BTreeSet<NodeId>,
}

impl Observers {
    /// Takes the nodes that follow `replica`, evenly from the other zones and then from its own.
    ///
    /// Candidates are the nodes that have shards, alive or not. So both sides of a partition agree
    /// on them until a node joins or the shards of one move. The choice is part of the wire protocol.
    pub fn select_for_replica(map: &ClusterMap, replica: NodeId) -> Self {
        let mut candidates = map.list_shard_holders();
        candidates.remove(&replica);
        let own_zone = map.get_node(replica).map(|node| &node.zone);
        let mut zone_counts = BTreeMap::<&str, usize>::new();
        let mut ranked_nodes = Vec::new();
        for node in candidates
            .range(replica..)
            .chain(candidates.range(..replica))
            .map(|(id, _)| &map[*id])
        {
            let count = zone_counts.entry(&node.zone).or_default();
            ranked_nodes.push(((Some(&node.zone) == own_zone, *count), node.id));
            *count += 1;
        }
        ranked_nodes.sort_by_key(|(rank, _)| *rank);
        Self {
            nodes: ranked_nodes
                .into_iter()
                .take(OBSERVER_COUNT)
                .map(|(_, node)| node)
                .collect(),
        }
    }

    /// Returns a set that can deny no gap, if `map` has had observers that are neither its own nor
    /// those of the map with `holder_change_count`.
    pub fn find_unseen(map: &ClusterMap, holder_change_count: u64) -> Option<Self> {
        let change_count = map.get_holder_change_count().abs_diff(holder_change_count);
        (change_count > 1 && Rule::DistrustUnseenObservers.is_enforced()).then(|| Self {
            nodes: BTreeSet::new(),
        })
    }

    /// Returns how many observers a survivor must hear from. Two of them may be the lost replicas.
    pub fn get_read_quorum(&self) -> usize {
        self.nodes
            .len()
            .div_ceil(2)
            .min(self.nodes.len().saturating_sub(QUORUM))
            .max(1)
    }

    /// Returns how many observers must record a gap.
    pub fn get_write_quorum(&self) -> usize {
        self.nodes.len() + 1 - self.get_read_quorum()
    }
}

#[cfg(test)]
mod tests {
    use nearfield_membership::{NodeDescriptor, interleave_zones};

    use super::*;

    /// Returns the nodes of a cluster file that lists zones in turn.
    fn list_descriptors(zone_sizes: &[usize]) -> impl Iterator<Item = NodeDescriptor> {
        (0..).zip(zone_sizes).flat_map(|(zone, size)| {
            (0..*size).map(move |index| NodeDescriptor {
                name: format!("compute-{zone}-{index}"),
                zone: format!("zone-{zone}"),
                address: String::new(),
            })
        })
    }

    /// Returns the most replicas that one node observes, if node IDs follow the order of `descriptors`.
    fn count_most_observed_replicas(descriptors: Vec<NodeDescriptor>) -> usize {
        let map = ClusterMap::new_running(descriptors, 10).unwrap();
        let mut replica_counts = vec![0; map.get_nodes().len()];
        for node in map.get_nodes() {
            for observer in Observers::select_for_replica(&map, node.id).nodes {
                replica_counts[observer.to_index()] += 1;
            }
        }
        replica_counts.into_iter().max().unwrap()
    }

    #[test]
    fn a_new_cluster_spreads_the_observers_over_all_nodes() {
        let count_replicas = |zone_sizes| {
            count_most_observed_replicas(interleave_zones(list_descriptors(zone_sizes)))
        };
        assert_eq!(count_replicas(&[50, 50, 50]), OBSERVER_COUNT);
        assert!(count_replicas(&[60, 50, 30]) <= 2 * OBSERVER_COUNT);
    }

    mod known_issues {
        use super::*;

        /// Release 0.4.0 numbered nodes in the order of the cluster file, and a join takes the next ID.
        #[test]
        #[should_panic(expected = "one node observes 100 replicas")]
        fn a_cluster_that_has_grown_zone_by_zone_spreads_the_observers() {
            let count = count_most_observed_replicas(list_descriptors(&[50, 50, 50]).collect());
            assert!(
                count <= 2 * OBSERVER_COUNT,
                "one node observes {count} replicas"
            );
        }
    }
}
