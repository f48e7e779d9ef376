//! Chooses each incarnation's witnesses.
//!
//! The nodes form disjoint groups, and a node's witnesses are the live members of its group. A witness
//! renews only while it has a lease itself, so expiry would spread through sets that overlap. See
//! `journal/witness-groups.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::lease::Grantor;
use crate::map::*;

/// A group of this size keeps its majority through the loss of one of three zones and two more nodes.
/// A cluster with fewer than twice as many nodes is one group.
const GROUP_SIZE: usize = 15;

pub(super) fn assign_witnesses(grantor: &Grantor, draft: &mut Draft) {
    for members in list_witness_groups(draft) {
        for &holder in &members {
            let Some(record) = draft.get_record(holder) else {
                continue;
            };
            let sets = grantor.compute_witness_sets(record, members.clone(), draft.get_version());
            if sets != record.witness_sets
                && let Some(record) = draft.edit_record(holder)
            {
                record.witness_sets = sets;
            }
        }
    }
}

pub(crate) fn list_witness_groups(map: &ClusterMap) -> Vec<Members> {
    // Nodes that are down keep their index, so that a failure changes only their own group.
    let mut zones: BTreeMap<&str, Vec<Option<Incarnation>>> = BTreeMap::new();
    for node in map.get_nodes() {
        if node.state == NodeState::Member || node.get_live_incarnation().is_some() {
            zones
                .entry(&node.zone)
                .or_default()
                .push(node.get_live_incarnation());
        }
    }
    create_groups(zones.into_values().collect())
}

/// Distributes each zone's nodes round-robin, so that every group has the proportions of the cluster.
fn create_groups(mut zones: Vec<Vec<Option<Incarnation>>>) -> Vec<Members> {
    let group_count = (zones.iter().map(Vec::len).sum::<usize>() / GROUP_SIZE).max(1);
    let mut groups = vec![Members::new(); group_count];
    zones.sort_by_key(|zone| Reverse(zone.len()));
    // The two largest zones both start at the first group. If they are equal, neither then has more
    // than half of any group, so each can fence the other.
    for nodes in [&zones[..zones.len().min(1)], zones.get(1..).unwrap_or(&[])] {
        for (index, incarnation) in nodes.iter().flatten().enumerate() {
            groups[index % group_count].extend(*incarnation);
        }
    }
    groups.iter_mut().for_each(|group| group.sort_unstable());
    groups
}
