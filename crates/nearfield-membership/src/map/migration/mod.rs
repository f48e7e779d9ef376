//! Converts the maps, log entries and functions that releases 0.3.0 to 0.6.0 stored.
//!
//! The conversions are pure, and run when old data is read, so a crash loses nothing. Controllers
//! upgrade at different positions of their log. Converting a map and applying a converted delta must
//! therefore give the same map as applying the delta in the earlier release and converting the result.

pub mod released;
#[cfg(test)]
mod tests;
mod time_marks;

use std::collections::BTreeMap;
use std::sync::Arc;

use nearfield_wire::{OutcomeClass, Selector};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
pub use time_marks::{ClockLag, TimeMark};

use super::*;
use crate::Command;
use crate::function::FunctionConfig;

const LEFT_FLAG: u32 = 1 << 29;
const MISSING_FLAG: u32 = 1 << 30;
const ABSENT_FLAG: u32 = 1 << 31;

/// Replaces the JSON of an `Old` with that of its conversion, inside a larger document.
pub fn migrate_json<Old: DeserializeOwned, New: From<Old> + Serialize>(
    value: &mut Value,
) -> serde_json::Result<()> {
    *value = serde_json::to_value(New::from(serde_json::from_value(value.take())?))?;
    Ok(())
}

/// Returns the map that a compute node's `records` describe, oldest first.
pub fn migrate_records(
    records: impl Iterator<Item = released::MapRecord>,
) -> Option<Arc<ClusterMap>> {
    let mut state: Option<released::ClusterMap> = None;
    for record in records {
        let mut map = record.changes;
        if let Some(position) = record.base {
            let Some(mut base) = state.take_if(|base| get_position(base) == position) else {
                continue;
            };
            base.deletions.truncate(record.inherited_deletion_count);
            map.deletions.splice(..0, base.deletions);
            map.nodes = merge_entries(base.nodes, map.nodes, |node| node.id);
            map.copysets = merge_entries(base.copysets, map.copysets, |copyset| copyset.id);
        }
        state = Some(map);
    }
    state.map(convert_shared)
}

fn get_position(map: &released::ClusterMap) -> released::MapPosition {
    released::MapPosition {
        cluster_id: map.cluster_id,
        version: map.version,
        branch: map.lineage.last().map_or(0, |(_, branch)| *branch),
    }
}

fn merge_entries<T>(base: Vec<T>, changes: Vec<T>, get_id: fn(&T) -> u16) -> Vec<T> {
    let mut entries = BTreeMap::new();
    entries.extend((base.into_iter().chain(changes)).map(|entry| (get_id(&entry), entry)));
    entries.into_values().collect()
}

fn convert_shared<T>(old: impl Into<T>) -> Arc<T> {
    Arc::new(old.into())
}

fn convert_list<T, List: FromIterator<T>>(old: Vec<impl Into<T>>) -> List {
    old.into_iter().map(Into::into).collect()
}

fn convert_node_ids(ids: Vec<u16>) -> Vec<NodeId> {
    ids.into_iter().map(NodeId).collect()
}

fn convert_functions(old: BTreeMap<String, released::Function>) -> BTreeMap<String, Arc<Function>> {
    (old.into_iter())
        .map(|(name, function)| (name, convert_shared(function)))
        .collect()
}

fn convert_lineage(old: released::Lineage) -> Lineage {
    let (version, branch) = old.first().copied().unwrap_or_default();
    let mut lineage = Lineage::starting_at(version, BranchId(branch));
    for (version, branch) in old {
        lineage.append_version(
            version,
            BranchId(branch),
            super::get_first_protocol_version(),
        );
    }
    lineage
}

fn convert_lineages(old: Vec<(u64, released::Lineage)>) -> Vec<(u64, Lineage)> {
    (old.into_iter())
        .map(|(version, lineage)| (version, convert_lineage(lineage)))
        .collect()
}

