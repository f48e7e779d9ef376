//! Compute nodes and their incarnations.

use std::collections::BTreeSet;
use std::fmt;

use nearfield_wire::Role;
use nearfield_wire::config::NodeConfig;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The limit of `Node::left_generations`. Replicas release the grants when they see an entry.
const MAX_LEFT_GENERATIONS: usize = 8;

/// The index of a compute node in the map. Indexes are dense and never reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct NodeId(pub u16);

impl NodeId {
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

/// One start of a compute process. Generations count from 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    pub node: NodeId,
    pub generation: u32,
}

impl Incarnation {
    pub const fn new(node: NodeId, generation: u32) -> Self {
        Self { node, generation }
    }

    /// Creates the member that reserves a replica for a node that is down. It is always dead.
    pub const fn new_placeholder(node: NodeId) -> Self {
        Self::new(node, 0)
    }

    pub const fn is_placeholder(self) -> bool {
        self.generation == 0
    }
}

impl fmt::Display for Incarnation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}#{}", self.node.0, self.generation)
    }
}

impl fmt::Debug for Incarnation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Up to three incarnations of distinct nodes.
pub type Members = SmallVec<[Incarnation; 3]>;

/// What the cluster file says about a compute node or a witness node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeDescriptor {
    pub name: String,
    pub zone: String,
    /// The `host:port` that peers dial.
    pub address: String,
    pub is_witness: bool,
}

impl From<&NodeConfig> for NodeDescriptor {
    fn from(node: &NodeConfig) -> Self {
        Self {
            name: node.name.clone(),
            zone: node.zone.clone(),
            address: node.ndn_address.clone(),
            is_witness: node.role == Role::Witness,
        }
    }
}

/// Identifies an exclusive kernel lock that a node's processes hold until the last of them exits.
///
/// The identifier covers the host's boot, so acquiring the lock proves that every earlier launch
/// with the same identifier is dead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HostLockId(pub [u8; 16]);

/// Identifies one start of a compute process before the controllers assign its incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Launch {
    pub host_lock: HostLockId,
    /// Increases with each launch under `host_lock`.
    pub sequence: u64,
}

/// The state of an incarnation that is not dead. It only moves down this list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Liveness {
    Active,
    /// Makes no new claim while its shards move to other nodes.
    Draining,
    /// Has moved every shard that can move, and exits once it holds no claim.
    Drained,
    /// Gets no further lease renewal, but may still be running.
    Evicting,
}

/// The witnesses that may renew one incarnation's lease.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WitnessSet {
    /// The map version that introduced this set.
    pub since_version: u64,
    pub members: Members,
}

/// An incarnation that the map has not declared dead.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IncarnationRecord {
    pub incarnation: Incarnation,
    pub launch: Launch,
    pub liveness: Liveness,
    /// The last set that the holder acknowledged, followed by every later one.
    pub witness_sets: Vec<WitnessSet>,
}

/// Whether an operator has removed a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum NodeState {
    Member,
    Removed,
    /// Removed with `--force`: no shard waits for its disk.
    ForceRemoved,
}

/// A compute node or a witness node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Node {
    pub id: NodeId,
    pub name: String,
    pub zone: String,
    /// The `host:port` that peers dial.
    pub address: String,
    /// The node counts in majorities, renews leases and records gaps, but holds no shard or package and
    /// runs no function. It never changes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_witness: bool,
    pub state: NodeState,
    /// The generation of the latest incarnation.
    pub generation: u32,
    /// The earlier generations that wrote to the latest incarnation's disk.
    pub disk_generations: Vec<u32>,
    /// The generations that wrote to an earlier disk, which may still return.
    pub absent_generations: BTreeSet<u32>,
    /// The voters for which the node is in `Copyset::missing_disks`.
    pub missing_generations: BTreeSet<u32>,
    /// The node is in the `missing_disks` of a copyset that has lost another disk permanently.
    pub may_hold_last_copy: bool,
    /// The latest generations that have exited after a drain, without a claim, oldest first.
    pub left_generations: Vec<u32>,
    /// The incarnations that are not dead, oldest first. All but the latest are evicting.
    pub records: Vec<IncarnationRecord>,
}

impl Node {
    pub(crate) fn new(id: NodeId, descriptor: NodeDescriptor) -> Self {
        Self {
            id,
            name: descriptor.name,
            zone: descriptor.zone,
            address: descriptor.address,
            is_witness: descriptor.is_witness,
            state: NodeState::Member,
            generation: 0,
            disk_generations: Vec::new(),
            absent_generations: BTreeSet::new(),
            missing_generations: BTreeSet::new(),
            may_hold_last_copy: false,
            left_generations: Vec::new(),
            records: Vec::new(),
        }
    }

    /// Returns the latest incarnation, which may be dead.
    pub fn get_latest_incarnation(&self) -> Incarnation {
        Incarnation::new(self.id, self.generation)
    }

    /// Returns the liveness of the latest incarnation, or `None` if it is dead.
    pub fn get_liveness(&self) -> Option<Liveness> {
        let record = self.records.last()?;
        (record.incarnation.generation == self.generation).then_some(record.liveness)
    }

    /// Returns whether `generation` is a recent one that has exited after a drain, without a claim.
    pub fn has_left(&self, generation: u32) -> bool {
        self.left_generations.contains(&generation)
    }

    /// Declares `generation` dead, and records that it held no claim.
    pub fn record_leave(&mut self, generation: u32) {
        (self.records).retain(|record| record.incarnation.generation != generation);
        if self.left_generations.len() >= MAX_LEFT_GENERATIONS {
            self.left_generations.remove(0);
        }
        self.left_generations.push(generation);
    }

    /// Returns the word that operators see for the node's state.
    pub fn describe_state(&self) -> &'static str {
        match self.get_liveness() {
            Some(Liveness::Active) => "active",
            Some(Liveness::Draining | Liveness::Drained) => "draining",
            Some(Liveness::Evicting) => "evicting",
            None if self.state != NodeState::Member => "removed",
            None if self.generation == 0 => "never-started",
            None => "dead",
        }
    }

    /// Returns whether the node runs and is not draining.
    pub fn is_active(&self) -> bool {
        self.get_liveness() == Some(Liveness::Active)
    }

    /// Returns the latest incarnation unless it is evicting or dead.
    pub fn get_live_incarnation(&self) -> Option<Incarnation> {
        (self.get_liveness()? != Liveness::Evicting).then(|| self.get_latest_incarnation())
    }
}
