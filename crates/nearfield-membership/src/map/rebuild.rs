//! Builds a successor of the map that most compute nodes hold, for controllers that have lost it.
//!
//! It takes nothing from a fork. The controllers refuse those nodes afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::lineage::{Lineage, VERSION_GAP};
use super::*;
use crate::MapReport;

/// Like `VERSION_GAP`, for a node's generations.
pub const GENERATION_GAP: u32 = 1_000;

/// Returns the map that the most nodes hold or precede. A fork's version number says nothing.
pub(crate) fn choose_base_map(reports: &BTreeMap<String, MapReport>) -> Option<&Arc<ClusterMap>> {
    let maps = reports.values().filter_map(|report| report.map.as_ref());
    maps.clone().max_by_key(|map| {
        let ancestors = (maps.clone()).filter(|other| map.includes_position(other.get_position()));
        (ancestors.count(), map.version)
    })
}

/// Returns the reported maps of the cluster of `base` that it does not include, by node name.
pub(crate) fn list_forks<'a>(
    base: &ClusterMap,
    reports: &'a BTreeMap<String, MapReport>,
) -> BTreeMap<&'a str, &'a ClusterMap> {
    (reports.iter())
        .filter_map(|(name, report)| Some((name.as_str(), report.map.as_deref()?)))
        .filter(|(_, map)| map.cluster_id == base.cluster_id)
        .filter(|(_, map)| !base.includes_position(map.get_position()))
        .collect()
}

/// Returns the number of shards of which `nodes` hold two replicas in any of `maps`, and those nodes.
/// An outcome of such a shard may be on no other disk.
pub(crate) fn find_dependent_shards<'a>(
    maps: impl Iterator<Item = &'a ClusterMap>,
    nodes: &BTreeSet<&str>,
) -> (usize, BTreeSet<&'a str>) {
    let (mut shards, mut holders) = (BTreeSet::new(), BTreeSet::new());
    for map in maps {
        for copyset in &map.copysets {
            // A sealed reconfiguration may have opened in a lost version.
            let sealed = (copyset.next.iter()).filter(|_| copyset.is_sealed());
            let members = (copyset.iter_voters())
                .chain(sealed.flat_map(|next| next.receivers.iter().copied()));
            let names = (members.map(|member| member.node))
                .chain(copyset.missing_disks.iter().copied())
                .filter(|id| map[*id].state != NodeState::ForceRemoved)
                .map(|id| map[id].name.as_str());
            let names = BTreeSet::from_iter(names.filter(|name| nodes.contains(name)));
            if names.len() >= QUORUM {
                shards.extend(copyset.shards.clone());
                holders.extend(names);
            }
        }
    }
    (shards.len(), holders)
}

/// Returns a map with the functions, active versions, deletions and shards of `base`.
pub(crate) fn rebuild_map(
    base: &ClusterMap,
    reports: &BTreeMap<String, MapReport>,
    branch: BranchId,
) -> ClusterMap {
    let forks = Vec::from_iter(list_forks(base, reports).into_values());
    let mut map = base.clone();
    let outcome_positions = (reports.values())
        .filter_map(|report| report.outcome_position)
        .filter(|position| position.cluster_id == base.cluster_id);
    map.version = forks
        .iter()
        .map(|fork| fork.version)
        .chain(outcome_positions.map(|position| position.version))
        .fold(base.version, u64::max)
        + VERSION_GAP;
    (map.recovery_bases).push((base.version, base.lineage.clone()));
    map.lineage = Lineage::starting_at(map.version, branch);

    // A sealed reconfiguration may have opened in a lost version.
    let mut unsettled_nodes = Vec::new();
    for copyset in map
        .copysets
        .iter_mut()
        .filter(|copyset| copyset.is_sealed())
    {
        let members = Vec::from_iter(copyset.current.members.iter().map(|member| member.node));
        let receivers = copyset.next.iter().flat_map(|next| &next.receivers);
        let new_holders = receivers.map(|receiver| receiver.node);
        let new_holders = Vec::from_iter(new_holders.filter(|id| !members.contains(id)));
        unsettled_nodes.extend(members);
        unsettled_nodes.extend(
            copyset
                .get_target_members()
                .iter()
                .map(|member| member.node),
        );
        let missing_disks = &mut Arc::make_mut(copyset).missing_disks;
        missing_disks.extend(new_holders);
        missing_disks.sort_unstable();
        missing_disks.dedup();
    }

    // An incarnation that has reported from memory has acted on no version after `base`.
    for node in map.nodes.iter_mut().map(Arc::make_mut) {
        let may_continue = reports.get(&node.name).is_some_and(|report| {
            let position = report.map.as_ref().map(|map| map.get_position());
            report.incarnation == Some(node.get_latest_incarnation())
                && position.is_some_and(|position| base.has_ancestor(position))
        });
        if !may_continue || unsettled_nodes.contains(&node.id) {
            evict_all_incarnations(node, &forks);
        }
    }
    map
}

/// Known incarnations die by the usual proofs, and those of lost versions by their generation. A fork's
/// may still be running, so they need a proof too.
fn evict_all_incarnations(node: &mut Node, forks: &[&ClusterMap]) {
    // The next registration must show whether its disk has the latest generation.
    (node.disk_generations).extend(Some(node.generation).filter(|generation| *generation > 0));
    let forked_nodes = forks.iter().filter_map(|fork| fork.get_node(node.id));
    for forked in forked_nodes.filter(|forked| forked.name == node.name) {
        node.generation = node.generation.max(forked.generation);
        for record in &forked.records {
            if !node
                .records
                .iter()
                .any(|known| known.incarnation == record.incarnation)
            {
                node.records.push(record.clone());
            }
        }
    }
    node.generation += GENERATION_GAP;
    for record in &mut node.records {
        record.liveness = Liveness::Evicting;
    }
}
