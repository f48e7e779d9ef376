//! The types that releases 0.3.0 to 0.6.0 stored as JSON. They must never change.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use nearfield_wire::FunctionName;
use serde::{Deserialize, Serialize};

#[derive(Deserialize)]
pub enum Command {
    Bootstrap(ClusterMap),
    Update(MapDelta),
    Recover {
        replaced: Option<MapPosition>,
        map: ClusterMap,
    },
}

#[derive(Deserialize)]
pub struct MapRecord {
    pub(super) base: Option<MapPosition>,
    pub(super) changes: ClusterMap,
    #[serde(default)]
    pub(super) inherited_deletion_count: usize,
}

#[derive(Deserialize)]
pub struct ClusterMap {
    pub(super) cluster_id: u64,
    pub(super) version: u64,
    #[serde(default = "create_initial_lineage")]
    pub(super) lineage: Lineage,
    #[serde(default)]
    pub(super) controllers: ControllerSet,
    pub(super) copyset_width: usize,
    pub(super) nodes: Vec<Node>,
    pub(super) copysets: Vec<Copyset>,
    pub(super) active_versions: BTreeMap<String, String>,
    #[serde(default)]
    pub(super) functions: BTreeMap<String, Function>,
    #[serde(default)]
    pub(super) deletions: Vec<Deletion>,
    #[serde(default)]
    pub(super) former_retentions: Vec<FormerRetention>,
    #[serde(default)]
    pub(super) holder_change_count: u64,
    #[serde(default)]
    pub(super) former_members: Vec<FormerMembers>,
    #[serde(default)]
    pub(super) recovery_bases: Vec<(u64, Lineage)>,
    #[serde(default)]
    pub(super) merged_forks: Vec<(u64, Lineage)>,
    #[serde(default)]
    pub(super) confirmed_declarations: BTreeMap<String, BTreeMap<String, String>>,
}

#[derive(Deserialize)]
pub struct MapDelta {
    pub(super) version: u64,
    #[serde(default)]
    pub(super) parent_branch: u64,
    #[serde(default)]
    pub(super) branch: u64,
    pub(super) controllers: Option<ControllerSet>,
    pub(super) nodes: Vec<Node>,
    pub(super) copysets: Vec<Copyset>,
    pub(super) active_versions: BTreeMap<String, String>,
    #[serde(default)]
    pub(super) functions: BTreeMap<String, Function>,
    #[serde(default)]
    pub(super) deletions: Vec<Deletion>,
    #[serde(default)]
    pub(super) changes_shard_holders: bool,
    pub(super) former_members: Option<Vec<FormerMembers>>,
}

/// The first version of each branch, with the branch's identifier.
pub(super) type Lineage = Vec<(u64, u64)>;

fn create_initial_lineage() -> Lineage {
    vec![(0, 0)]
}

#[derive(PartialEq, Deserialize)]
pub struct MapPosition {
    pub(super) cluster_id: u64,
    pub(super) version: u64,
    pub(super) branch: u64,
}

#[derive(Default, Deserialize)]
pub(super) struct ControllerSet {
    pub(super) since_version: u64,
    pub(super) addresses: BTreeMap<String, String>,
}

#[derive(Deserialize)]
pub(super) struct FormerMembers {
    pub(super) until_version: u64,
    pub(super) nodes: Vec<u16>,
}

#[derive(Deserialize)]
pub(super) struct FormerRetention {
    pub(super) number: u64,
    pub(super) function: String,
    pub(super) version: String,
    pub(super) retention: Duration,
}

#[derive(Deserialize)]
pub struct Deletion {
    pub(super) number: u64,
    pub(super) selector: Selector,
}

#[derive(Deserialize)]
pub(super) struct Selector {
    pub(super) function: FunctionName,
    /// It may end with `,results` or `,failures`. With the prefix `,time-mark=`, the deletion selects
    /// nothing, and `saved_since` is a cluster time.
    pub(super) version: Option<String>,
    pub(super) params_sha256: Option<[u8; 32]>,
    pub(super) shard: Option<u16>,
    pub(super) saved_since: Option<u64>,
    pub(super) saved_before: Option<u64>,
    pub(super) includes_undated: bool,
}

#[derive(Deserialize)]
pub struct Function {
    pub(super) versions: Vec<FunctionVersion>,
    pub(super) canary: Option<Canary>,
}

#[derive(Deserialize)]
pub(super) struct Canary {
    pub(super) version: String,
    pub(super) share_ppm: u32,
}

#[derive(Deserialize)]
pub(super) struct FunctionVersion {
    pub(super) version: String,
    pub(super) digest: [u8; 32],
    /// A JSON object, or for a retired version its directory as a JSON string, or nothing. A leading
    /// space marks unconfirmed settings, a tab the relocation of embedded paths, and a final newline a
    /// complete list of `calls`.
    pub(super) declaration: String,
    pub(super) files_digest: Option<[u8; 32]>,
    pub(super) retention: Option<Duration>,
    pub(super) error_retention: Option<Duration>,
    pub(super) source: CodeSource,
    pub(super) state: VersionState,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum CodeSource {
    Installed {
        file_digests: BTreeMap<String, [u8; 32]>,
    },
    Package,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum VersionState {
    Staged,
    Published,
    Retired,
    Restaged,
}

// Release 0.3.0 stored the remaining types in postcard, so the order of their fields matters too.

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub(super) id: u16,
    pub(super) name: String,
    pub(super) zone: String,
    pub(super) address: String,
    pub(super) state: NodeState,
    pub(super) generation: u32,
    /// Bit 31 marks an absent generation, bit 30 a missing one, and bit 29 one that has left. Bit 30
    /// alone marks a last copy.
    pub(super) disk_generations: Vec<u32>,
    pub(super) records: Vec<IncarnationRecord>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum NodeState {
    Member,
    Removed,
    ForceRemoved,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Incarnation {
    pub(super) node: u16,
    pub(super) generation: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct IncarnationRecord {
    pub(super) incarnation: Incarnation,
    pub(super) launch: Launch,
    pub(super) liveness: Liveness,
    pub(super) witness_sets: Vec<WitnessSet>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Launch {
    pub(super) host_lock: [u8; 16],
    pub(super) sequence: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Liveness {
    Active,
    Draining,
    Drained,
    Evicting,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct WitnessSet {
    pub(super) since_version: u64,
    pub(super) members: Vec<Incarnation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Copyset {
    pub(super) id: u16,
    pub(super) shards: Range<u16>,
    pub(super) current: Configuration,
    pub(super) next: Option<Reconfiguration>,
    pub(super) missing_disks: Vec<u16>,
    pub(super) incomplete_members: Vec<Incarnation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Configuration {
    pub(super) number: u64,
    pub(super) members: Vec<Incarnation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Reconfiguration {
    pub(super) configuration: Configuration,
    pub(super) phase: Phase,
    pub(super) recovery: Recovery,
    pub(super) sources: Vec<Incarnation>,
    pub(super) returned_disks: Vec<Incarnation>,
    pub(super) receivers: Vec<Incarnation>,
    pub(super) missing_disks: Vec<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Phase {
    Copying,
    Sealing,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Recovery {
    Quorum,
    Survivor,
    Disks,
}
