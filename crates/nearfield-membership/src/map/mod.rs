//! The cluster map, which the controllers own and every compute node follows.

mod age;
mod controllers;
mod copyset;
mod deletion;
mod deletion_record;
mod draft;
mod former_members;
mod function;
mod history;
mod lineage;
pub mod migration;
mod node;
mod observers;
pub(crate) mod placement;
mod rebuild;
mod record;
mod replaced_disks;
mod retention;
mod rollout;
mod size;
mod unconfirmed_settings;
mod waits;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

pub use age::{AgeCounter, AgeOrigin};
pub use controllers::ControllerSet;
pub use copyset::*;
pub use deletion::{Deletion, MAX_DELETIONS_BYTES, Restoration};
pub use deletion_record::DeletionRecord;
pub(crate) use draft::Draft;
pub use former_members::FormerMembers;
pub use function::*;
pub use history::History;
use lineage::Lineage;
pub use lineage::{BranchId, MapPosition};
pub use nearfield_wire::limits::SHARD_COUNT;
pub use node::*;
pub use observers::{MAX_OBSERVER_COUNT, Observers};
pub use rebuild::GENERATION_GAP;
pub(crate) use rebuild::{choose_base_map, find_dependent_shards, list_forks, rebuild_map};
pub use record::MapRecord;
pub use retention::FormerRetention;
pub use rollout::*;
use serde::{Deserialize, Serialize};
pub use size::count_encoded_bytes;

use crate::rules::Rule;

/// The number of replicas of a shard, in a cluster with at least that many nodes.
pub const REPLICA_COUNT: usize = 3;
/// The number of replicas, or of witnesses, that make a quorum.
pub const QUORUM: usize = 2;

/// Returns the protocol version of a new map, and of one that a release up to 0.6.0 has stored.
fn get_first_protocol_version() -> u32 {
    1
}

/// A random number, created once at bootstrap, that keeps disks of different clusters apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl std::fmt::Display for ClusterId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapError {
    #[error("a cluster needs 2 to 65535 compute nodes, but {0} were given")]
    InvalidNodeCount(usize),
    #[error("delta {delta_version} does not follow map version {map_version}")]
    VersionGap {
        map_version: u64,
        delta_version: u64,
    },
    #[error("delta {0} belongs to a fork of this map")]
    WrongBranch(u64),
    #[error("delta {0} has a node, copyset or shard index that is out of range")]
    IndexOutOfRange(u64),
}

/// The entries that changed between map versions `version - 1` and `version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct MapDelta {
    pub version: u64,
    pub parent_branch: BranchId,
    pub branch: BranchId,
    pub protocol_version: Option<u32>,
    pub age: Option<AgeCounter>,
    pub controllers: Option<ControllerSet>,
    pub nodes: Vec<Arc<Node>>,
    pub copysets: Vec<Arc<Copyset>>,
    pub active_versions: BTreeMap<String, String>,
    pub functions: BTreeMap<String, Arc<Function>>,
    pub deletions: Vec<Deletion>,
    /// The result of [`ClusterMap::list_observer_candidates`] has changed.
    pub changes_shard_holders: bool,
    pub former_members: Option<Vec<FormerMembers>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rollouts: Option<Vec<Rollout>>,
    /// Releases 0.4.0 to 0.6.0 have pinned a function in this delta.
    #[serde(default)]
    pub ends_unpinned_outcomes: bool,
}

/// Incarnations, shard configurations and function versions.
///
/// Disks and messages hold it with its fields' names. A new field of this or any contained type needs
/// `#[serde(default)]`, and keeps its default until the map has the protocol version that added it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterMap {
    cluster_id: ClusterId,
    version: u64,
    #[serde(default = "get_first_protocol_version")]
    protocol_version: u32,
    /// The only field that also changes between versions.
    age: Option<AgeCounter>,
    age_origin: Option<AgeOrigin>,
    #[serde(default)]
    lineage: Lineage,
    #[serde(default)]
    controllers: ControllerSet,
    copyset_width: usize,
    nodes: Vec<Arc<Node>>,
    copysets: Vec<Arc<Copyset>>,
    /// The first shard of each copyset, in ascending order.
    shard_index: Vec<(u16, CopysetId)>,
    active_versions: BTreeMap<String, String>,
    #[serde(default)]
    functions: BTreeMap<String, Arc<Function>>,
    #[serde(default)]
    deletions: Vec<Deletion>,
    #[serde(default)]
    former_retentions: Vec<FormerRetention>,
    #[serde(default)]
    holder_change_count: u64,
    #[serde(default)]
    former_members: Vec<FormerMembers>,
    /// The version and the lineage of the map that each recovery has started from.
    #[serde(default)]
    recovery_bases: Vec<(u64, Lineage)>,
    /// The same for the forks whose disks release 0.6.0 has merged.
    #[serde(default)]
    merged_forks: Vec<(u64, Lineage)>,
    /// By function and version: the declaration that an unconfirmed one has replaced.
    #[serde(default)]
    confirmed_declarations: BTreeMap<String, BTreeMap<String, String>>,
    /// The running rollouts, and those that have ended recently.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rollouts: Vec<Rollout>,
    /// An earlier release has created the cluster, and has pinned no function.
    #[serde(default)]
    predates_pinning: bool,
}

