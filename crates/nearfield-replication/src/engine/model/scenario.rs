//! The bounds of one search.

use nearfield_membership::{NodeDescriptor, REPLICA_COUNT};

pub const MAX_NODE_COUNT: usize = 6;

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    /// The nodes of the first map.
    pub member_count: usize,
    /// Those of them that serve when the search starts. The others start once they are connected.
    pub running_count: usize,
    /// The members, and the nodes that join once they are connected.
    pub node_count: usize,
    /// The last node is a witness node, and the others are in two zones instead of three.
    pub has_witness: bool,
    /// The partitions, which begin in this order at any time.
    pub partitions: &'static [Partition],
    /// Leaves out the final faults in which the controllers keep their map, which saves most states.
    pub requires_stale_map: bool,
    /// The index of the shard's first member whose disk may fill at any time, and have space later.
    pub full_member: Option<usize>,
    /// The index of the member that may restart with an empty disk at any time, and then copies for
    /// arbitrarily long. The final fault then has no stale disk.
    pub emptied_member: Option<usize>,
    /// If nonzero, the search starts once both holders of the outcome have crashed, and takes this
    /// many of their restarts and operator commands instead of a final fault.
    pub disk_step_count: u8,
}

impl Scenario {
    pub fn create_descriptor(&self, index: usize) -> NodeDescriptor {
        let is_witness = self.has_witness && index + 1 == self.node_count;
        let zone_count = REPLICA_COUNT - usize::from(self.has_witness);
        let zone_index = if is_witness {
            zone_count
        } else {
            index % zone_count
        };
        NodeDescriptor {
            name: index.to_string(),
            zone: zone_index.to_string(),
            address: String::new(),
            is_witness,
        }
    }
}

/// The nodes that a partition may leave connected. Indexes are into the shard's first members.
#[derive(Clone, Copy, Debug)]
pub enum Partition {
    Any,
    AnyZones,
    Only(&'static [usize]),
    Without(&'static [usize]),
}

/// A bit per node.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct NodeSet(pub u8);

impl NodeSet {
    pub fn iter_subsets(node_count: usize) -> impl Iterator<Item = Self> {
        (0..1 << node_count).map(Self)
    }

    pub fn contains(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = usize> + Clone {
        (0..MAX_NODE_COUNT).filter(move |index| self.contains(*index))
    }
}

impl FromIterator<usize> for NodeSet {
    fn from_iter<T: IntoIterator<Item = usize>>(indexes: T) -> Self {
        Self(indexes.into_iter().fold(0, |bits, index| bits | 1 << index))
    }
}

impl std::fmt::Debug for NodeSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