/// Turns the whitespace around a declaration into keys. Declarations are compared as text, so the
/// other keys keep their order.
fn convert_declaration(old: &str) -> String {
    let json = old.trim();
    let keys = json
        .strip_prefix('{')
        .and_then(|rest| rest.strip_suffix('}'));
    let mut members = Vec::from_iter(match keys {
        Some(keys) => Some(keys.to_owned()),
        None => (!json.is_empty()).then(|| format!(r#""directory":{json}"#)),
    });
    for (key, is_set) in [
        ("predates_calls", keys.is_some() && !old.ends_with('\n')),
        ("relocates_embedded_paths", old.contains('\t')),
        ("is_unconfirmed", old.starts_with(' ')),
    ] {
        members.extend(is_set.then(|| format!(r#""{key}":true"#)));
    }
    format!("{{{}}}", members.join(","))
}

/// Separates the class of outcomes from the end of a selector's `version`.
fn split_class(version: &str) -> (String, Option<OutcomeClass>) {
    match version.rsplit_once(',') {
        Some((version, "results")) => (version.into(), Some(OutcomeClass::Results)),
        Some((version, "failures")) => (version.into(), Some(OutcomeClass::Attempts)),
        _ => (version.into(), None),
    }
}

impl From<released::Command> for Command {
    fn from(old: released::Command) -> Self {
        match old {
            released::Command::Bootstrap(map) => Self::Bootstrap(convert_shared(map)),
            released::Command::Update(delta) => Self::Update(convert_shared(delta)),
            released::Command::Recover { replaced, map } => Self::Recover {
                replaced: replaced.map(Into::into),
                map: convert_shared(map),
            },
        }
    }
}

impl From<released::ClusterMap> for ClusterMap {
    fn from(mut old: released::ClusterMap) -> Self {
        for (_, declaration) in old.confirmed_declarations.values_mut().flatten() {
            *declaration = convert_declaration(declaration);
        }
        let mut map = Self {
            cluster_id: ClusterId(old.cluster_id),
            version: old.version,
            protocol_version: get_first_protocol_version(),
            lineage: convert_lineage(old.lineage),
            controllers: old.controllers.into(),
            age: None,
            age_origin: None,
            copyset_width: old.copyset_width,
            nodes: old.nodes.into_iter().map(convert_shared).collect(),
            copysets: old.copysets.into_iter().map(convert_shared).collect(),
            shard_index: Vec::new(),
            active_versions: old.active_versions,
            predates_pinning: old.functions.is_empty(),
            functions: convert_functions(old.functions),
            deletions: convert_list(old.deletions),
            former_retentions: convert_list(old.former_retentions),
            // Those releases chose other observers. A disk that had missed a change of the candidates
            // has therefore missed a whole set, whose nodes may have recorded its gaps.
            holder_change_count: old.holder_change_count + 1,
            former_members: convert_list(old.former_members),
            recovery_bases: convert_lineages(old.recovery_bases),
            merged_forks: convert_lineages(old.merged_forks),
            confirmed_declarations: old.confirmed_declarations,
            rollouts: Vec::new(),
        };
        map.rebuild_shard_index();
        map
    }
}

impl From<released::MapDelta> for MapDelta {
    fn from(old: released::MapDelta) -> Self {
        Self {
            version: old.version,
            parent_branch: BranchId(old.parent_branch),
            rollouts: None,
            branch: BranchId(old.branch),
            protocol_version: None,
            age: None,
            controllers: old.controllers.map(Into::into),
            nodes: old.nodes.into_iter().map(convert_shared).collect(),
            copysets: old.copysets.into_iter().map(convert_shared).collect(),
            active_versions: old.active_versions,
            ends_unpinned_outcomes: !old.functions.is_empty(),
            functions: convert_functions(old.functions),
            deletions: convert_list(old.deletions),
            changes_shard_holders: old.changes_shard_holders,
            former_members: old.former_members.map(convert_list),
        }
    }
}

impl From<released::MapPosition> for MapPosition {
    fn from(old: released::MapPosition) -> Self {
        Self {
            cluster_id: ClusterId(old.cluster_id),
            version: old.version,
            branch: BranchId(old.branch),
        }
    }
}

impl From<released::ControllerSet> for ControllerSet {
    fn from(old: released::ControllerSet) -> Self {
        Self {
            since_version: old.since_version,
            addresses: old.addresses,
        }
    }
}

impl From<released::FormerMembers> for FormerMembers {
    fn from(old: released::FormerMembers) -> Self {
        Self {
            until_version: old.until_version,
            nodes: convert_node_ids(old.nodes),
        }
    }
}

impl From<released::FormerRetention> for FormerRetention {
    fn from(old: released::FormerRetention) -> Self {
        Self {
            number: old.number,
            function: old.function,
            version: old.version,
            retention: old.retention,
        }
    }
}

impl From<released::Deletion> for Deletion {
    fn from(released::Deletion { number, selector }: released::Deletion) -> Self {
        let (version, class) = selector.version.as_deref().map(split_class).unzip();
        let selector = Selector {
            function: selector.function,
            version,
            class: class.flatten(),
            params_sha256: selector.params_sha256,
            shard: selector.shard,
            saved_since: selector.saved_since,
            saved_before: selector.saved_before,
            includes_undated: selector.includes_undated,
        };
        Self::new(number, selector)
    }
}

impl From<released::Function> for Function {
    fn from(old: released::Function) -> Self {
        let versions: Vec<FunctionVersion> = convert_list(old.versions);
        let with_outcomes =
            (versions.iter()).filter(|version| version.state != VersionState::Staged);
        Self {
            bare_digests: with_outcomes.map(|version| version.digest).collect(),
            retirements: Default::default(),
            versions,
            canary: old.canary.map(|canary| Canary {
                version: canary.version,
                share_ppm: canary.share_ppm,
            }),
        }
    }
}

impl From<released::FunctionVersion> for FunctionVersion {
    fn from(old: released::FunctionVersion) -> Self {
        // A retired version has no declaration. Its value differs from `retention` only by the key.
        let has_key = old.error_retention != old.retention
            || serde_json::from_str::<Value>(&old.declaration)
                .is_ok_and(|keys| keys["error_retention"].is_string());
        let default = FunctionConfig::compute_default_error_retention(old.retention);
        Self {
            version: old.version,
            digest: old.digest,
            declaration: convert_declaration(&old.declaration),
            files_digest: old.files_digest,
            retention: old.retention,
            error_retention: if has_key {
                old.error_retention
            } else {
                Some(default)
            },
            attempt_retention: old.error_retention,
            source: match old.source {
                released::CodeSource::Installed { file_digests } => {
                    CodeSource::Installed { file_digests }
                }
                released::CodeSource::Package => CodeSource::Package,
            },
            state: match old.state {
                released::VersionState::Staged => VersionState::Staged,
                released::VersionState::Published => VersionState::Published,
                released::VersionState::Retired => VersionState::Retired,
                released::VersionState::Restaged => VersionState::Restaged,
            },
        }
    }
}

impl From<released::Node> for Node {
    fn from(old: released::Node) -> Self {
        let descriptor = NodeDescriptor {
            name: old.name,
            zone: old.zone,
            address: old.address,
            is_witness: false,
        };
        let mut node = Self {
            state: match old.state {
                released::NodeState::Member => NodeState::Member,
                released::NodeState::Removed => NodeState::Removed,
                released::NodeState::ForceRemoved => NodeState::ForceRemoved,
            },
            generation: old.generation,
            records: convert_list(old.records),
            ..Self::new(NodeId(old.id), descriptor)
        };
        for entry in old.disk_generations {
            match entry {
                ..LEFT_FLAG => node.disk_generations.push(entry),
                LEFT_FLAG..MISSING_FLAG => node.left_generations.push(entry - LEFT_FLAG),
                MISSING_FLAG => node.may_hold_last_copy = true,
                ABSENT_FLAG.. => node.absent_generations.extend([entry - ABSENT_FLAG]),
                _ => node.missing_generations.extend([entry - MISSING_FLAG]),
            }
        }
        node
    }
}

impl From<released::Incarnation> for Incarnation {
    fn from(old: released::Incarnation) -> Self {
        Self::new(NodeId(old.node), old.generation)
    }
}

impl From<released::IncarnationRecord> for IncarnationRecord {
    fn from(old: released::IncarnationRecord) -> Self {
        let witness_sets = old.witness_sets.into_iter().map(|set| WitnessSet {
            since_version: set.since_version,
            members: convert_list(set.members),
        });
        Self {
            incarnation: old.incarnation.into(),
            launch: Launch {
                host_lock: HostLockId(old.launch.host_lock),
                sequence: old.launch.sequence,
            },
            liveness: match old.liveness {
                released::Liveness::Active => Liveness::Active,
                released::Liveness::Draining => Liveness::Draining,
                released::Liveness::Drained => Liveness::Drained,
                released::Liveness::Evicting => Liveness::Evicting,
            },
            witness_sets: witness_sets.collect(),
        }
    }
}

impl From<released::Copyset> for Copyset {
    fn from(old: released::Copyset) -> Self {
        Self {
            id: CopysetId(old.id),
            shards: old.shards,
            current: old.current.into(),
            next: old.next.map(Into::into),
            missing_disks: convert_node_ids(old.missing_disks),
            incomplete_members: convert_list(old.incomplete_members),
        }
    }
}

impl From<released::Configuration> for Configuration {
    fn from(old: released::Configuration) -> Self {
        Self {
            number: old.number,
            members: convert_list(old.members),
        }
    }
}

impl From<released::Reconfiguration> for Reconfiguration {
    fn from(old: released::Reconfiguration) -> Self {
        Self {
            configuration: old.configuration.into(),
            phase: match old.phase {
                released::Phase::Copying => Phase::Copying,
                released::Phase::Sealing => Phase::Sealing,
            },
            recovery: match old.recovery {
                released::Recovery::Quorum => Recovery::Quorum,
                released::Recovery::Survivor => Recovery::Survivor,
                released::Recovery::Disks => Recovery::Disks,
            },
            sources: convert_list(old.sources),
            returned_disks: convert_list(old.returned_disks),
            receivers: convert_list(old.receivers),
            missing_disks: convert_node_ids(old.missing_disks),
        }
    }
}
