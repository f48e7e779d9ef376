//! The types that release 0.3.0 stored in postcard, which is positional. They must never change.
//!
//! Their field names are those of format 2, so a conversion through JSON migrates them.

use std::collections::BTreeMap;
use std::fmt;

use nearfield_membership::migration::released::{Copyset, Node};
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
