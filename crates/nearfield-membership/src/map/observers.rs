//! The nodes that record the gaps of a replica.
//!
//! The choice is part of the wire protocol. Replicas store their observers, and derive both quorums from
//! the size of a stored set, so the quorums must never change. A new choice must count as a change of
//! [`ClusterMap::list_observer_candidates`]. See `journal/two-rooms.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{ClusterMap, NodeId, NodeState, QUORUM};

/// Three in each of three zones, or four in each of two and a witness node.
pub const MAX_OBSERVER_COUNT: usize = 9;
/// The smallest set in which both quorums are majorities.
const MIN_OBSERVER_COUNT: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Observers {
    pub nodes: BTreeSet<NodeId>,
}

impl Observers {
    /// Returns how many observers a survivor must hear from.
    pub fn get_read_quorum(&self) -> usize {
        compute_read_quorum(self.nodes.len())
    }

    /// Returns how many observers must record a gap.
    pub fn get_write_quorum(&self) -> usize {
        compute_write_quorum(self.nodes.len())
    }
}

/// Two of the observers may be the lost replicas.
fn compute_read_quorum(observer_count: usize) -> usize {
    (observer_count.div_ceil(2))
        .min(observer_count.saturating_sub(QUORUM))
        .max(1)
}

fn compute_write_quorum(observer_count: usize) -> usize {
    observer_count + 1 - compute_read_quorum(observer_count)
}

impl ClusterMap {
    /// Returns, by zone, the nodes that have shards and the witness nodes, alive or not. Both sides of a
    /// partition therefore agree on them until a node joins or is removed, or the shards of one move.
    pub fn list_observer_candidates(&self) -> BTreeMap<&str, Vec<NodeId>> {
        let mut is_candidate = Vec::from_iter(
            (self.nodes.iter()).map(|node| node.is_witness && node.state == NodeState::Member),
        );
        for member in (self.copysets.iter()).flat_map(|copyset| &copyset.current.members) {
            is_candidate[member.node.to_index()] = true;
        }
        let mut zones = BTreeMap::<_, Vec<_>>::new();
        for node in (self.nodes.iter()).filter(|node| is_candidate[node.id.to_index()]) {
            zones.entry(node.zone.as_str()).or_default().push(node.id);
        }
        zones
    }

    /// Takes one candidate from each zone in turn, and stops at the count that best outlasts the loss
    /// of a zone.
    pub fn select_observers(&self, replica: NodeId) -> Observers {
        let own_zone = self.get_node(replica).map_or("", |node| &node.zone);
        let ranking = rank_candidates(&self.list_observer_candidates(), replica, own_zone);
        let count = (MIN_OBSERVER_COUNT.min(ranking.len())..=ranking.len())
            .max_by_key(|count| rate_observers(&ranking[..*count], own_zone))
            .unwrap_or_default();
        Observers {
            nodes: ranking[..count].iter().map(|(_, node)| *node).collect(),
        }
    }
}

/// Returns the first candidates with their zones. Each round ends with `own_zone`. In every zone they
/// start at the relative index that `replica` has in its own, which spreads the load for any order of IDs.
fn rank_candidates<'a>(
    zones: &BTreeMap<&'a str, Vec<NodeId>>,
    replica: NodeId,
    own_zone: &str,
) -> Vec<(&'a str, NodeId)> {
    let own_nodes = zones.get(own_zone).map_or(&[][..], Vec::as_slice);
    let own_index = own_nodes.partition_point(|node| *node < replica);
    let (later, earlier): (Vec<_>, Vec<_>) = zones.iter().partition(|(zone, _)| **zone > own_zone);
    let mut ranking = Vec::new();
    for (zone, nodes) in later.into_iter().chain(earlier) {
        let start_index = own_index * nodes.len() / own_nodes.len().max(1);
        let rotated = nodes[start_index..].iter().chain(&nodes[..start_index]);
        let others = rotated.filter(|node| **node != replica);
        ranking.extend((0..MAX_OBSERVER_COUNT).zip(others.map(|node| (*zone, *node))));
    }
    ranking.sort_by_key(|(round, _)| *round);
    (ranking.into_iter().take(MAX_OBSERVER_COUNT))
        .map(|(_, candidate)| candidate)
        .collect()
}

/// A gap must be recorded without the replica's own zone, and denied without any other. Returns whether
/// the first is possible, and the number of further losses that both allow, which is `None` if one fails.
fn rate_observers(observers: &[(&str, NodeId)], own_zone: &str) -> (bool, Option<usize>) {
    let count_outside = |lost_zone: &str| {
        let others = observers.iter().filter(|(zone, _)| *zone != lost_zone);
        others.count()
    };
    let write_margin = count_outside(own_zone).checked_sub(compute_write_quorum(observers.len()));
    let read_margins = (observers.iter())
        .filter(|(zone, _)| *zone != own_zone)
        .map(|(zone, _)| count_outside(zone).checked_sub(compute_read_quorum(observers.len())));
    (
        write_margin.is_some(),
        read_margins.fold(write_margin, Option::min),
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeDescriptor;

    /// Creates a cluster whose node IDs are consecutive within each zone, as after growth zone by zone.
    fn create_map(zone_sizes: &[usize]) -> ClusterMap {
        let descriptors = (0..).zip(zone_sizes).flat_map(|(zone, size)| {
            (0..*size).map(move |index| NodeDescriptor {
                name: format!("compute-{zone}-{index}"),
                zone: format!("zone-{zone}"),
                address: String::new(),
                is_witness: false,
            })
        });
        ClusterMap::new_running(descriptors.collect(), 10).unwrap()
    }

    /// Returns the most replicas that one node observes.
    fn count_most_observed_replicas(zone_sizes: &[usize]) -> usize {
        let map = create_map(zone_sizes);
        let mut replica_counts = vec![0; map.get_nodes().len()];
        for node in map.get_nodes() {
            for observer in map.select_observers(node.id).nodes {
                replica_counts[observer.to_index()] += 1;
            }
        }
        replica_counts.into_iter().max().unwrap()
    }

    #[test]
    fn a_cluster_that_has_grown_zone_by_zone_spreads_the_observers() {
        for zone_sizes in [&[50; 3][..], &[20; 4], &[4; 12], &[30]] {
            assert_eq!(count_most_observed_replicas(zone_sizes), MAX_OBSERVER_COUNT);
        }
        assert!(count_most_observed_replicas(&[60, 50, 30]) <= 2 * MAX_OBSERVER_COUNT);
    }

    #[test]
    fn no_zone_has_more_observers_than_its_loss_allows() {
        for (zone_sizes, expected_counts) in [
            (&[50, 50, 50][..], &[3, 3, 3][..]),
            (&[3, 3, 3], &[2, 3, 3]),
            (&[8, 8, 1], &[4, 4, 1]),
            (&[3, 4, 1], &[2, 3, 1]),
            (&[8, 8], &[4, 5]),
            (&[6, 2, 2], &[3, 2, 2]),
            (&[1, 1, 1], &[0, 1, 1]),
            (&[12], &[9]),
        ] {
            let map = create_map(zone_sizes);
            let observers = map.select_observers(NodeId(0)).nodes;
            let counts = (map.list_observer_candidates().into_values())
                .map(|nodes| nodes.iter().filter(|id| observers.contains(id)).count());
            assert_eq!(Vec::from_iter(counts), expected_counts, "{zone_sizes:?}");
        }
    }
}