impl ClusterMap {
    /// Creates version 1 of a map, in which no node has started. Node `i` gets `NodeId(i)`, and
    /// shares shards with about `copyset_width` peers.
    pub fn new(
        cluster_id: ClusterId,
        descriptors: Vec<NodeDescriptor>,
        copyset_width: usize,
    ) -> Result<Self, MapError> {
        let compute_count = descriptors.iter().filter(|node| !node.is_witness).count();
        if compute_count < QUORUM || descriptors.len() > usize::from(u16::MAX) {
            return Err(MapError::InvalidNodeCount(compute_count));
        }
        let nodes: Vec<_> = (0..u16::MAX)
            .zip(descriptors)
            .map(|(index, descriptor)| Arc::new(Node::new(NodeId(index), descriptor)))
            .collect();
        let holders = Vec::from_iter(nodes.iter().filter(|node| !node.is_witness).cloned());
        let copysets = placement::create_copysets(&holders, copyset_width);
        let mut map = Self {
            cluster_id,
            version: 1,
            protocol_version: get_first_protocol_version(),
            lineage: Lineage::default(),
            controllers: ControllerSet::default(),
            age: None,
            age_origin: None,
            copyset_width,
            nodes,
            copysets,
            shard_index: Vec::new(),
            active_versions: BTreeMap::new(),
            functions: BTreeMap::new(),
            deletions: Vec::new(),
            former_retentions: Vec::new(),
            holder_change_count: 0,
            former_members: Vec::new(),
            recovery_bases: Vec::new(),
            merged_forks: Vec::new(),
            confirmed_declarations: BTreeMap::new(),
            rollouts: Vec::new(),
            predates_pinning: false,
        };
        map.rebuild_shard_index();
        Ok(map)
    }

    /// Creates a map in which generation 1 of every node is active and every shard is open, for
    /// tests and benchmarks that run without controllers.
    pub fn new_running(
        descriptors: Vec<NodeDescriptor>,
        copyset_width: usize,
    ) -> Result<Self, MapError> {
        let mut map = Self::new(ClusterId::default(), descriptors, copyset_width)?;
        for node in map.nodes.iter_mut().map(Arc::make_mut) {
            node.generation = 1;
            node.records.push(IncarnationRecord {
                incarnation: node.get_latest_incarnation(),
                launch: Launch::default(),
                liveness: Liveness::Active,
                witness_sets: Vec::new(),
            });
        }
        for copyset in map.copysets.iter_mut().map(Arc::make_mut) {
            copyset
                .current
                .members
                .iter_mut()
                .for_each(|member| member.generation = 1);
        }
        Ok(map)
    }

