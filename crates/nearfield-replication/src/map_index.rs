//! What each request needs from a cluster map, in flat arrays.
//!
//! The map shares its nodes and copysets between versions, so each is a separate allocation. Finding
//! a shard's voters there touches a dozen pages.

use std::sync::Arc;

use nearfield_membership::{ClusterMap, Configuration, CopysetId, Incarnation, SHARD_COUNT};
use nearfield_wire::Shard;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct MapIndex {
    /// Indexed by shard.
    copyset_ids: Arc<[CopysetId]>,
    /// Indexed by copyset.
    stable_configurations: Arc<[Option<Configuration>]>,
    /// Indexed by node.
    live_generations: Arc<[Option<u32>]>,
}

impl MapIndex {
    pub fn new(map: &ClusterMap) -> Self {
        let mut copyset_ids = [CopysetId::default(); SHARD_COUNT];
        for copyset in map.get_copysets() {
            copyset_ids[copyset.shards.start.into()..copyset.shards.end.into()].fill(copyset.id);
        }
        let stable_configurations = map.get_copysets().iter().map(|copyset| {
            let is_stable = copyset.next.is_none()
                && copyset.missing_disks.is_empty()
                && map.count_live_members(copyset) == copyset.current.members.len();
            is_stable.then(|| copyset.current.clone())
        });
        let live_generations = map
            .get_nodes()
            .iter()
            .map(|node| Some(node.get_live_incarnation()?.generation));
        Self {
            copyset_ids: copyset_ids.into(),
            stable_configurations: stable_configurations.collect(),
            live_generations: live_generations.collect(),
        }
    }

    pub fn get_copyset_id(&self, shard: Shard) -> CopysetId {
        // As in the map, a shard number that is out of range belongs to the last copyset.
        self.copyset_ids[usize::from(shard).min(SHARD_COUNT - 1)]
    }

    /// Returns `None` if the shard has an evicted member, a reconfiguration or a missing disk.
    pub fn get_stable_configuration(&self, shard: Shard) -> Option<&Configuration> {
        self.stable_configurations[usize::from(self.get_copyset_id(shard).0)].as_ref()
    }

    /// Returns whether `incarnation` is its node's latest, and not evicted.
    pub fn is_current(&self, incarnation: Incarnation) -> bool {
        self.live_generations.get(incarnation.node.to_index())
            == Some(&Some(incarnation.generation))
    }
}
