//! Builds a successor of every map that the compute nodes hold, for controllers that have lost it.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::lineage::Lineage;
use super::*;
use crate::MapReport;

/// Exceeds the number of versions that may have committed without reaching a reporting node. Ballots
/// and routes contain version numbers, so none may be used twice.
pub(super) const VERSION_GAP: u64 = 1_000_000;
/// The same for a node's generations.
const GENERATION_GAP: u32 = 1_000;

/// Returns whether the reported map is an ancestor of `map`, or a fork that a recovery has merged. If a
/// release up to 0.5.0 has left that open, a running incarnation or a deployed version that `map` lacks
/// shows that it is neither.
fn supersedes_report(map: &ClusterMap, report: &MapReport) -> bool {
    let Some(other) = &report.map else {
        return false;
    };
    let position = other.get_position();
    let has_incarnation = |incarnation| {
        let get_launch = |map: &ClusterMap| Some(map.get_record(incarnation)?.launch);
        get_launch(map) == get_launch(other)
    };
    let has_deployed_versions = |(name, function): (&String, &Arc<Function>)| {
        (function.versions.iter())
            .filter(|version| version.is_package() && version.state != VersionState::Staged)
            .all(|version| {
                (map.find_version(name, &version.version))
                    .is_some_and(|own| own.digest == version.digest)
            })
    };
    map.supersedes_position(position)
        && (map.has_ancestor(position)
            || precedes_any_map(position, &map.merged_forks)
            || report.incarnation.is_none_or(has_incarnation)
                && other.functions.iter().all(has_deployed_versions))
}

/// Returns the map that the most nodes hold or precede. A fork's version number says nothing.
pub(crate) fn choose_base_map(reports: &BTreeMap<String, MapReport>) -> Option<&Arc<ClusterMap>> {
    let maps = reports.values().filter_map(|report| report.map.as_ref());
    maps.max_by_key(|map| {
        let ancestors = (reports.values()).filter(|report| supersedes_report(map, report));
        (ancestors.count(), map.version)
    })
}

/// Returns a map with the functions, active versions and shards of `base`.
pub(crate) fn rebuild_map(
    base: &ClusterMap,
    reports: &BTreeMap<String, MapReport>,
    branch: BranchId,
) -> ClusterMap {
    let forks: Vec<_> = (reports.values())
        .filter(|report| !supersedes_report(base, report))
        .filter_map(|report| report.map.as_deref())
        .filter(|map| map.cluster_id == base.cluster_id)
        .collect();
    let mut map = base.clone();
    map.version = forks
        .iter()
        .map(|fork| fork.version)
        .fold(base.version, u64::max)
        + VERSION_GAP;
    (map.recovery_bases).push((base.version, base.lineage.clone()));
    if base.copysets.iter().all(|copyset| copyset.next.is_none()) {
        map.stable_base_versions.push(base.version);
    }
    for fork in &forks {
        let entry = (fork.version, fork.lineage.clone());
        if !map.merged_forks.contains(&entry) {
            map.merged_forks.push(entry);
        }
    }
    map.lineage = Lineage::starting_at(map.version, branch);
    lengthen_retentions(&mut map, base, &forks);
    reserve_forked_versions(&mut map, &forks);
    // The nodes of a fork have seen other shard holders, whatever their counts are.
    for fork in &forks {
        map.holder_change_count = map.holder_change_count.max(fork.holder_change_count) + 2;
    }

    // A sealed reconfiguration may have opened in a lost version. A fork has opened others.
    let mut unsettled_nodes = Vec::new();
    for copyset in map.copysets.iter_mut().map(Arc::make_mut) {
        let other_holders = list_other_holders(copyset, base, &forks);
        if !copyset.is_sealed() && other_holders.is_empty() {
            continue;
        }
        let members = copyset.current.members.iter();
        unsettled_nodes.extend(
            members
                .chain(copyset.get_target_members())
                .map(|member| member.node),
        );
        copyset.missing_disks.extend(other_holders);
        copyset.missing_disks.sort_unstable();
        copyset.missing_disks.dedup();
    }

    // An incarnation that has reported from memory has acted on no version after `base`.
    for node in map.nodes.iter_mut().map(Arc::make_mut) {
        let may_continue = reports.get(&node.name).is_some_and(|report| {
            let position = report.map.as_ref().map(|map| map.get_position());
            report.incarnation == Some(node.get_latest_incarnation())
                && position.is_some_and(|position| base.may_have_ancestor(position))
        });
        if !may_continue || unsettled_nodes.contains(&node.id) {
            evict_all_incarnations(node, &forks);
        }
    }
    map
}