    /// Returns whether the function `name` has no version yet, although release 0.3.0 may have saved its
    /// outcomes. That release pinned nothing, so the versions that the nodes propose first stay bare.
    pub fn may_have_unpinned_outcomes(&self, name: &str) -> bool {
        self.predates_pinning && !self.functions.contains_key(name)
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    pub fn get_version(&self) -> u64 {
        self.version
    }

    /// Returns the highest protocol version that every compute node and controller has reported. What
    /// a later one adds must not be used yet. It never decreases.
    pub fn get_protocol_version(&self) -> u32 {
        self.protocol_version
    }

    pub fn get_position(&self) -> MapPosition {
        MapPosition {
            cluster_id: self.cluster_id,
            version: self.version,
            branch: self.lineage.find_branch(self.version).unwrap_or_default(),
        }
    }

    /// Returns the position of this map's earlier `version`, or `None` if that precedes the lineage.
    pub fn find_position(&self, version: u64) -> Option<MapPosition> {
        Some(MapPosition {
            cluster_id: self.cluster_id,
            version,
            branch: self.lineage.find_branch(version)?,
        })
    }

    pub fn get_controllers(&self) -> &ControllerSet {
        &self.controllers
    }

    pub fn get_copyset_width(&self) -> usize {
        self.copyset_width
    }

    /// Returns every node that ever joined, indexed by `NodeId`.
    pub fn get_nodes(&self) -> &[Arc<Node>] {
        &self.nodes
    }

    /// Iterates over the nodes that may hold shards and run functions, which witness nodes do not.
    pub fn iter_compute_nodes(&self) -> impl Iterator<Item = &Node> + Clone {
        (self.nodes.iter().map(Arc::as_ref)).filter(|node| !node.is_witness)
    }

    pub fn get_node(&self, id: NodeId) -> Option<&Node> {
        self.nodes.get(id.to_index()).map(Arc::as_ref)
    }

    /// Looks a node up by name, in linear time.
    pub fn find_node(&self, name: &str) -> Option<&Node> {
        self.nodes
            .iter()
            .map(Arc::as_ref)
            .find(|node| node.name == name)
    }

    /// Returns whether node `id` exists and is called `name`.
    pub(crate) fn is_named(&self, id: NodeId, name: &str) -> bool {
        self.get_node(id).is_some_and(|node| node.name == name)
    }

    /// Returns the record of `incarnation`, or `None` if it is dead or newer than this map.
    pub fn get_record(&self, incarnation: Incarnation) -> Option<&IncarnationRecord> {
        self.get_node(incarnation.node)?
            .records
            .iter()
            .find(|record| record.incarnation == incarnation)
    }

    /// Iterates over the incarnations that are not dead.
    pub fn iter_records(&self) -> impl Iterator<Item = &IncarnationRecord> {
        self.nodes.iter().flat_map(|node| &node.records)
    }

    /// Returns whether `incarnation` is proven dead. One that is newer than this map is not.
    pub fn is_dead(&self, incarnation: Incarnation) -> bool {
        self.get_node(incarnation.node)
            .is_some_and(|node| incarnation.generation <= node.generation)
            && self.get_record(incarnation).is_none()
    }

    /// Returns whether `incarnation` is in this map and neither evicting nor dead.
    pub fn is_live(&self, incarnation: Incarnation) -> bool {
        self.get_record(incarnation)
            .is_some_and(|record| record.liveness != Liveness::Evicting)
    }

    /// Returns every copyset, indexed by `CopysetId`.
    pub fn get_copysets(&self) -> &[Arc<Copyset>] {
        &self.copysets
    }

    pub fn get_copyset(&self, id: CopysetId) -> Option<&Copyset> {
        self.copysets.get(usize::from(id.0)).map(Arc::as_ref)
    }

    /// Returns the copyset that holds `shard`, which is below `SHARD_COUNT`.
    pub fn get_shard_copyset(&self, shard: u16) -> &Copyset {
        let index = self
            .shard_index
            .partition_point(|(first_shard, _)| *first_shard <= shard);
        let (_, id) = self.shard_index[index.saturating_sub(1)];
        &self.copysets[usize::from(id.0)]
    }

    /// Iterates over the copysets that hold any of `shards`, without a pass over the others.
    pub fn iter_shard_copysets(&self, shards: Range<u16>) -> impl Iterator<Item = &Copyset> {
        let index =
            (self.shard_index).partition_point(|(first_shard, _)| *first_shard <= shards.start);
        self.shard_index[index.saturating_sub(1)..]
            .iter()
            .take_while(move |(first_shard, _)| *first_shard < shards.end)
            .map(|(_, id)| &*self.copysets[usize::from(id.0)])
    }

    /// Returns how often [`Self::list_observer_candidates`] has changed, so that a node which skips
    /// versions can tell whether it has missed a value.
    pub fn get_holder_change_count(&self) -> u64 {
        self.holder_change_count
    }

    /// Returns whether `step` belongs to a reconfiguration or a change of members that is still pending.
    pub fn is_pending(&self, step: &Step) -> bool {
        if step.kind == StepKind::MembersStored {
            return self.awaits_members_step(*step);
        }
        let next = self
            .get_copyset(step.copyset)
            .and_then(|copyset| copyset.next.as_ref());
        next.is_some_and(|next| next.configuration.number == step.number)
    }

    /// Returns whether the nodes that satisfy `predicate` include one of every majority of members,
    /// and so one that a starting controller hears from.
    pub(crate) fn is_half_of_members(&self, predicate: impl Fn(&Node) -> bool) -> bool {
        let members = (self.nodes.iter()).filter(|node| node.state == NodeState::Member);
        2 * members.clone().filter(|node| predicate(node)).count() >= members.count()
    }

    /// Counts the live members of the current configuration of `copyset`.
    pub fn count_live_members(&self, copyset: &Copyset) -> usize {
        copyset
            .current
            .members
            .iter()
            .filter(|member| self.is_live(**member))
            .count()
    }

    /// Counts the shards that have an evicting or dead replica.
    pub fn count_under_replicated_shards(&self) -> usize {
        self.count_shards(|copyset| {
            self.count_live_members(copyset) < copyset.current.members.len()
        })
    }

    /// Counts the shards that have no quorum of live replicas.
    pub fn count_unavailable_shards(&self) -> usize {
        self.count_shards(|copyset| self.count_live_members(copyset) < QUORUM)
    }

    /// Counts the shards of the copysets that satisfy `predicate`.
    pub fn count_shards(&self, predicate: impl Fn(&Copyset) -> bool) -> usize {
        self.copysets
            .iter()
            .filter(|copyset| predicate(copyset))
            .map(|copyset| copyset.shards.len())
            .sum()
    }

    /// Returns the version that was activated last, by function name. It may have been retired.
    pub fn get_active_versions(&self) -> &BTreeMap<String, String> {
        &self.active_versions
    }

    /// Advances the map by one version. On an error the map is unchanged.
    pub fn apply_delta(&mut self, delta: &MapDelta) -> Result<(), MapError> {
        let skips_versions =
            delta.version == self.version + lineage::VERSION_GAP && self.awaits_upgrade();
        if delta.version != self.version + 1 && !skips_versions {
            return Err(MapError::VersionGap {
                map_version: self.version,
                delta_version: delta.version,
            });
        }
        if delta.parent_branch != self.get_position().branch && Rule::CheckMapLineage.is_enforced()
        {
            return Err(MapError::WrongBranch(delta.version));
        }
        let is_in_range =
            are_indexes_dense(self.nodes.len(), delta.nodes.iter().map(|node| node.id.0))
                && are_indexes_dense(
                    self.copysets.len(),
                    delta.copysets.iter().map(|copyset| copyset.id.0),
                )
                && delta
                    .copysets
                    .iter()
                    .all(|copyset| usize::from(copyset.shards.end) <= SHARD_COUNT);
        if !is_in_range {
            return Err(MapError::IndexOutOfRange(delta.version));
        }
        if skips_versions {
            (self.lineage).append_version(
                self.version + 1,
                BranchId::SKIPPED,
                self.protocol_version,
            );
        }
        self.version = delta.version;
        self.predates_pinning &= !delta.ends_unpinned_outcomes;
        self.holder_change_count += u64::from(delta.changes_shard_holders);
        self.lineage
            .append_version(delta.version, delta.branch, self.protocol_version);
        self.protocol_version = delta.protocol_version.unwrap_or(self.protocol_version);
        if let Some(counter) = delta.age {
            self.set_age(counter);
        }
        if let Some(controllers) = &delta.controllers {
            self.controllers = controllers.clone();
        }
        if let Some(former_members) = &delta.former_members {
            self.former_members.clone_from(former_members);
        }
        if let Some(rollouts) = &delta.rollouts {
            self.rollouts.clone_from(rollouts);
        }
        for node in &delta.nodes {
            replace_or_push(&mut self.nodes, node.id.0, node);
        }
        for copyset in &delta.copysets {
            replace_or_push(&mut self.copysets, copyset.id.0, copyset);
        }
        if self.shard_index.len() != self.copysets.len() {
            self.rebuild_shard_index();
        }
        self.active_versions.extend(delta.active_versions.clone());
        for (name, function) in &delta.functions {
            self.record_confirmed_settings(name, function);
            self.replace_function(name, function);
        }
        for deletion in &delta.deletions {
            self.append_deletion(deletion.clone());
        }
        Ok(())
    }

    fn rebuild_shard_index(&mut self) {
        self.shard_index = self
            .copysets
            .iter()
            .map(|copyset| (copyset.shards.start, copyset.id))
            .collect();
        self.shard_index.sort_unstable();
    }
}

/// Panics unless `id` comes from this map or an earlier version of it.
impl std::ops::Index<NodeId> for ClusterMap {
    type Output = Node;

    fn index(&self, id: NodeId) -> &Node {
        &self.nodes[id.to_index()]
    }
}

/// Returns whether writing `indexes` in order to a vector of `length` entries leaves no gap.
fn are_indexes_dense(mut length: usize, indexes: impl Iterator<Item = u16>) -> bool {
    indexes.map(usize::from).all(|index| {
        length += usize::from(index == length);
        index < length
    })
}

fn replace_or_push<T>(entries: &mut Vec<Arc<T>>, index: u16, entry: &Arc<T>) {
    match entries.get_mut(usize::from(index)) {
        Some(existing) => *existing = Arc::clone(entry),
        None => entries.push(Arc::clone(entry)),
    }
}
