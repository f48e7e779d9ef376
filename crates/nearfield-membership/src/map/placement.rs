//! Chooses the nodes of each copyset: in distinct zones first, evenly loaded second.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Configuration, Copyset, CopysetId, Members, Node, REPLICA_COUNT, SHARD_COUNT};

/// The number of peers that a node shares shards with, unless the cluster file sets another.
pub const DEFAULT_COPYSET_WIDTH: usize = 10;

/// Returns the number of copysets that gives each of `node_count` nodes about `width` peers.
pub(crate) fn compute_copyset_count(node_count: usize, width: usize) -> usize {
    let copysets_per_node = width.div_ceil(REPLICA_COUNT - 1).max(1);
    node_count
        .saturating_mul(copysets_per_node)
        .div_ceil(REPLICA_COUNT)
        .min(SHARD_COUNT)
}

/// A fixed pseudo-random function that breaks ties identically on every controller.
fn hash_pair(first: u16, second: u16) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let mixed = ((u64::from(first) << 16 | u64::from(second)) + 1).wrapping_mul(MULTIPLIER);
    (mixed ^ (mixed >> 29)).wrapping_mul(MULTIPLIER)
}

/// Returns a dense zone index for each node.
pub(crate) fn index_zones(nodes: &[Arc<Node>]) -> Vec<usize> {
    let mut indexes = BTreeMap::new();
    nodes
        .iter()
        .map(|node| {
            let next_index = indexes.len();
            *indexes.entry(&node.zone).or_insert(next_index)
        })
        .collect()
}

/// Divides the shards of a new cluster into copysets.
pub(crate) fn create_copysets(nodes: &[Arc<Node>], width: usize) -> Vec<Arc<Copyset>> {
    let zones = index_zones(nodes);
    let copyset_count = compute_copyset_count(nodes.len(), width);
    let mut membership_counts = vec![0_usize; nodes.len()];

    let mut peers = vec![Vec::new(); nodes.len()];

    let create_copyset = |copyset_index: usize| {
        let id = CopysetId(copyset_index as u16);
        // The copysets with an extra shard come first, so that every node gets about as many of them.
        let get_boundary = |index: usize| {
            (index * (SHARD_COUNT / copyset_count) + index.min(SHARD_COUNT % copyset_count)) as u16
        };
        let shards = get_boundary(copyset_index)..get_boundary(copyset_index + 1);

        // Using the zones with the most least-loaded nodes first keeps the last copysets of a round
        // from finding only nodes of one zone.
        let minimum_count = membership_counts.iter().copied().min().unwrap_or(0);
        let mut zone_backlogs = vec![0_usize; nodes.len()];
        for (zone, count) in zones.iter().zip(&membership_counts) {
            zone_backlogs[*zone] += usize::from(*count == minimum_count);
        }

        let mut chosen: Vec<usize> = Vec::new();
        let mut shared_counts = vec![0_usize; nodes.len()];
        for _ in 0..REPLICA_COUNT {
            let best = (0..nodes.len())
                .filter(|index| !chosen.contains(index))
                .min_by_key(|&index| {
                    (
                        chosen
                            .iter()
                            .filter(|&&other| zones[other] == zones[index])
                            .count(),
                        membership_counts[index],
                        std::cmp::Reverse(zone_backlogs[zones[index]]),
                        shared_counts[index],
                        hash_pair(id.0, nodes[index].id.0),
                    )
                });
            let Some(best) = best else { break };
            peers[best]
                .iter()
                .for_each(|&peer: &usize| shared_counts[peer] += 1);
            chosen.push(best);
        }
        for &index in &chosen {
            membership_counts[index] += 1;

            peers[index].extend(&chosen);
        }
        let members: Members = chosen
            .iter()
            .map(|&index| nodes[index].get_latest_incarnation())
            .collect();
        Arc::new(Copyset {
            id,
            shards,
            current: Configuration { number: 1, members },
            next: None,
            missing_disks: Vec::new(),
            incomplete_members: Members::new(),
        })
    };
    (0..copyset_count).map(create_copyset).collect()
}