/// Returns the successor of `map` that records `fork` as merged, if that is all a recovery would have to do:
/// `fork` continues a map that a recovery has started from, and its later versions have affected no outcome.
pub(crate) fn merge_trivial_fork(
    map: &ClusterMap,
    fork: &ClusterMap,
    branch: BranchId,
) -> Option<ClusterMap> {
    let (base_version, _) = map.recovery_bases.iter().find(|(version, lineage)| {
        (*version..version + VERSION_GAP).contains(&fork.version)
            && lineage.find_branch(*version).is_some_and(|branch| {
                fork.has_ancestor(MapPosition {
                    cluster_id: map.cluster_id,
                    version: *version,
                    branch,
                })
            })
    })?;
    let mut change_numbers = (fork.copysets.iter().map(|copyset| copyset.current.number))
        .chain(fork.deletions.iter().map(|deletion| deletion.number))
        .chain(fork.former_retentions.iter().map(|former| former.number));
    let has_versions = |(name, function): (&String, &Arc<Function>)| {
        function.versions.iter().all(|forked| {
            map.find_version(name, &forked.version).is_some_and(|own| {
                own.digest == forked.digest
                    && own.state != VersionState::Staged
                    && own.get_retentions() == forked.get_retentions()
            })
        })
    };
    // A configuration has the number of its proposal, so one that was pending in the base may have opened since.
    let is_trivial = map.stable_base_versions.contains(base_version)
        && change_numbers.all(|number| number <= *base_version)
        && !fork.copysets.iter().any(|copyset| copyset.is_sealed())
        && fork.functions.iter().all(has_versions);
    is_trivial.then(|| {
        let mut merged = map.clone();
        merged.version += 1;
        merged.lineage.append_version(merged.version, branch);
        (merged.merged_forks).push((fork.version, fork.lineage.clone()));
        merged
    })
}

/// Returns whether `base` lacks the changes that `fork` made in its `version`.
fn is_forked_version(base: &ClusterMap, fork: &ClusterMap, version: u64) -> bool {
    let earlier_branch = (fork.recovery_bases.iter())
        .find(|(base_version, _)| version <= *base_version)
        .and_then(|(_, lineage)| lineage.find_branch(version));
    (fork.lineage.find_branch(version).or(earlier_branch)).is_some_and(|branch| {
        !base.supersedes_position(MapPosition {
            cluster_id: fork.cluster_id,
            version,
            branch,
        })
    })
}

/// Keeps each retention that a fork has lengthened, since results were delivered under it.
fn lengthen_retentions(map: &mut ClusterMap, base: &ClusterMap, forks: &[&ClusterMap]) {
    for fork in forks {
        for former in &fork.former_retentions {
            if is_forked_version(base, fork, former.number)
                && let Some(forked) = fork.find_version(&former.function, &former.version)
                && let Some(own) = map.find_version(&former.function, &former.version)
                && own.digest == forked.digest
            {
                let mut function = Function::clone(&map.functions[&former.function]);
                function.set_version(own.with_longer_retentions(forked));
                map.replace_function(&former.function, &Arc::new(function));
            }
        }
    }
}

/// Keeps each deployed version that only a fork has as a retired one, so that its results stay valid.
fn reserve_forked_versions(map: &mut ClusterMap, forks: &[&ClusterMap]) {
    for (name, function) in forks.iter().flat_map(|fork| &fork.functions) {
        for forked in &function.versions {
            if forked.is_package()
                && forked.state != VersionState::Staged
                && map.find_version(name, &forked.version).is_none()
            {
                let mut retired = forked.clone();
                retired.state = VersionState::Retired;
                retired.discard_declaration();
                Arc::make_mut(map.functions.entry(name.clone()).or_default()).set_version(retired);
            }
        }
    }
}

/// Lists the nodes outside the current configuration of `copyset` that may hold its outcomes.
fn list_other_holders(copyset: &Copyset, base: &ClusterMap, forks: &[&ClusterMap]) -> Vec<NodeId> {
    let mut holders = Vec::new();
    for map in forks.iter().chain([&base]) {
        let overlapping = map.copysets.iter().filter(|other| {
            other.shards.start < copyset.shards.end && copyset.shards.start < other.shards.end
        });
        for other in overlapping {
            let sealed = other.next.iter().filter(|_| other.is_sealed());
            let members = other
                .current
                .members
                .iter()
                .chain(sealed.flat_map(|next| &next.receivers));
            holders.extend(
                members
                    .filter_map(|member| base.find_node(&map[member.node].name))
                    .map(|node| node.id),
            );
        }
    }
    holders.retain(|id| {
        !copyset
            .current
            .members
            .iter()
            .any(|member| member.node == *id)
    });
    holders
}

/// Known incarnations die by the usual proofs, and those of lost versions by their generation.
fn evict_all_incarnations(node: &mut Node, forks: &[&ClusterMap]) {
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
