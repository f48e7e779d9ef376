//! The types that release 0.3.0 stored in postcard, which is positional. They must never change.
//!
//! Their field names are those of the current types, so a conversion through JSON migrates them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use openraft::EmptyNode;
use openraft::alias::{EntryOf, LogIdOf, SnapshotMetaOf, VoteOf};
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(Types: D = Command, R = (), NodeId = String, Node = EmptyNode);

/// Returns the content of a state file of format 1 in the encoding of format 2.
pub fn convert_to_json(content: &[u8]) -> anyhow::Result<Vec<u8>> {
    let state: RaftState = postcard::from_bytes(content)?;
    Ok(serde_json::to_vec(&state)?)
}

#[derive(Serialize, Deserialize)]
struct RaftState {
    vote: Option<VoteOf<Types>>,
    snapshot: Option<(SnapshotMetaOf<Types>, Option<ClusterMap>)>,
    last_purged: Option<LogIdOf<Types>>,
    entries: BTreeMap<u64, EntryOf<Types>>,
}

#[derive(Debug, Serialize, Deserialize)]
enum Command {
    Bootstrap(ClusterMap),
    Update(MapDelta),
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct ClusterMap {
    cluster_id: u64,
    version: u64,
    copyset_width: usize,
    nodes: Vec<Node>,
    copysets: Vec<Copyset>,
    shard_index: Vec<(u16, u16)>,
    active_versions: BTreeMap<String, String>,
}

#[derive(Debug, Serialize, Deserialize)]
struct MapDelta {
    version: u64,
    nodes: Vec<Node>,
    copysets: Vec<Copyset>,
    active_versions: BTreeMap<String, String>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Node {
    id: u16,
    name: String,
    zone: String,
    address: String,
    state: NodeState,
    generation: u32,
    disk_generations: Vec<u32>,
    records: Vec<IncarnationRecord>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum NodeState {
    Member,
    Removed,
    ForceRemoved,
}

#[derive(Debug, Serialize, Deserialize)]
struct Incarnation {
    node: u16,
    generation: u32,
}

#[derive(Debug, Serialize, Deserialize)]
struct IncarnationRecord {
    incarnation: Incarnation,
    launch: Launch,
    liveness: Liveness,
    witness_sets: Vec<WitnessSet>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Launch {
    host_lock: [u8; 16],
    sequence: u64,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Liveness {
    Active,
    Draining,
    Drained,
    Evicting,
}

#[derive(Debug, Serialize, Deserialize)]
struct WitnessSet {
    since_version: u64,
    members: Vec<Incarnation>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Copyset {
    id: u16,
    shards: Range<u16>,
    current: Configuration,
    next: Option<Reconfiguration>,
    missing_disks: Vec<u16>,
    incomplete_members: Vec<Incarnation>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Configuration {
    number: u64,
    members: Vec<Incarnation>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Reconfiguration {
    configuration: Configuration,
    phase: Phase,
    recovery: Recovery,
    sources: Vec<Incarnation>,
    returned_disks: Vec<Incarnation>,
    receivers: Vec<Incarnation>,
    missing_disks: Vec<u16>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Phase {
    Copying,
    Sealing,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum Recovery {
    Quorum,
    Survivor,
    Disks,
}
